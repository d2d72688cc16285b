"""What tenants keep in the directory: key pairs and server groups."""

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor, not_found
from skerry.directory.placement import UUID_ID, uuid_beside
from skerry.mapper import Homes, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import KeyPair, ServerGroup
from skerry.runtime.errors import Invalid


class KeyPairs:
    def __init__(self, homes: Homes, copy: Copy, editor: Editor) -> None:
        self._homes, self._copy, self._editor = homes, copy, editor

    async def get(self, caller: Caller, user_id: str, name: str) -> KeyPair:
        caller.require_user(user_id)
        key_pair = await self._copy.find(KeyPair, user_id, name)
        if key_pair is None:
            raise not_found(KeyPair, name)
        return key_pair

    def all(self, caller: Caller, user_id: str) -> list[KeyPair]:
        """By name."""
        caller.require_user(user_id)
        return self._copy.local.query(KeyPair).where(user_id=user_id).all()

    async def create(self, caller: Caller, key_pair: KeyPair) -> KeyPair:
        caller.require_user(key_pair.user_id)
        now_ms = int(self._homes.runtime.clock.wall() * 1000)
        return await self._editor.create(caller.token, replace(key_pair, created_at=now_ms))

    async def delete(self, caller: Caller, user_id: str, name: str) -> None:
        caller.require_user(user_id)
        await self._editor.delete(caller.token, KeyPair, (user_id, name))


class ServerGroups:
    def __init__(self, homes: Homes, copy: Copy, editor: Editor) -> None:
        self._homes, self._copy, self._editor = homes, copy, editor

    async def get(self, caller: Caller, group_id: str) -> ServerGroup:
        is_id = UUID_ID.fullmatch(group_id)
        group = await self._copy.find(ServerGroup, group_id) if is_id else None
        return _seen_by(caller, group, group_id)

    async def newest(
        self, caller: Caller, all_projects: bool, count: int, marker: str | None = None
    ) -> list[ServerGroup]:
        caller.require("reader", caller.project_id)
        groups, last = self._copy.local.query(ServerGroup), None
        if marker is not None:
            last = self._copy.local.get(ServerGroup, marker)
            if last is None or not caller.has("reader", last.project_id):
                raise Invalid(f"The marker {marker} is not a server group that you can see.")
        if not (all_projects and caller.is_admin):
            groups = groups.where(project_id=caller.project_id)
        later = (g if last is None or _place(g) > _place(last) else None for g in resumable(groups))
        return await self._homes.runtime.long_work.sorted(caller.project_id, later, _place, count)

    def of_project(self, caller: Caller, project_id: str) -> list[ServerGroup]:
        caller.require("reader", project_id)
        return self._copy.local.query(ServerGroup).where(project_id=project_id).all()

    async def create(self, caller: Caller, group: ServerGroup) -> ServerGroup:
        """Store it under a fresh id."""
        now_ms = int(self._homes.runtime.clock.wall() * 1000)
        fresh = replace(group, id=uuid_beside(self._homes, group.project_id), created_at=now_ms)
        return await self._editor.create(caller.token, fresh)

    async def delete(self, caller: Caller, group_id: str) -> None:
        await self._editor.delete(
            caller.token, ServerGroup, (group_id,), lambda g: _seen_by(caller, g, group_id)
        )


def _place(group: ServerGroup) -> tuple[int, str]:
    return -group.created_at, group.id


def _seen_by(caller: Caller, group: ServerGroup | None, group_id: str) -> ServerGroup:
    if group is None or not caller.has("reader", group.project_id):
        raise not_found(ServerGroup, group_id)
    return group
