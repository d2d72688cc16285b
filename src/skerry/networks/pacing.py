"""How long the answer to an edit must wait, so that one project fills no link of its region.

An edit is answered once the trustees have it. So a client that keeps a few small ones under way
queues only those, and goes at the links' true speed. Anything more is held to that of the worst
link (journal/design/cheap-edits.md).
"""

from functools import partial

from skerry.mapper import Homes, RecordChange
from skerry.models.plans import StoredPlan
from skerry.recovery import Deposits
from skerry.runtime.pace import BURST_BYTES

# More than a change of one item takes, even in the largest plan.
SMALL_EDIT_BYTES = 16 << 10


class EditPace:
    def __init__(self, homes: Homes, deposits: Deposits) -> None:
        self._homes, self._deposits = homes, deposits
        # By project and version: the bytes of small edits that the trustees have yet to store.
        self._under_way: dict[str, dict[int, int]] = {}
        homes.watch(StoredPlan, self._note)

    def charge(self, project_id: str, version: int, size: int) -> float:
        """Gives the seconds to wait, or refuses the edit."""
        under_way = self._under_way.get(project_id, {})
        if size > SMALL_EDIT_BYTES or size + sum(under_way.values()) > BURST_BYTES:
            return self._homes.pace.charge(project_id, size)
        self._under_way[project_id] = under_way | {version: size}
        return 0.0

    def _note(self, changes: list[RecordChange[StoredPlan]] | None) -> None:
        if changes is None or not self._homes.is_leader:
            self._under_way.clear()
        for change in changes if changes and self._under_way else ():
            if (row := change.after) and row.project_id in self._under_way:
                self._deposits.when_stored(partial(self._release, row.project_id, row.plan.version))

    def _release(self, project_id: str, stored: int, _failure: object) -> None:
        held = self._under_way.pop(project_id, {})
        if left := {version: size for version, size in held.items() if version > stored}:
            self._under_way[project_id] = left
