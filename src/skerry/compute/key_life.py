"""When a site or a region may forget an idempotency key.

A key lasts ten minutes from its latest repeat, and a repeat may be stuck behind a cut. Its entry
site then keeps a reminder, and delivers it once it can. So a group forgets keys only after a roll
call in which every site of the fleet has answered, and has said that it owes the group no reminder.

Age is measured on the leader's monotonic clock, so a step of the wall clock or a change of leader
can make forgetting late, but never early.
"""

import asyncio
from contextlib import suppress
from functools import partial

from skerry.compute import keys
from skerry.compute.canvass import sites_of
from skerry.mapper import Homes, Procedure, Reader, Transaction
from skerry.models.servers import KeyReminder, LaunchKey, LaunchRoute
from skerry.net.channel import Method
from skerry.net.rpc import any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, SkerryError

# Ten minutes are promised; the rest covers a roll call's age, and clocks that run fast.
KEY_LIFE_S = 660.0
ROLL_CALL_LIFE_S = 30.0
ROLL_CALL_TIMEOUT_S = 8.0
DELIVER_EVERY_S = 1.0
ROWS_AT_ONCE = 200
# A site that never returns must not fill the others' memory. Past this, age alone decides.
MAX_KEYS = 250_000

# The groups that are owed reminders, by a site and by a region's sites. None if a site is silent.
OWED: Procedure[None, list[str]] = Procedure("compute.owed_reminders", None, list[str])
ROLL_CALL: Method[None, list[str] | None] = Method("compute.roll_call", None, list[str] | None)


class KeyLife:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._clock = homes, homes.runtime.clock
        self._roll_call: tuple[float, asyncio.Task[list[str] | None]] | None = None
        self._delivering: set[str] = set()
        keys.serve_notes(homes)
        homes.while_leading(self._forget_for_ever)
        if homes.rpc.identity.role == "region":
            homes.rpc.serve(ROLL_CALL, self._serve_roll_call, any_node)
        else:
            homes.serve_read(OWED, lambda reader, _: _groups_owed(reader), any_node)
            homes.while_leading(self._deliver_for_ever)

    async def _deliver_for_ever(self) -> None:
        while True:
            await asyncio.sleep(DELIVER_EVERY_S)
            for group in _groups_owed(self._homes.local):
                if group not in self._delivering:
                    self._delivering.add(group)
                    self._homes.runtime.spawn(self._deliver_to(group), "key reminders")

    async def _deliver_to(self, group: str) -> None:
        """One at first, so that a silent group costs one call at a time."""
        homes, size = self._homes, 1
        try:
            while due := homes.local.query(KeyReminder).where(group=group).limit(size).all():
                if not all(await asyncio.gather(*map(self._deliver, due))):
                    return
                with suppress(SkerryError):
                    await homes.write_now(partial(_drop_unchanged, due))
                if not homes.is_leader:
                    return
                size = ROWS_AT_ONCE
        finally:
            self._delivering.discard(group)

    async def _deliver(self, reminder: KeyReminder) -> bool:
        group = self._homes.topology.find(reminder.group)
        try:
            if group is not None and not group.retired:
                await keys.deliver(self._homes, reminder)
        except SkerryError as error:
            return isinstance(error, Conflict)
        return True

    async def _forget_for_ever(self) -> None:
        """One pass in each key's lifetime costs less than an index entry for each launch."""
        was_whole, up_to = False, 0
        while True:
            is_whole = await self._nothing_is_owed()
            with suppress(SkerryError):
                # Twice, so that a client that sat a cut out has a key's life in which to repeat.
                if (was_whole and is_whole) or self._is_overfull(LaunchKey):
                    await self._forget(LaunchKey, up_to)
                    await self._forget(LaunchRoute, up_to)
                if self._is_overfull(KeyReminder):
                    await self._forget(KeyReminder, up_to)
            was_whole, up_to = is_whole, self._homes.local.revision
            await asyncio.sleep(KEY_LIFE_S)

    def _is_overfull(self, kind: type[LaunchKey | KeyReminder]) -> bool:
        return self._homes.local.query(kind).limit(MAX_KEYS + 1).count() > MAX_KEYS

    async def _nothing_is_owed(self) -> bool:
        homes = self._homes

        async def is_clear(region: str) -> bool:
            with suppress(SkerryError):
                owed = await homes.rpc.call_group(
                    region, ROLL_CALL, None, 2 * ROLL_CALL_TIMEOUT_S, ROLL_CALL_TIMEOUT_S / 2
                )
                return owed is not None and homes.group not in owed
            return False

        if homes.local.query(LaunchKey).first() is None:
            return True
        regions = dict.fromkeys(site.region for site in homes.topology.sites())
        return all(await asyncio.gather(*map(is_clear, regions)))

    async def _serve_roll_call(self, _peer: Identity, _: None) -> list[str] | None:
        now = self._clock.monotonic()
        if self._roll_call is None or now - self._roll_call[0] > ROLL_CALL_LIFE_S:
            self._roll_call = now, self._homes.runtime.spawn(self._call_the_roll(), "roll call")
        return await asyncio.shield(self._roll_call[1])

    async def _call_the_roll(self) -> list[str] | None:
        homes = self._homes
        asked = (
            homes.read(s, OWED, None, ROLL_CALL_TIMEOUT_S) for s in sites_of(homes, homes.group)
        )
        try:
            return sorted({group for owed in await asyncio.gather(*asked) for group in owed})
        except SkerryError:
            return None

    async def _forget(self, kind: type[LaunchKey | LaunchRoute | KeyReminder], up_to: int) -> None:
        def forget_page(after: str | None, tx: Transaction) -> str | None:
            page = tx.query(kind).page(ROWS_AT_ONCE, after)
            for row in page.rows:
                # A route is not written by a repeat, so it lasts as long as its key.
                is_needed = kind is LaunchRoute and tx.get(LaunchKey, row.project_id, row.key)
                if row.revision <= up_to and not is_needed:
                    tx.delete(row)
            return page.cursor

        cursor = None
        while self._homes.local.query(kind).first() and (
            cursor := await self._homes.write_now(partial(forget_page, cursor))
        ):
            pass


def _groups_owed(reader: Reader) -> list[str]:
    groups = [""]
    while found := reader.query(KeyReminder).where(group__gt=groups[-1]).first():
        groups.append(found.group)
    return groups[1:]


def _drop_unchanged(reminders: list[KeyReminder], tx: Transaction) -> None:
    for sent in reminders:
        if tx.get(KeyReminder, sent.group, sent.project_id, sent.key, sent.verb) == sent:
            tx.delete(sent)
