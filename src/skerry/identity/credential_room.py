"""At a user's limit, a credential or trust that can never work again gives way to a new one.

Merely not counting those would let one user fill every site's copy of the directory.
"""

from contextlib import suppress

from skerry.directory.caller import Caller
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor
from skerry.mapper import Homes
from skerry.models.directory import ApplicationCredential, User
from skerry.runtime.errors import NotFound, OverQuota


async def create_making_room(
    homes: Homes, copy: Copy, editor: Editor, caller: Caller, new: ApplicationCredential
) -> ApplicationCredential:
    held = None
    while True:
        try:
            return await editor.create(caller.token, new)
        except OverQuota as refusal:
            # By both its home's clock and this one, so that one fast clock deletes nothing.
            now_ms = min(refusal.details.get("now_ms", 0), homes.runtime.clock.wall() * 1000)
            held = held or iter(
                copy.local.query(ApplicationCredential).where(user_id=new.user_id).all()
            )
            for old in held:
                is_alike = bool(old.trustee_id) == bool(new.trustee_id)
                if is_alike and copy.current(old) and await _is_dead(copy, old, now_ms):
                    break
            else:
                raise
        with suppress(NotFound):  # Another request has taken its place.
            await editor.delete(caller.token, ApplicationCredential, (old.id,))


async def _is_dead(copy: Copy, credential: ApplicationCredential, now_ms: float) -> bool:
    if credential.expires_at_us is not None and credential.expires_at_us <= now_ms * 1000:
        return True
    if not credential.trustee_id:
        return False
    return await copy.find(User, credential.trustee_id) is None
