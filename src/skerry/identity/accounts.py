"""Projects, users, and the roles that join them."""

from collections.abc import Callable, Iterator
from typing import TypeVar

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor, not_found
from skerry.directory.placement import HEX_ID, hex_id_beside
from skerry.directory.quota_class import DefaultLimit
from skerry.mapper import Homes, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import ROLES, Grant, Project, Role, User
from skerry.runtime.errors import NotFound

Account = TypeVar("Account", Project, User)


class Accounts:
    """Reads check no rights, as the answer is often only for the asker's own use."""

    def __init__(self, homes: Homes, copy: Copy, editor: Editor) -> None:
        self._homes, self._copy, self._editor = homes, copy, editor
        self.default_limit = DefaultLimit(copy, editor)

    async def get(self, kind: type[Account], account_id: str) -> Account:
        # Clients try a name as an id first, and need a plain 404 even from a cut-off site.
        found = await self._copy.find(kind, account_id) if HEX_ID.fullmatch(account_id) else None
        if found is None:
            raise not_found(kind, account_id)
        return found

    async def named(self, kind: type[Account], name: str) -> Account | None:
        return await self._copy.find_named(kind, name)

    def is_known(self, kind: type[Account], name: str) -> bool:
        """By this site's copy alone."""
        return self._copy.named(kind, name) is not None

    def all(self, kind: type[Account], after_id: str) -> Iterator[Account]:
        """By id, so that one that is renamed during a pause still comes exactly once."""
        stored = resumable(self._copy.local.query(kind).where(id__gt=after_id))
        return filter(None, map(self._copy.current, stored))

    async def create(self, caller: Caller, account: Account) -> Account:
        """Store it under a fresh id."""
        fresh = replace(account, id=hex_id_beside(self._homes, account.name))
        return await self._editor.create(caller.token, fresh)

    async def update(
        self,
        caller: Caller,
        kind: type[Account],
        account_id: str,
        change: Callable[[Account], Account],
    ) -> Account:
        return await self._editor.update(caller.token, kind, (account_id,), change)

    async def delete(self, caller: Caller, kind: type[Account], account_id: str) -> None:
        await self._editor.delete(caller.token, kind, (account_id,))

    async def roles(self, project_id: str, user_id: str) -> tuple[Role, ...]:
        """The roles that were granted, without those that they imply."""
        await self.get(Project, project_id)
        await self.get(User, user_id)
        grant = await self._copy.find(Grant, project_id, user_id)
        return grant.roles if grant else ()

    async def require_role(self, project_id: str, user_id: str, role: Role) -> None:
        async def look() -> None:
            if role not in await self.roles(project_id, user_id):
                raise NotFound("The user does not have that role in that project.")

        await self._copy.without_false_404(Grant, (project_id, user_id), look)

    async def check_project(self, project_id: str, check: Callable[[Project], None]) -> None:
        """`check` may raise NotFound, and may run again."""

        async def look() -> None:
            check(await self.get(Project, project_id))

        await self._copy.without_false_404(Project, (project_id,), look)

    def all_grants(
        self, project_id: str | None, user_id: str | None, from_project_id: str = ""
    ) -> Iterator[tuple[Grant, Project, User] | None]:
        """By project and user; None for a grant that has lost either. It may be paused."""
        local, current = self._copy.local, self._copy.current
        named = {"project_id": project_id, "user_id": user_id}
        grants = local.query(Grant).where(**{k: v for k, v in named.items() if v is not None})
        if project_id is None:
            grants = grants.where(project_id__gte=from_project_id)
        for grant in resumable(grants):
            project = current(local.get(Project, grant.project_id))
            held, user = current(grant), current(local.get(User, grant.user_id))
            yield (held, project, user) if held and project and user else None

    async def grant(self, caller: Caller, project_id: str, user_id: str, role: Role) -> None:
        await self.get(Project, project_id)
        await self.get(User, user_id)
        await add_role(self._editor, caller.token, project_id, user_id, role)

    async def withdraw(self, caller: Caller, project_id: str, user_id: str, role: Role) -> None:
        def remove(grant: Grant | None) -> Grant | None:
            if grant is None or role not in grant.roles:
                raise NotFound(f"The user does not have the {role} role in that project.")
            left = tuple(held for held in grant.roles if held != role)
            return replace(grant, roles=left) if left else None

        await self._editor.edit(caller.token, Grant, (project_id, user_id), remove)


async def add_role(
    editor: Editor, token: str | None, project_id: str, user_id: str, role: Role
) -> None:
    first = Grant(project_id=project_id, user_id=user_id, roles=(role,))

    def add(grant: Grant | None) -> Grant:
        held = grant or first
        return replace(held, roles=tuple(r for r in ROLES if r == role or r in held.roles))

    await editor.create_or_edit(token, first, add)
