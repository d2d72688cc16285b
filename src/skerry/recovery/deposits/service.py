"""A region's side: it appoints its trustees, and holds back whatever they have yet to store."""

import asyncio
import heapq
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import compress, count
from typing import TypeVar

from skerry.mapper import Homes, Procedure, Record, RecordChange, Transaction
from skerry.mapper.ages import some_of
from skerry.models.moves import Closure, Uncounted
from skerry.models.recovery import Recovery, Trustees
from skerry.net.rpc import Allow, any_node
from skerry.net.topology import Topology
from skerry.recovery.deposits.estate import Estate, as_they_are
from skerry.recovery.deposits.quorums import (
    MOST_TO_STORE,
    MOST_TRUSTEES,
    VACANT,
    Sites,
    candidates,
    is_retired,
    seated,
    to_store,
)
from skerry.recovery.deposits.sender import Sender, clear_copy
from skerry.recovery.deposits.taking_back import (
    DEPOSITS,
    Merge,
    Salvage,
    Taking,
    TakingBack,
    must_count,
    newer_wins,
)
from skerry.recovery.deposits.trustee import LOOK, TIMEOUT_S
from skerry.recovery.resources import Resource
from skerry.runtime import errands
from skerry.runtime.errors import OutcomeUnknown, Overloaded, SkerryError, Unavailable

A = TypeVar("A")
R = TypeVar("R")
Then = Callable[[SkerryError | None], None]

# A silent trustee is replaced, and one that doubts its copy has it renewed, within about this long.
REVIEW_EVERY_S = 20.0
REVIEW_VACANCY_EVERY_S = 5.0
RETRY_S = 0.5
LOOK_EVERY_S = 0.1
MOST_CANDIDATES = 3 * MOST_TRUSTEES
FAILURES_OF_THE_SILENT = 3
EXPLAIN_TIMEOUT_S = 1.0

# It writes nothing, but only the leader knows the answer.
_OBSTACLE = Procedure[None, str]("deposits.obstacle", None, str)


async def explain(homes: Homes, home: str, failure: SkerryError) -> str:
    """Why a write to that home failed. A region that holds back its result only seems silent."""
    if isinstance(failure, OutcomeUnknown) and homes.topology.group(home).kind == "region":
        with suppress(SkerryError):
            return await homes.write(home, _OBSTACLE, None, EXPLAIN_TIMEOUT_S) or str(failure)
    return str(failure)


def likely_trustees(topology: Topology, region: str) -> list[str]:
    """Its trustees are the first of these that answered when it last chose."""
    return candidates(topology, region)[:MOST_CANDIDATES]


class Deposits:
    def __init__(self, homes: Homes) -> None:
        self._homes = homes
        self._now = homes.runtime.clock.monotonic
        self._kinds: list[type[Record]] = []
        self._merges: list[Merge] = []
        self._doubts: list[Merge] = []
        self._settled: list[Resource] = []
        self._salvage_directory: Salvage
        self._senders: dict[str, Sender] = {}
        self._sites: Sites = ()
        self._needs_all_that_answer = False
        self._changed_at = self._stored = 0
        self._waiting: list[tuple[int, int, float, Then]] = []
        self._tickets = count()
        self._news = asyncio.Event()
        homes.serve_write(_OBSTACLE, lambda *_: self._obstacle(failures=1), any_node)
        homes.rpc.calls_steadily = lambda site: site in self._senders
        homes.topology.watch(lambda _: self._news.set())
        homes.watch(Recovery, lambda _: self._wake_senders())
        homes.while_leading(self._lead)
        self.estate = Estate(doubts=[Uncounted])
        self._deposit((Closure, Uncounted))

    def add(
        self,
        *kinds: type[Record],
        merge: Merge | None = None,
        settles: Resource | None = None,
        salvage: Merge | None = None,
        inherit: Merge | None = None,
    ) -> None:
        """Deposit these tables. `settles` is how they are recovered if the copies are lost.

        `salvage` is then given the best copy that is left, which may be outdated or empty. It
        may also be that of a lost region.

        Their rows move with the hash slot of their key's first field, and `inherit` takes those of
        another region. But a row whose key is its region stays, and says that others are missing.
        """
        staying = [kind for kind in kinds if kind.schema.primary.fields[0] == "region"]
        moving, estate = [kind for kind in kinds if kind not in staying], self.estate
        estate.doubts += staying
        estate.kinds += moving
        estate.merges += [inherit] if inherit else [partial(as_they_are, kind) for kind in moving]
        estate.resources += [settles] if settles else []
        self._settled += [settles] if settles else []
        estate.salvages += [salvage] if salvage else []
        self._doubts += [partial(_doubt, kind, self._homes.group) for kind in staying]
        self._deposit(kinds, merge)

    def add_directory(self, *kinds: type[Record], merge: Merge, salvage: Salvage) -> None:
        """Its rows never move. They are salvaged first, as the directory judges the others."""
        self._salvage_directory = salvage
        self._deposit(kinds, merge)

    def _deposit(self, kinds: tuple[type[Record], ...], merge: Merge | None = None) -> None:
        self._kinds += kinds
        self._merges += [merge] if merge else [partial(newer_wins, kind) for kind in kinds]
        self._note_changes(None)
        for kind in kinds:
            self._homes.watch(kind, self._note_changes)

    def serve_write(
        self, procedure: Procedure[A, R], transaction: Callable[[Transaction, A], R], allow: Allow
    ) -> None:
        """Its result leaves only once the trustees have all that it wrote or read."""

        def run(tx: Transaction, argument: A) -> R:
            result = transaction(tx, argument)
            DEPOSITS.require(tx)
            if obstacle := self._obstacle(FAILURES_OF_THE_SILENT):
                raise Unavailable(obstacle)
            return result

        self._homes.serve_write(procedure, run, allow)
        self._homes.hold_results(procedure, self.when_stored)

    def when_stored(self, then: Then, revision: int | None = None) -> None:
        """At the leader: call `then` once that revision is deposited, or with a failure."""
        revision = self._changed_at if revision is None else min(revision, self._changed_at)
        heapq.heappush(self._waiting, (revision, next(self._tickets), self._now(), then))
        self._release()

    async def until_stored(self, revision: int, by_all_within_s: float = 0.0) -> None:
        """However long that takes. For that much longer, it awaits every trustee that answers."""
        while True:
            stored = asyncio.Future[SkerryError | None]()
            self.when_stored(stored.set_result, revision)
            if not await asyncio.shield(stored):
                break
            await asyncio.sleep(RETRY_S)
        revision, ends_at = min(revision, self._changed_at), self._now() + by_all_within_s
        while by_all_within_s and (
            late := [s for s in self._live_senders().values() if s.may_yet_store(revision)]
        ):
            for sender in late:
                sender.is_late |= self._now() >= ends_at
            await asyncio.sleep(LOOK_EVERY_S / 10)

    def _obstacle(self, failures: int) -> str:
        """Names the trustees that have failed so often in a row, if the others are too few."""
        senders = self._live_senders()
        silent = [site for site in senders if senders[site].failures >= failures]
        if silent and len(senders) - len(silent) < to_store(self._sites):
            return f"{self._homes.group} cannot store its decisions at {some_of(silent)}."
        return ""

    def _note_changes(self, changes: list[RecordChange[Record]] | None) -> None:
        revision = changes[-1].revision if changes else self._homes.local.revision
        self._changed_at = max(self._changed_at, revision) if changes else revision
        self._wake_senders()

    def _wake_senders(self) -> None:
        for sender in self._senders.values():
            sender.wake()

    def _live_senders(self) -> dict[str, Sender]:
        """No restore asks a retired site."""
        topology = self._homes.topology
        return {s: each for s, each in self._senders.items() if not is_retired(topology, s)}

    def _hear_of_senders(self) -> None:
        senders, enough = self._live_senders().values(), to_store(self._sites)
        furthest = heapq.nlargest(enough, (each.stored for each in senders))
        self._stored = max(self._stored, min(furthest, default=0))
        self._release()
        needs_all = sum(not each.failures for each in senders) == enough == MOST_TO_STORE
        if needs_all and not self._needs_all_that_answer:
            self._news.set()
        self._needs_all_that_answer = needs_all
        # One stolen site must not be able to do this again and again.
        seen = heapq.nlargest(min(2, enough), (each.lost_revision for each in senders))
        if lost := min(seen, default=0):
            self._senders = {}
            self._homes.replica.admit_loss(f"its trustees have seen revision {lost}", lost)
        elif any(each.has_left for each in senders):
            self._news.set()

    def _release(self) -> None:
        homes, waiting = self._homes, self._waiting
        is_free = not self._must_deposit()
        while waiting:
            revision, _, since, then = waiting[0]
            is_stored = is_free or revision <= self._stored
            if homes.is_leader and not is_stored and self._now() < since + errands.TIMEOUT_S:
                return
            heapq.heappop(waiting)
            then(None if is_stored else OutcomeUnknown("Its trustees have yet to store it."))

    def _must_deposit(self) -> bool:
        """A region with no trustees waits for them, unless the fleet has no site yet."""
        homes, local = self._homes, self._homes.local
        has_had_any = local.row(Trustees, homes.group) or DEPOSITS.is_pending(local)
        return bool(has_had_any or homes.topology.large_sites())

    def _may_count(self) -> bool:
        """Not while a copy would lack what the sites have yet to tell, unless it says so itself."""
        local = self._homes.local
        return not any(each.is_pending(local) for each in self._settled) or must_count(local)

    async def _lead(self) -> None:
        homes = self._homes
        try:
            salvages = self._doubts + self.estate.salvages
            await TakingBack(
                homes, self._merges, salvages, self._settled, self._salvage_directory
            ).run()
            while True:
                with suppress(SkerryError):
                    if (trustees := homes.local.get(Trustees, homes.group)) and trustees.sites:
                        await self._keep(trustees.sites)
                        continue
                    if sites := await self._choose(()):
                        await self._record(Trustees(region=homes.group, sites=sites))
                        continue
                await asyncio.sleep(RETRY_S)
        finally:
            self._release()
            self._stored = 0

    async def _keep(self, sites: Sites) -> None:
        """Until others have taken their place."""
        homes = self._homes
        every_s = REVIEW_VACANCY_EVERY_S if VACANT in sites else REVIEW_EVERY_S
        try:
            with self._sending(seated(sites), sites, self._may_count) as senders:
                self._sites, self._senders = sites, senders
                while (wanted := await self._choose(sites)) == sites or not await self._fill(
                    wanted
                ):
                    await self._await_news(every_s)
                for sender in senders.values():
                    sender.end()
                while not self._have_enough_left():
                    await self._await_news(RETRY_S)
        finally:
            self._senders = {}
        await self._record(Trustees(region=homes.group, sites=wanted))
        for site in seated(sites):
            if site not in wanted:
                homes.runtime.keep("clear a deposit", self._dismiss, site)

    @contextmanager
    def _sending(
        self, sites: Iterable[str], trustees: Sites, may_count: Callable[[], bool]
    ) -> Iterator[dict[str, Sender]]:
        homes, on_news = self._homes, self._hear_of_senders
        senders = {s: Sender(homes, self._kinds, s, trustees, on_news, may_count) for s in sites}
        tasks = [homes.runtime.keep("keep a deposit", each.run) for each in senders.values()]
        try:
            yield senders
        finally:
            for task in tasks:
                task.cancel()

    async def _fill(self, wanted: Sites) -> bool:
        """The present set serves until enough of the next have a copy. False if they cannot."""
        new, revision = [s for s in seated(wanted) if s not in self._senders], self._changed_at
        with self._sending(new, wanted, lambda: False) as joining:
            senders = [(self._senders | joining)[site] for site in seated(wanted)]
            while sum(s.failures < FAILURES_OF_THE_SILENT for s in senders) >= to_store(wanted):
                if _have_stored(senders, revision) >= to_store(wanted):
                    return True
                await asyncio.sleep(LOOK_EVERY_S)
        return False

    def _have_enough_left(self) -> bool:
        """Then the rest are too few for a restore to believe them."""
        senders = self._live_senders().values()
        return sum(each.has_left for each in senders) >= min(to_store(self._sites), len(senders))

    async def _dismiss(self, site: str) -> None:
        """Its copy may be the last with some change, until the next set has stored them all."""
        revision = self._changed_at
        while _have_stored(self._live_senders().values(), revision) < to_store(self._sites):
            if not self._homes.is_leader:
                return
            await asyncio.sleep(LOOK_EVERY_S)
        with suppress(SkerryError):
            if site not in self._sites:
                await clear_copy(self._homes, site)

    async def _record(self, trustees: Trustees) -> None:
        await self._homes.write_now(lambda tx: tx.put(trustees))

    async def _await_news(self, timeout_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await self._news.wait()
        self._news.clear()

    async def _choose(self, present: Sites) -> Sites:
        """The best sites that answer, and silent ones only to make up the number."""
        topology = self._homes.topology
        staying = [site for site in seated(present) if not is_retired(topology, site)]
        best = likely_trustees(topology, self._homes.group)
        heard = await self._answering({*best[:MOST_TRUSTEES], *staying})
        if not heard.issuperset(best[:MOST_TRUSTEES]):
            heard |= await self._answering({*best[MOST_TRUSTEES:]} - {*staying})
        order = sorted(
            dict.fromkeys([*best, *staying]),
            key=lambda site: (site not in heard, site not in heard and site not in staying),
        )
        wanted = tuple(sorted(order[:MOST_TRUSTEES]))
        if len(wanted) > len(heard) == MOST_TO_STORE:
            wanted = (VACANT, *sorted(heard))
        can_end = len(heard.intersection(staying)) >= min(to_store(present), len(staying))
        return wanted if can_end and len(heard) >= to_store(wanted) else present

    async def _answering(self, sites: set[str]) -> set[str]:
        """Replacing a trustee costs a whole copy, so one that is only busy or slow stays."""

        async def answers(site: str) -> bool:
            for _ in range(2 if site in self._senders else 1):
                try:
                    found = await self._homes.read(site, LOOK, None, TIMEOUT_S)
                except Overloaded:
                    return True
                except SkerryError:
                    continue
                if sender := self._senders.get(site):
                    sender.compare(found)
                return True
            return False

        return {*compress(sorted(sites), await asyncio.gather(*map(answers, sorted(sites))))}


def _have_stored(senders: Iterable[Sender], revision: int) -> int:
    return sum(each.stored >= revision for each in senders)


def _doubt(kind: Callable[..., Record], region: str, *_: object) -> Iterator[Taking]:
    def put(tx: Transaction) -> None:
        tx.put(kind(region=region))

    yield put
