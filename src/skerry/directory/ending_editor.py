"""Sends a change that ends access to another region if its home is silent. See `endings.py`."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from skerry.directory import endings
from skerry.directory.editor import Editor
from skerry.directory.log import Key, key_of
from skerry.directory.nearby import NEXT_AFTER_S, abandon, first_region
from skerry.directory.placement import hex_id_in, home_of
from skerry.directory.procedures import COPY_NOW
from skerry.mapper import Homes, replace
from skerry.mapper.large_tables import resumable
from skerry.models.directory import DirectoryRecord, Revocation
from skerry.models.endings import Ending
from skerry.net.topology import Group
from skerry.recovery import tenure
from skerry.runtime.errands import time_left
from skerry.runtime.errors import (
    Conflict,
    NotFound,
    OutcomeUnknown,
    Refused,
    SkerryError,
    Unavailable,
)

R = TypeVar("R", bound=DirectoryRecord)

# Long enough for an election, and short enough to leave another region its time.
HOME_PATIENCE_S = 3.0
# So long before that ends, the other regions are asked whether they are there.
LOOK_AHEAD_S = 1.0
REGIONS_TO_TRY = 3
RETRY_S = 1.0
# The feed's two hops, from one region through another to its sites, over the worst links.
SPREADS_WITHIN_S = 2.0


class EndingEditor(Editor):
    """A site's editor."""

    async def create(self, token: str | None, record: R) -> R:
        at_home = super().create(token, record)
        if not isinstance(record, Revocation):
            return await at_home
        ending = endings.for_change(record, lambda _: record)
        return await self._or_elsewhere(token, at_home, ending, lambda: record) or record

    async def create_or_edit(
        self, token: str | None, first: R, change: Callable[[R | None], R]
    ) -> None:
        if endings.of(self._homes.local, type(first), key_of(first)):
            await self.edit(token, type(first), key_of(first), change)
        else:
            await super().create_or_edit(token, first, change)

    async def edit(
        self, token: str | None, kind: type[R], key: Key, change: Callable[[R | None], R | None]
    ) -> R | None:
        if kind not in endings.KINDS:
            return await super().edit(token, kind, key, change)
        local, at_home = self._homes.local, self._edit_after_endings(token, kind, key, change)
        before, ending = endings.read(local, kind, *key), None
        try:
            ending = endings.for_change(before, change)
        except NotFound:
            return await self._or_ended_already(at_home, kind, key, change)
        except SkerryError:
            pass  # Only the home can say so.

        def outcome() -> R | None:
            if not (before and ending and ending.effect == "disable"):
                return change(before)
            # The copy may have lacked its home's last changes, which have been passed on by now.
            now = replace(endings.read(local, kind, *key) or before, enabled=False)
            if change(now) != now:
                raise OutcomeUnknown(
                    f"The {kind.schema.name} is disabled, but the other changes need its home "
                    "region, which is silent. Make them again."
                )
            return now

        return await self._or_elsewhere(token, at_home, ending, outcome)

    async def _or_ended_already(
        self,
        at_home: Awaitable[R | None],
        kind: type[R],
        key: Key,
        change: Callable[[R | None], R | None],
    ) -> R | None:
        """The home comes first, as it may have given the access again since an ending took it."""
        local = self._homes.local

        def refusal_of_a_repeat() -> SkerryError | None:
            if _refusal(change, record := local.get(kind, *key)):
                return None
            return _refusal(change, endings.applied(local, record))

        if not refusal_of_a_repeat():
            return await at_home
        attempt = asyncio.ensure_future(at_home)
        try:
            await asyncio.wait([attempt], timeout=HOME_PATIENCE_S)
            if _is_unanswered(attempt) and (refusal := refusal_of_a_repeat()):
                earlier = endings.pending(local, local.get(kind, *key))
                checks = [self.before_refusal(Ending, (each.id,)) for each in earlier]
                if all([await stands(refusal) for stands in checks]):
                    raise refusal
            return await attempt
        finally:
            abandon([attempt])

    async def _edit_after_endings(
        self, token: str | None, kind: type[R], key: Key, change: Callable[[R | None], R | None]
    ) -> R | None:
        """The home may not have heard of them yet, and would then undo this later change."""
        local, edit = self._homes.local, partial(super().edit, token, kind, key)
        known = tuple(ending.id for ending in endings.of(local, kind, key))
        if issubclass(kind, endings.Account) and endings.pending(local, local.get(kind, *key)):
            with suppress(NotFound):
                await edit(partial(endings.applied, local))

        def with_endings(before: R | None) -> R | None:
            after = change(before)
            return replace(after, endings=known) if known and after and not before else after

        return await edit(with_endings)

    async def _or_elsewhere(
        self,
        token: str | None,
        at_home: Awaitable[R | None],
        ending: Ending | None,
        outcome: Callable[[], R | None],
    ) -> R | None:
        if ending is None or not (others := self._stand_ins(ending)):
            return await at_home
        attempt = asyncio.ensure_future(at_home)
        try:
            await asyncio.wait([attempt], timeout=HOME_PATIENCE_S - LOOK_AHEAD_S)
            if not attempt.done():
                others = await self._once_one_answers(others, unless=attempt)
            if _is_unanswered(attempt):
                for region in others:
                    with suppress(Refused):  # Even a 401, which this very change may have caused.
                        with suppress(Conflict):  # It has taken the same before.
                            await super().create(token, self._addressed_to(region, ending))
                        await self._let_the_home_hear(ending, region)
                        return outcome()
            return await attempt
        finally:
            abandon([attempt])

    def _addressed_to(self, region: Group, ending: Ending) -> Ending:
        its_id, slots = hex_id_in(self._homes, region), self._homes.topology.slots
        is_closed = slots.is_moving(slots.slot_of(its_id))
        return replace(ending, id=its_id, origin=region.number if is_closed else 0)

    async def _once_one_answers(
        self, regions: list[Group], unless: asyncio.Future[R | None]
    ) -> list[Group]:
        """That one comes first. An ending that a silent region was sent might yet land, and so
        would leave the change in doubt even if its home went on to confirm it.
        """
        now, names = self._homes.runtime.clock.monotonic, [region.name for region in regions]
        due_at = now() + LOOK_AHEAD_S

        async def look() -> list[Group]:
            while True:
                with suppress(SkerryError):
                    heard, _ = await first_region(self._homes, names, [])
                    await asyncio.sleep(due_at - now())
                    return sorted(regions, key=lambda region: region.name != heard)
                await asyncio.sleep(NEXT_AFTER_S)

        looking = asyncio.ensure_future(look())
        either: list[asyncio.Future[Any]] = [unless, looking]
        try:
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            return looking.result() if looking.done() else regions
        finally:
            abandon([looking])

    async def _let_the_home_hear(self, ending: Ending, region: Group) -> None:
        """Or it could undo a later change, made where neither the site nor the home had heard."""
        homes, clock = self._homes, self._homes.runtime.clock
        wait_s = min(SPREADS_WITHIN_S, time_left(clock) / 2)
        spread_at, home = clock.monotonic() + wait_s, self._home(ending.subject_id)
        try:
            await homes.rpc.call_group(home.name, COPY_NOW, region.name, wait_s)
        except SkerryError:
            await asyncio.sleep(spread_at - clock.monotonic())

    def _stand_ins(self, ending: Ending) -> list[Group]:
        """A home decides nothing in a slot that is moving, but can still take an ending."""
        topology, home = self._homes.topology, self._home(ending.subject_id)
        is_moving = topology.slots.is_moving(topology.slots.slot_of(ending.subject_id))
        others = (region for region in topology.homes() if is_moving or region is not home)
        return topology.nearest(self._homes.group, others)[:REGIONS_TO_TRY]


def _is_unanswered(attempt: asyncio.Future[R | None]) -> bool:
    return not attempt.done() or isinstance(attempt.exception(), Unavailable | OutcomeUnknown)


def _refusal(change: Callable[[R | None], R | None], record: R | None) -> SkerryError | None:
    try:
        change(record)
    except SkerryError as refusal:
        return refusal
    return None


def carry_out_endings(homes: Homes) -> None:
    """At a region, for the records that are homed there."""
    editor, is_due = Editor(homes), asyncio.Event()

    async def carry_out(kind: type[R]) -> None:
        for ending in resumable(homes.local.query(Ending).where(kind=kind.schema.name)):
            key = tuple(filter(None, (ending.subject_id, ending.second_id)))
            is_own = home_of(homes.topology, ending.subject_id).name == homes.group
            if is_own and endings.pending(homes.local, homes.local.get(kind, *key)):
                try:
                    tenure.require_home(homes, homes.local, ending.subject_id)
                    await editor.edit(None, kind, key, partial(endings.applied, homes.local))
                except SkerryError:
                    is_due.set()  # It holds up no other.
            await asyncio.sleep(0)

    async def run() -> None:
        while True:
            is_due.clear()
            for kind in endings.KINDS:
                await carry_out(kind)
            await is_due.wait()
            await asyncio.sleep(RETRY_S)

    homes.watch(Ending, lambda _: is_due.set())
    homes.while_leading(tenure.after_each_move(homes, run))
