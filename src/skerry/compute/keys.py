"""Idempotency keys: what makes two requests the same, and which sites remember a key.

The launch's home decides, in the launch transaction. The entry site also notes a key that it sends
elsewhere, because a reuse that names another site never reaches that home.
"""

import hashlib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import msgspec

from skerry.compute.orders import LaunchOrder
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.models.servers import LaunchKey
from skerry.runtime.errors import Conflict, OutcomeUnknown, Refused, SkerryError, Unavailable

# Long enough for an election. An entry site with no majority must still forward launches.
NOTE_TIMEOUT_S = 1.0

NOTE = Procedure[LaunchKey, bool]("compute.note_key", LaunchKey, bool)
UNNOTE = Procedure[LaunchKey, None]("compute.unnote_key", LaunchKey, None)


def fingerprint(order: LaunchOrder) -> bytes:
    """It is stored, so it leaves out the password, which could be guessed from it."""
    if order.admin_password is not None:
        order = replace(order, admin_password="")
    return hashlib.blake2b(msgspec.msgpack.encode(order, order="sorted"), digest_size=16).digest()


def reused() -> Conflict:
    return Conflict("That idempotency key was used with a different request. Nothing was done.")


class EntryKeys:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        homes.serve_write(NOTE, _note, homes.rpc.own_group)
        homes.serve_write(UNNOTE, _unnote, homes.rpc.own_group)

    @asynccontextmanager
    async def noted(self, key: LaunchKey) -> AsyncIterator[None]:
        """Around a launch at another site. Its refusal leaves the key unused."""
        homes, is_new = self._homes, False
        with suppress(Unavailable, OutcomeUnknown):
            is_new = await homes.write(homes.site, NOTE, key, NOTE_TIMEOUT_S)
        try:
            yield
        except Refused:
            if is_new:
                with suppress(SkerryError):
                    await homes.write(homes.site, UNNOTE, key, NOTE_TIMEOUT_S)
            raise


def _note(tx: Transaction, key: LaunchKey) -> bool:
    seen = tx.get(LaunchKey, key.project_id, key.key)
    if seen is None:
        tx.put(key)
    elif seen.fingerprint != key.fingerprint:
        raise reused()
    return seen is None


def _unnote(tx: Transaction, key: LaunchKey) -> None:
    seen = tx.get(LaunchKey, key.project_id, key.key)
    if seen is not None and replace(seen, revision=0) == key:
        tx.delete(seen)
