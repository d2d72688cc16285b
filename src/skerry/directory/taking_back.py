"""How a region that went back in time finds the changes that it has forgotten.

Its trustees have every confirmed change. It also waits for every other region, until the operator
gives one up, as their records may hold names that are settled here.

The trustees' copies may be lost, or be from 0.8.0, which had no directory in them. It then also
waits for half of all sites, and for most of those where its own nodes stand (`keepers.py`).

A site's word could make anybody an admin. So it counts only where a region's node stands, whose
keys allow that anyway, or if the operator trusts it. If another site claims more, the region waits.
"""

import asyncio
from collections.abc import AsyncIterator, Collection
from contextlib import suppress
from functools import partial

import msgspec

from skerry.directory import log, marks, sweeping
from skerry.directory.copy import STEP_TIMEOUT_S, Copy
from skerry.directory.giving_back import CopyAsLog
from skerry.directory.keepers import could_hide_a_change
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.nearby import abandon
from skerry.directory.procedures import POSITION, may_read
from skerry.directory.standing import DIRECTORY
from skerry.mapper import Homes, Procedure, Reader, Transaction, replace
from skerry.models.directory import EarlyEntry, LogPosition, Tick
from skerry.models.restores import TakingBack
from skerry.net.rpc import operators, regions
from skerry.net.topology import Group, Topology
from skerry.recovery import DEPOSITS
from skerry.recovery.deposits.taking_back import FIRST_TRY_S
from skerry.runtime.errors import SkerryError

SITE_PATIENCE_S = 8.0
"""With no other region to ask. It is longer than a site needs to elect a leader."""
STRAGGLERS_S = 1.25
"""The first round ends this long after the latest answer, as a cut site would use its timeout."""
RETRY_S = 1.0
GROUPS_AT_ONCE = 64


class Word(msgspec.Struct, frozen=True):
    """The operator's: groups that are not to be asked, and sites that are to be believed."""

    given_up: tuple[str, ...] = ()
    trusted: tuple[str, ...] = ()


class Progress(msgspec.Struct, frozen=True):
    search: TakingBack
    is_done: bool


class Share(msgspec.Struct, frozen=True):
    position: LogPosition
    is_whole: bool
    """False if the site has never caught up, or has itself gone back since."""


GIVE_WORD = Procedure[Word, Progress]("directory.give_word", Word, Progress)
_SHARE = Procedure[int, Share]("directory.share", int, Share)
# Unlike READ_LOG, a region answers this while it is itself restoring, so two can at once.
_TAKE_BACK = Procedure[list[Cursor], list[LogBatch]](
    "directory.take_back", list[Cursor], list[LogBatch]
)
_TAKE_COPY = Procedure[list[Cursor], list[LogBatch]](
    "directory.take_copy", list[Cursor], list[LogBatch]
)
_TAKE_EARLY = Procedure[Cursor, list[EarlyEntry]]("directory.take_early", Cursor, list[EarlyEntry])


def search_of(reader: Reader) -> TakingBack:
    return reader.get(TakingBack, reader.restored_at) or TakingBack(restored_at=reader.restored_at)


def unheard_name_holders(reader: Reader, topology: Topology) -> list[Group]:
    """Given-up regions, whose records may have names that this one has forgotten settling."""
    search = search_of(reader)
    given_up = () if search.has_every_name else search.given_up
    slots = topology.slots
    # A move that has only begun here may have ended at its heir.
    holders = {*slots.homes(), *slots.lost, *slots.leaving(*slots.homes())} if given_up else set()
    return [g for g in map(topology.find, given_up) if g and g.name in holders and g.is_enrolled]


def take_word(tx: Transaction, word: Word) -> TakingBack:
    search = search_of(tx)
    given_up, trusted = {*search.given_up, *word.given_up}, {*search.trusted, *word.trusted}
    told = replace(search, given_up=tuple(sorted(given_up)), trusted=tuple(sorted(trusted)))
    return search if told == search else tx.put(told)


def _give_word(tx: Transaction, word: Word) -> Progress:
    is_done = not log.is_restoring(tx)
    return Progress(search_of(tx) if is_done else take_word(tx, word), is_done)


def _share(reader: Reader, origin: int) -> Share:
    held = log.position(reader, origin)
    return Share(held, held.settled > 0 and not DIRECTORY.is_pending(reader))


def serve_taking_back(homes: Homes) -> None:
    homes.serve_read(POSITION, log.position, may_read)
    homes.serve_read(_TAKE_EARLY, _read_early, regions)
    if homes.rpc.identity.role == "region":
        homes.serve_read(_TAKE_BACK, partial(sweeping.read_log, homes.topology), regions)
        homes.serve_write(GIVE_WORD, _give_word, operators)
    else:
        homes.serve_read(_TAKE_COPY, CopyAsLog(homes).read, regions)
        homes.serve_read(_SHARE, _share, regions)


def _read_early(reader: Reader, cursor: Cursor) -> list[EarlyEntry]:
    later = reader.query(EarlyEntry).where(origin=cursor.origin, sequence__gt=cursor.sequence)
    return list(log.a_batch_of(later))


def believed_sites(topology: Topology, trusted: Collection[str]) -> set[str]:
    housing = (member.site for region in topology.regions() for member in region.members)
    return {*housing, *trusted}


class Search:
    """One leader's. The next begins again, and finds that most groups have nothing new."""

    def __init__(self, homes: Homes, copy: Copy, lost: Group | None = None) -> None:
        """For this region's own log, or else for that of a lost one."""
        self._homes, self._copy, self._topology = homes, copy, homes.topology
        self._region, self._adopts = lost or homes.topology.group(homes.group), lost is not None
        self._turns = asyncio.Semaphore(GROUPS_AT_ONCE)
        self._shares: dict[str, Share] = {}
        # The groups that have nothing more to give.
        self._taken: set[str] = set()

    async def run(self) -> None:
        homes, clock = self._homes, self._homes.runtime.clock
        patient_until = clock.monotonic() + SITE_PATIENCE_S
        patience_s: float | None = STRAGGLERS_S
        has_deposit = has_enough = False
        sites_turn_at = clock.monotonic() + FIRST_TRY_S
        while True:
            others, sites = self._asked(search_of(homes.local))
            unheard = [] if has_enough else sites
            await asyncio.gather(
                *map(self._take_from_region, others), self._locate_all(unheard, patience_s)
            )
            patience_s = None
            with suppress(SkerryError):
                if not (has_deposit or DEPOSITS.is_pending(homes.local)):
                    await marks.take_own(homes, self._copy)
                    has_deposit = True
            search = search_of(homes.local)
            is_early = not has_deposit and clock.monotonic() < sites_turn_at
            doubted = await self._take_from_sites(sites, search, is_early)
            silent = {g.name for g in (*others, *sites)} - self._taken - {*doubted}
            if has_deposit and search.has_log:
                has_enough = silent <= {site.name for site in sites}
            else:
                is_due = bool(others) or clock.monotonic() >= patient_until
                has_enough = not silent or (is_due and self._can_spare(silent, sites))
                has_enough &= not (is_early and doubted)
            # The trustees may yet prove those right, and their own search waits for this one.
            doubted = doubted if has_deposit else []
            with suppress(SkerryError):
                await homes.write_now(partial(_note, silent, doubted, has_enough and not doubted))
                if has_enough and has_deposit and not doubted:
                    return
            await asyncio.sleep(RETRY_S if has_deposit else RETRY_S / 4)

    async def take_over(self, fenced: list[Group], word: Word) -> TakingBack:
        """One round among those groups. Gives only the sites that it cannot do without."""
        search = TakingBack(restored_at=0, given_up=word.given_up, trusted=word.trusted)
        _, sites = self._asked(search)
        others = [group for group in fenced if group.kind == "region"]
        asked = [group for group in fenced if group.kind == "site"]
        await asyncio.gather(*map(self._take_from_region, others), self._locate_all(asked, None))
        doubted = await self._take_from_sites(sites, search)
        silent = {group.name for group in (*others, *sites)} - self._taken
        # With enough keepers heard, it takes no other site's word: the trustees have the rest.
        if self._can_spare(silent, sites) and not (doubted and self._could_hide_a_change()):
            return search
        if doubted and self._can_spare(silent - {*doubted}, sites):
            return replace(search, doubted=tuple(doubted))
        return replace(search, silent=tuple(sorted(silent)))

    def _can_spare(self, silent: set[str], sites: list[Group]) -> bool:
        """Before the first tick, a change counted once the site that took it had a copy."""
        served = {site.name for site in sites if self._topology.may_have_served(site)}
        needed = self._could_hide_a_change() if self._homes.local.last(Tick) else served
        is_few = 2 * len(silent & served) <= len(served)
        return is_few and silent <= {site.name for site in sites} - needed

    def _could_hide_a_change(self) -> set[str]:
        topology, region = self._topology, self._topology.group(self._region.name)
        heard = [name for name, share in self._shares.items() if share.is_whole]
        return could_hide_a_change(topology, region, self._taken.intersection(heard))

    def _asked(self, search: TakingBack) -> tuple[list[Group], list[Group]]:
        others, skipped = self._topology.regions(), {self._region.name, *search.given_up}
        return (
            [region for region in others if region.is_enrolled and region.name not in skipped],
            [site for site in self._topology.enrolled_sites() if site.name not in skipped],
        )

    async def _take_from_region(self, region: Group) -> None:
        """Every log, as the others' records may hold names that are settled here."""
        if region.name not in self._taken:
            await self._take(region.name, self._topology.regions())

    async def _locate_all(self, sites: list[Group], patience_s: float | None) -> None:
        asked = [asyncio.ensure_future(self._locate(site)) for site in sites]
        try:
            while waiting := [each for each in asked if not each.done()]:
                done, _ = await asyncio.wait(
                    waiting, timeout=patience_s, return_when=asyncio.FIRST_COMPLETED
                )
                if not [each.result() for each in done]:
                    return
        finally:
            abandon(asked)

    async def _locate(self, site: Group) -> None:
        homes, name, origin = self._homes, site.name, self._region.number
        if name not in self._shares:
            with suppress(SkerryError):
                async with self._turns:
                    self._shares[name] = await homes.read(name, _SHARE, origin, STEP_TIMEOUT_S)

    async def _take_from_sites(
        self, sites: list[Group], search: TakingBack, is_early: bool = False
    ) -> list[str]:
        """Returns those that claim more, and are not believed. The deposit is read first."""
        believed = () if is_early else believed_sites(self._topology, search.trusted)
        heard = [site.name for site in sites if site.name in self._shares]
        # The furthest first, as a site keeps no deletion that would undo another's older record.
        heard.sort(key=lambda name: self._shares[name].position.sequence, reverse=True)
        for name in heard:
            if name in believed and name not in self._taken and await self._has_more(name):
                await self._take(name, [self._region])
        rest = [name for name in heard if name not in self._taken]
        has_more = await asyncio.gather(*map(self._has_more, rest))
        self._taken.update(name for name, more in zip(rest, has_more, strict=True) if not more)
        return [name for name in rest if name not in self._taken and name not in believed]

    async def _has_more(self, site: str) -> bool:
        local, theirs = self._homes.local, self._shares[site].position
        ours = Cursor.at(local, self._region.number)
        if ours.is_behind(theirs):
            return True
        with suppress(SkerryError):
            async with self._turns:
                if theirs.previewed > ours.sequence:
                    async for preview in self._previews(site):
                        if log.has_news(local, preview):
                            return True
                return False
        return True

    async def _previews(self, group: str) -> AsyncIterator[LogBatch]:
        cursor = Cursor.at(self._homes.local, self._region.number)
        while early := await self._homes.read(group, _TAKE_EARLY, cursor, STEP_TIMEOUT_S):
            cursor = replace(cursor, sequence=early[-1].sequence)
            yield LogBatch(cursor.origin, 0, [], None, early=early, previewed=cursor.sequence)

    async def _take(self, group: str, origins: list[Group]) -> None:
        with suppress(SkerryError):
            # Read first, as a group drops a preview once its turn has come.
            previews = [preview async for preview in self._previews(group)]
            await self._take_own_log(group)
            others = [
                origin
                for origin in origins
                if origin.name not in (self._region.name, self._homes.group)
            ]
            while others and (batches := await self._take_some(group, self._copy.cursors(others))):
                if batches[-1].settled is not None:
                    break
            for preview in previews:
                await self._copy.store([preview], self._adopts)
            self._taken.add(group)

    async def _take_own_log(self, group: str) -> None:
        """Not from its end, as this source may have an entry that another had moved."""
        stored = partial(Cursor.at, self._homes.local, self._region.number)
        cursor = stored().afresh()
        while batches := await self._take_some(group, [cursor]):
            batch, floor = batches[-1], stored().floor
            if batch.settled is None:
                cursor = cursor.past(batch, floor)
            elif 0 < floor <= batch.settled:  # It brought an earlier restore's end.
                cursor = stored().afresh()
            else:
                return

    async def _take_some(self, group: str, cursors: list[Cursor]) -> list[LogBatch]:
        take = _TAKE_COPY if group in self._shares else _TAKE_BACK
        if batches := await self._homes.read(group, take, cursors, STEP_TIMEOUT_S):
            adopts = self._adopts and cursors[0].origin == self._region.number
            await self._copy.store(batches, adopts)
        return batches


def _note(silent: set[str], doubted: list[str], is_over: bool, tx: Transaction) -> None:
    DIRECTORY.note(tx, () if is_over else (*silent, *doubted))
    search = search_of(tx)
    now = replace(search, silent=tuple(sorted(silent)), doubted=tuple(doubted))
    if now != search:
        tx.put(now)
