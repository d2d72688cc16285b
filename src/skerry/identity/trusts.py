"""Trusts. Each is stored as an application credential of its trustor's, whose secret nobody has.

So it is copied, revoked and restored as a credential is, and ends with the role that it passes on.
"""

from collections.abc import Iterator

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor
from skerry.directory.placement import HEX_ID, hex_id_beside
from skerry.identity.credential_room import create_making_room
from skerry.identity.passwords import RANDOM_SECRET_COST
from skerry.mapper import Homes
from skerry.mapper.large_tables import resumable
from skerry.models.directory import ApplicationCredential, Role, SecretHash
from skerry.runtime.errors import Forbidden, NotFound


class Trusts:
    def __init__(self, homes: Homes, copy: Copy, editor: Editor) -> None:
        self._homes, self._copy, self._editor = homes, copy, editor

    async def get(self, caller: Caller, trust_id: str) -> ApplicationCredential:
        trust = await find_trust(self._copy, trust_id)
        if not _may_see(caller, trust):
            raise Forbidden("Only its trustor, its trustee or an admin may read a trust.")
        return trust

    def all(
        self, caller: Caller, trustor_id: str | None, trustee_id: str | None
    ) -> Iterator[ApplicationCredential | None]:
        """By id, with None for each record that is passed over. It may be paused."""
        if not (caller.is_admin or caller.user_id in (trustor_id, trustee_id)):
            raise Forbidden("Give your own id as trustor_user_id or as trustee_user_id.")
        held = self._copy.local.query(ApplicationCredential)
        return (
            self._copy.current(each)
            if each.trustee_id and trustee_id in (None, each.trustee_id)
            else None
            for each in resumable(held if trustor_id is None else held.where(user_id=trustor_id))
        )

    async def create(
        self, caller: Caller, trustee_id: str, role: Role, impersonates: bool, ends_us: int | None
    ) -> ApplicationCredential:
        trust_id, noise = (
            hex_id_beside(self._homes, caller.user_id),
            self._homes.runtime.secret_bytes,
        )
        trust = ApplicationCredential(
            id=trust_id,
            user_id=caller.user_id,
            project_id=caller.project_id,
            name=trust_id,
            role=role,
            secret=SecretHash(RANDOM_SECRET_COST, noise(16), noise(32)),
            expires_at_us=ends_us,
            trustee_id=trustee_id,
            acts_as_trustee=not impersonates,
        )
        return await create_making_room(self._homes, self._copy, self._editor, caller, trust)

    async def delete(self, caller: Caller, trust_id: str) -> None:
        if not HEX_ID.fullmatch(trust_id):
            raise _no_such_trust(trust_id)

        def remove(held: ApplicationCredential | None) -> None:
            if held is None or not held.trustee_id:
                raise _no_such_trust(trust_id)

        await self._editor.edit(caller.token, ApplicationCredential, (trust_id,), remove)


async def find_trust(copy: Copy, trust_id: str) -> ApplicationCredential:
    found = await copy.find(ApplicationCredential, trust_id) if HEX_ID.fullmatch(trust_id) else None
    if found is None or not found.trustee_id:
        raise _no_such_trust(trust_id)
    return found


def _no_such_trust(trust_id: str) -> NotFound:
    return NotFound(f"Trust {trust_id[:255]} could not be found.")


def _may_see(caller: Caller, trust: ApplicationCredential) -> bool:
    return caller.is_admin or caller.user_id in (trust.user_id, trust.trustee_id)
