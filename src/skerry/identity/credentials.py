"""Application credentials: secrets that act for a user in one project."""

import base64

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor, not_found
from skerry.directory.placement import HEX_ID, hex_id_beside, home_of
from skerry.identity.credential_room import create_making_room
from skerry.identity.passwords import RANDOM_SECRET_COST, Passwords
from skerry.mapper import Homes
from skerry.models.directory import ApplicationCredential, Role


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
