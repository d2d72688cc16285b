"""A region that has gone back finds the fullest copy of its deposits, and takes its rows.

It may have forgotten who its trustees were. But each copy names them, so any answers that include
enough of one set will do. If no further answer could help, it salvages what it
can from the fullest copy that is left, and learns the rest from the sites.
"""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import NamedTuple, TypeVar

from skerry.mapper import Homes, Reader, Record, Transaction, decode_record, replace
from skerry.models.directory import Republication
from skerry.models.moves import Uncounted
from skerry.models.recovery import Deposit, Trustees
from skerry.models.restores import TakingBack as Search
from skerry.recovery.asking import HOLDERS_AT_ONCE, ITEMS_AT_ONCE
from skerry.recovery.deposits.quorums import Sites, fullest_copy, is_retired, seated, to_show
from skerry.recovery.deposits.seals import Digest, if_sealed, sealed_digest
from skerry.recovery.deposits.trustee import OPEN, READ, TIMEOUT_S, Place, Row
from skerry.recovery.resources import Resource
from skerry.runtime.errors import SkerryError, Unavailable

R = TypeVar("R", bound=Record)

DEPOSITS = Resource(
    "deposits", "It was restored or lost its power, and is taking back what it had given out."
)
RETRY_S = 0.25
OTHERS_AFTER_S = 1.0
# After this, it names the silent sites, and does without those that the operator has given up.
FIRST_TRY_S = 2.0


@dataclass(frozen=True)
class Found:
    """The region's tables as they were at `head.through`."""

    head: Deposit
    tables: dict[bytes, list[bytes]]
    # Nothing later has counted. If that is not known, the copy is only good for salvage.
    is_latest: bool = True

    def records(self, kind: type[R]) -> Iterator[R]:
        rows = self.tables.get(kind.schema.primary.prefix, ())
        return (decode_record(kind, row) for row in rows)


NO_COPY = Found(Deposit(region=""), {}, is_latest=False)


class Source(NamedTuple):
    site: str
    head: Deposit
    is_latest: bool


# A transaction, or None where the leader may pause for other work.
Taking = Callable[[Transaction], None] | None
# Gives the transactions that take a copy's rows. A later leader may do so again, from another copy.
Merge = Callable[[Reader, Found], Iterable[Taking]]
Salvage = Callable[[Found], Awaitable[None]]


def must_count(reader: Reader) -> bool:
    """Some slots came from a lost region, and no copy had what that gave out."""
    return any(row.epoch is not None for row in reader.query(Uncounted))


def _knows_every_site(reader: Reader) -> bool:
    """Its fleet map may have gone back too, and returns with the directory's changes."""
    has_searched = reader.row(Republication, reader.restored_at) is not None
    return has_searched or not Resource("directory's changes").is_pending(reader)


def newer_wins(kind: type[Record], reader: Reader, found: Found) -> Iterator[Taking]:
    """A later row stays, as its request may be repeated and get the answer that the log holds."""

    def take(row: Record, is_copied: bool, tx: Transaction) -> None:
        own = tx.get(kind, *key_of(row))
        if own is None or own.revision <= found.head.through:
            tx.put(row) if is_copied else tx.delete(row)

    key_of = kind.schema.primary.values
    others = {}
    for row in reader.query(kind):
        others[key_of(row)] = row
        yield None
    for row in found.records(kind):
        own = others.pop(key_of(row), None)
        is_same = own is not None and replace(own, revision=row.revision) == row
        yield None if is_same else partial(take, row, True)
    yield from (partial(take, row, False) for row in others.values())


def in_tables(rows: Iterable[Row]) -> dict[bytes, list[bytes]]:
    tables = defaultdict[bytes, list[bytes]](list)
    for key, row in rows:
        tables[key[: key.find(b"\0") + 1]].append(row)
    return tables


def best_source(
    shown: Mapping[str, Deposit], has_heard_all: bool, known: Sites = ()
) -> Source | None:
    """For a region or its heir. None if more sites must answer, or if none has a sealed copy."""
    # One stolen site could show a copy from when it was the only trustee.
    credible = {
        site: held
        for site, held in shown.items()
        if has_heard_all or held.trustees == known or to_show(held.trustees) > 1
    }
    if site := fullest_copy(credible):
        return Source(site, shown[site], is_latest=True)
    if has_heard_all and (left := [site for site, held in shown.items() if held.seal]):
        site = max(sorted(left), key=lambda site: shown[site].through)
        return Source(site, shown[site], is_latest=False)
    return None


def _is_enough_to_salvage(shown: Mapping[str, Deposit]) -> bool:
    """The latest set has answered, so no silent site has more. Rights are still counted everywhere.

    After a power cut of all that answer, one may be missing, or a dead site would freeze the
    directory. A change is then lost only if the region's disks and two trustees' went back.
    """
    fullest = max(shown.values(), key=lambda held: held.through, default=Deposit(region=""))
    trustees = fullest.trustees or fullest.sealed_for
    heard = [shown[site] for site in trustees if site in shown]
    # One stolen site could show a copy from when it was the only trustee.
    if to_show(trustees) < 2 or any((h.trustees or h.sealed_for) != trustees for h in heard):
        return False
    have_lost_power = all(held.sealed_for and not held.was_restored for held in heard)
    return len(heard) >= (to_show(trustees) if have_lost_power else len(seated(trustees)))


async def read_copy(homes: Homes, source: Source) -> Found | None:
    """None unless its rows are exactly those that its region sealed."""
    site, head, is_latest = source
    if (sealed := sealed_digest(homes.rpc.network, head.region, head)) is None:
        return None
    place, rows, digest = (
        Place(head.generation, head.through, b"", head.region),
        list[Row](),
        Digest(),
    )
    while digest.size <= sealed.size and (page := await _read_page(homes, site, place)):
        rows += page
        place, digest = replace(place, after=page[-1][0]), digest.after(page)
    return Found(head, in_tables(rows), is_latest) if digest.has_same_rows(sealed) else None


async def _read_page(homes: Homes, site: str, place: Place) -> list[Row]:
    """On a thin link a page can just miss its time, and beginning again would only repeat that."""
    with suppress(Unavailable):
        return await homes.read(site, READ, place, TIMEOUT_S)
    return await homes.read(site, READ, place, 3 * TIMEOUT_S)


async def run_steps(homes: Homes, takings: Callable[[Reader], Iterable[Taking]]) -> None:
    reader = Reader(homes.replica.view.frozen(), homes.rpc.identity)
    steps = await homes.runtime.long_work.collect(DEPOSITS.name, takings(reader))
    for first in range(0, len(steps), ITEMS_AT_ONCE):
        await asyncio.gather(*map(homes.write_now, steps[first : first + ITEMS_AT_ONCE]))


class TakingBack:
    def __init__(
        self,
        homes: Homes,
        merges: list[Merge],
        salvages: list[Merge],
        settled: list[Resource],
        before_salvage: Salvage,
    ) -> None:
        self._before_salvage = before_salvage
        self._homes, self._merges, self._salvages, self._settled = homes, merges, salvages, settled
        known = homes.local.get(Trustees, homes.group)
        self._known = known.sites if known else ()
        self._shown: dict[str, Deposit] = {}
        self._asked: dict[str, asyncio.Task[None]] = {}
        self._turns = asyncio.Semaphore(HOLDERS_AT_ONCE)
        self._news = asyncio.Event()

    async def run(self) -> None:
        homes, now = self._homes, self._homes.runtime.clock.monotonic
        began_at = now()
        try:
            while DEPOSITS.is_pending(homes.local):
                self._news.clear()
                try:
                    await self._go_on(now() - began_at)
                except SkerryError:
                    self._begin_again()
                with suppress(TimeoutError):
                    async with asyncio.timeout(RETRY_S * DEPOSITS.is_pending(homes.local)):
                        await self._news.wait()
        finally:
            self._begin_again()

    def _begin_again(self) -> None:
        for task in self._asked.values():
            task.cancel()
        self._asked, self._shown = {}, {}

    async def _go_on(self, waited_s: float) -> None:
        homes, topology = self._homes, self._homes.topology
        first = [site for site in seated(self._known) if not is_retired(topology, site)]
        everybody = dict.fromkeys([*first, *(site.name for site in topology.enrolled_sites())])
        for site in first if first and waited_s < OTHERS_AFTER_S else everybody:
            if site not in self._asked:
                self._asked[site] = homes.runtime.keep("ask for a deposit", self._ask, site)
        silent = everybody.keys() - self._shown.keys()
        if waited_s >= FIRST_TRY_S and (word := homes.local.get(Search, homes.local.restored_at)):
            silent -= {*word.given_up}
        has_heard_all = _knows_every_site(homes.local) and (
            not silent or _is_enough_to_salvage(self._shown)
        )
        source = best_source(self._shown, has_heard_all, self._known)
        if source and source.is_latest:
            if not (found := await self._read(source)):
                return
            await self._take(self._merges, found)
            if must_count(homes.local):
                await self._take(self._salvages, NO_COPY)
            await homes.write_now(partial(self._finish, source.head))
        elif has_heard_all:
            found = await self._read(source) if source else NO_COPY
            if not found:
                return
            await self._before_salvage(found)
            await self._take(self._salvages, found)
            await homes.write_now(partial(self._finish, None))
        elif silent and waited_s >= FIRST_TRY_S:
            state = DEPOSITS.state(homes.local)
            if state is None or set(state.awaited) != silent:
                await homes.write_now(partial(DEPOSITS.note, holders=silent))

    async def _ask(self, site: str, after_s: float = 0) -> None:
        homes = self._homes
        await asyncio.sleep(after_s)
        while site not in self._shown:
            try:
                async with self._turns:
                    epoch = homes.local.restored_at
                    head = await homes.write(site, OPEN, epoch, TIMEOUT_S)
                    self._shown[site] = if_sealed(homes.rpc.network, homes.group, head)
            except SkerryError:
                await asyncio.sleep(2 * RETRY_S)
        self._news.set()

    async def _read(self, source: Source) -> Found | None:
        """A site that withholds its rows counts as silent, and one that alters them as empty."""
        homes, site = self._homes, source.site
        del self._shown[site]
        self._news.set()
        try:
            found = await read_copy(homes, source)
        except SkerryError:
            self._asked[site] = homes.runtime.keep("ask for a deposit", self._ask, site, RETRY_S)
            return None
        self._shown[site] = source.head if found else Deposit(region=homes.group)
        return found

    async def _take(self, merges: list[Merge], found: Found) -> None:
        await run_steps(
            self._homes, lambda reader: chain(*(each(reader, found) for each in merges))
        )

    def _finish(self, head: Deposit | None, tx: Transaction) -> None:
        # A region that has ever had trustees confirms nothing until it has others.
        if self._known or any(held.seal for held in self._shown.values()):
            tx.put(Trustees(region=self._homes.group, sites=head.trustees if head else ()))
        for resource in (DEPOSITS, *(self._settled if head and not must_count(tx) else ())):
            resource.note(tx, ())
