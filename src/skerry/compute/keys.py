"""Idempotency keys: what makes two requests the same, and who remembers a key.

The launch's home alone decides whether a server is made, in the launch transaction. A reuse with
another body may never reach that home, so each request first notes its key at the project's region
and at its entry site. A note holds the key until its request is refused. A group that is out of
reach stops no launch: the entry site keeps what that group should have heard, and tells it later.
"""

import asyncio
import hashlib
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager, suppress

import msgspec

from skerry.compute.orders import LaunchOrder
from skerry.directory import project_region
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.servers import KeyReminder, LaunchKey, LaunchRoute
from skerry.net.rpc import any_node
from skerry.runtime.errors import Conflict, Refused, SkerryError, Unavailable

# Long enough for an election. An entry site with no majority must still forward launches.
NOTE_TIMEOUT_S = 1.0
# The first call to a far region also opens connections.
FAR_NOTE_TIMEOUT_S = 2.0
MAX_HOLDERS = 8

# At an entry site, by its own nodes.
NOTE = Procedure[LaunchKey, bool]("compute.note_key", LaunchKey, bool)
UNNOTE = Procedure[LaunchKey, None]("compute.unnote_key", LaunchKey, None)
# At a region.
HOLD = Procedure[LaunchKey, bool]("compute.hold_key", LaunchKey, bool)
FREE = Procedure[LaunchKey, None]("compute.free_key", LaunchKey, None)
# Anywhere. It only starts a known key's life again.
RENEW = Procedure[LaunchKey, None]("compute.renew_key", LaunchKey, None)
REMIND = Procedure[list[KeyReminder], None]("compute.remind_of_key", list[KeyReminder], None)


def fingerprint(order: LaunchOrder) -> bytes:
    """It is stored, so it leaves out the password, which could be guessed from it."""
    if order.admin_password is not None:
        order = replace(order, admin_password="")
    return hashlib.blake2b(msgspec.msgpack.encode(order, order="sorted"), digest_size=16).digest()


class HeldForAnother(Conflict):
    """A note, and not the launch's home, says that the key was used with another body."""


def reused() -> Conflict:
    return Conflict("That idempotency key was used with a different request. Nothing was done.")


def serve_notes(homes: Homes) -> None:
    homes.serve_write(RENEW, _renew, any_node)
    if homes.rpc.identity.role == "region":
        homes.serve_write(HOLD, _note, any_node)
        homes.serve_write(FREE, _unnote, any_node)
    else:
        homes.serve_write(NOTE, _note, homes.rpc.own_group)
        homes.serve_write(UNNOTE, _unnote, homes.rpc.own_group)


def homes_tried(reader: Reader, project_id: str, key: str) -> list[str]:
    """The sites to which this entry site has sent a key, and where it may have landed."""
    seen, route = reader.get(LaunchKey, project_id, key), reader.get(LaunchRoute, project_id, key)
    sites = (route.site if route else "", seen.sent_to if seen else "")
    return [site for site in dict.fromkeys(sites) if site]


async def deliver(homes: Homes, reminder: KeyReminder) -> None:
    """Raises Conflict if a note finds the key held for another body."""
    note, group = reminder.note, reminder.group
    is_here = group == homes.site
    timeout_s = NOTE_TIMEOUT_S if is_here else FAR_NOTE_TIMEOUT_S
    if reminder.verb == "hold":
        await homes.write(group, NOTE if is_here else HOLD, note, timeout_s)
    elif reminder.verb == "free":
        await homes.write(group, UNNOTE if is_here else FREE, note, timeout_s)
    else:
        await homes.write(group, RENEW, note, timeout_s)


class EntryKeys:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        homes.serve_write(REMIND, _remind, homes.rpc.own_group)

    @asynccontextmanager
    async def noted(self, note: LaunchKey) -> AsyncIterator[None]:
        """Around a launch. Its refusal leaves the key unused."""
        homes = self._homes
        region = project_region(homes.topology, note.project_id)
        # A region that has yet to hear of earlier keys is not waited for again.
        is_silent = homes.local.query(KeyReminder).where(group=region).first()
        skipped, told = [region] if is_silent else [], list[str]()
        owed = [_reminder(group, "hold", note) for group in skipped]
        try:
            for group in [homes.site] if is_silent else [region, homes.site]:
                told.append(group)
                if not await _heard(deliver(homes, holding := _reminder(group, "hold", note))):
                    owed.append(holding)
            yield
        except Refused:
            freeing = [_reminder(group, "free", note) for group in told]
            heard = await asyncio.gather(*(_heard(deliver(homes, one)) for one in freeing))
            owed = [one for one, was_heard in zip(freeing, heard, strict=True) if not was_heard]
            owed += [_reminder(group, "renew", note) for group in skipped]
            raise
        finally:
            self._owe(owed)

    async def send_to(self, site: str, note: LaunchKey) -> None:
        """Records the home of a key whose request does not name it, for its repeats to find."""
        holding = _reminder(self._homes.site, "hold", replace(note, sent_to=site))
        if not await _heard(deliver(self._homes, holding)):
            raise Unavailable(f"{self._homes.site} cannot record the key. Nothing was created.")

    def keep_alive(self, note: LaunchKey, site: str | None) -> None:
        """After a repeat that may not have reached the key's home, whose life it must prolong."""
        sites = [site] if site else homes_tried(self._homes.local, note.project_id, note.key)
        self._owe([_reminder(home, "renew", note) for home in sites])

    def _owe(self, reminders: list[KeyReminder]) -> None:
        async def record() -> None:
            with suppress(SkerryError):
                await self._homes.write(self._homes.site, REMIND, reminders)

        if reminders:
            self._homes.runtime.spawn(record(), "key reminders")


async def _heard(delivery: Awaitable[None]) -> bool:
    try:
        await delivery
    except Conflict as error:
        raise HeldForAnother(error.message) from None
    except SkerryError:
        return False
    return True


def _reminder(group: str, verb: str, note: LaunchKey) -> KeyReminder:
    return KeyReminder(group=group, project_id=note.project_id, key=note.key, verb=verb, note=note)


def _remind(tx: Transaction, reminders: list[KeyReminder]) -> None:
    for new in reminders:
        old = tx.get(KeyReminder, new.group, new.project_id, new.key, new.verb)
        holders = _joined(old.note if old else None, new.note)
        tx.put(replace(new, note=replace(new.note, holders=holders)))


def _joined(old: LaunchKey | None, new: LaunchKey) -> tuple[str, ...]:
    return tuple(dict.fromkeys((*(old.holders if old else ()), *new.holders)))[:MAX_HOLDERS]


def _note(tx: Transaction, note: LaunchKey) -> bool:
    seen = tx.get(LaunchKey, note.project_id, note.key)
    if seen is not None and seen.is_used and seen.fingerprint != note.fingerprint:
        raise reused()
    kept = seen or note
    holders, sent_to = _joined(seen, note), note.sent_to or kept.sent_to
    tx.put(replace(kept, fingerprint=note.fingerprint, holders=holders, sent_to=sent_to))
    return seen is None


def _unnote(tx: Transaction, note: LaunchKey) -> None:
    seen = tx.get(LaunchKey, note.project_id, note.key)
    if seen is None or seen.fingerprint != note.fingerprint:
        return
    holders = tuple(holder for holder in seen.holders if holder not in note.holders)
    if holders or seen.server_ids or seen.declined:
        tx.put(replace(seen, holders=holders))
    else:
        tx.delete(seen)


def _renew(tx: Transaction, note: LaunchKey) -> None:
    if seen := tx.get(LaunchKey, note.project_id, note.key):
        tx.put(seen)
