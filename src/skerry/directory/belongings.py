"""What tenants keep in the directory: key pairs, server groups and application credentials."""

import base64

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.credential_room import create_making_room
from skerry.directory.editor import Editor, not_found
from skerry.directory.passwords import RANDOM_SECRET_COST, Passwords
from skerry.directory.placement import HEX_ID, UUID_ID, hex_id_beside, home_of, uuid_beside
from skerry.mapper import Homes, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import ApplicationCredential, KeyPair, Role, ServerGroup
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


class Credentials:
    def __init__(self, homes: Homes, copy: Copy, editor: Editor, passwords: Passwords) -> None:
        self._homes, self._copy, self._editor, self._passwords = homes, copy, editor, passwords

    async def get(self, caller: Caller, user_id: str, credential_id: str) -> ApplicationCredential:
        caller.require_user(user_id)
        is_id = HEX_ID.fullmatch(credential_id)
        found = await self._copy.find(ApplicationCredential, credential_id) if is_id else None
        if found is None or found.user_id != user_id or found.trustee_id:
            raise not_found(ApplicationCredential, credential_id)
        return found

    def all(self, caller: Caller, user_id: str) -> list[ApplicationCredential]:
        caller.require_user(user_id)
        return self._of(user_id)

    async def id_of(self, user_id: str, name: str) -> str | None:
        if not any(credential.name == name for credential in self._of(user_id)):
            await self._copy.catch_up(home_of(self._homes.topology, user_id))
        return next((each.id for each in self._of(user_id) if each.name == name), None)

    async def create(
        self,
        caller: Caller,
        *,
        name: str,
        role: Role,
        named_roles: tuple[Role, ...] = (),
        secret: str | None = None,
        description: str | None = None,
        expires_at_us: int | None = None,
        unrestricted: bool = False,
    ) -> tuple[ApplicationCredential, str]:
        """The new credential and its secret, which is never shown again."""
        cost = None
        if secret is None:
            secret = base64.urlsafe_b64encode(self._homes.runtime.secret_bytes(48)).decode()
            cost = RANDOM_SECRET_COST
        credential = ApplicationCredential(
            id=hex_id_beside(self._homes, caller.user_id),
            user_id=caller.user_id,
            project_id=caller.project_id,
            name=name,
            role=role,
            named_roles=named_roles,
            secret=await self._passwords.hash(secret, cost),
            description=description,
            expires_at_us=expires_at_us,
            unrestricted=unrestricted,
        )
        made = await create_making_room(self._homes, self._copy, self._editor, caller, credential)
        return made, secret

    async def delete(self, caller: Caller, user_id: str, credential_id: str) -> None:
        def check(credential: ApplicationCredential) -> None:
            if credential.user_id != user_id or credential.trustee_id:
                raise not_found(ApplicationCredential, credential_id)

        caller.require_user(user_id)
        if not HEX_ID.fullmatch(credential_id):
            raise not_found(ApplicationCredential, credential_id)
        await self._editor.delete(caller.token, ApplicationCredential, (credential_id,), check)

    def _of(self, user_id: str) -> list[ApplicationCredential]:
        held = self._copy.local.query(ApplicationCredential).where(user_id=user_id)
        return [each for each in held if not each.trustee_id and self._copy.current(each)]


def _place(group: ServerGroup) -> tuple[int, str]:
    return -group.created_at, group.id


def _seen_by(caller: Caller, group: ServerGroup | None, group_id: str) -> ServerGroup:
    if group is None or not caller.has("reader", group.project_id):
        raise not_found(ServerGroup, group_id)
    return group
