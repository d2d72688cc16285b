"""Changes to the fleet map. A group is as the map file has it until a record overrides that."""

from collections.abc import Callable

from skerry.directory.editor import Editor
from skerry.directory.procedures import may_read
from skerry.mapper import Homes, Procedure, RecordChange
from skerry.models.directory import Membership
from skerry.models.moves import Handover
from skerry.net.topology import Group
from skerry.runtime.errands import TIMEOUT_S

_GROUPS = Procedure[None, list[Group]]("directory.groups", None, list[Group])


def keep_topology_current(homes: Homes) -> None:
    def adopt(changes: list[RecordChange[Membership]] | None) -> None:
        changed = [c.after for c in changes] if changes else homes.local.query(Membership).all()
        opened = {each.name: each.has_opened for each in changed if each}
        homes.topology.put(*(each.group for each in changed if each), has_opened=opened)

    def adopt_moves(_changes: object) -> None:
        homes.topology.set_moves(each.move for each in homes.local.query(Handover))

    homes.serve_read(
        _GROUPS, lambda reader, _: [m.group for m in reader.query(Membership)], may_read
    )
    homes.watch(Membership, adopt)
    homes.watch(Handover, adopt_moves)
    adopt(None)
    adopt_moves(None)


class Memberships:
    """`token` is an admin's, or None on a process with an operator's certificate."""

    def __init__(self, homes: Homes, editor: Editor | None = None) -> None:
        self._homes, self._editor = homes, editor or Editor(homes)

    async def everything(self, asked: str, timeout_s: float = TIMEOUT_S) -> list[Group]:
        """Every group that has a record, as the copy at the group `asked` has them."""
        return await self._homes.read(asked, _GROUPS, None, timeout_s)

    async def get(self, name: str) -> Group | None:
        """The group as its home has it."""
        return self._current(name, (await self._editor.fetch(Membership, (name,)))[0])

    async def put(self, token: str | None, group: Group) -> Group:
        return await self.change(token, group.name, lambda current: group)

    async def change(
        self, token: str | None, name: str, change: Callable[[Group | None], Group]
    ) -> Group:
        """`change` is given the current group, so that two changes at once both take effect."""
        stored = await self._editor.edit(
            token,
            Membership,
            (name,),
            lambda old: Membership(name=name, group=change(self._current(name, old))),
        )
        assert stored is not None
        return stored.group

    def _current(self, name: str, record: Membership | None) -> Group | None:
        return record.group if record else self._homes.topology.find(name)
