"""A leader's choice of holders for its archives, and the revision that enough of them have stored.

Whatever must not be newer than a restored group's records waits until `passed` has reached it. That
takes two whole archives, or as many as the group has in reach (verification/recovery/archives.pml).

A holder gets its pieces whenever it is answered anyway. Only for something that waits are two of
them *called*, which asks their carrier to answer them now.
"""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from skerry.archive.pieces import TRIAL, Label, Piece, Sealer, readers_of
from skerry.archive.stream import Source, Stream
from skerry.mapper import Homes, Reader, Transaction
from skerry.models.archives import ArchiveHold, ArchiveRuns, runs_of
from skerry.runtime.errors import SkerryError, Unavailable
from skerry.store.replica import Replica
from skerry.store.waiting import Alarm, fail

MOST_HOLDERS, ENOUGH = 6, 2
# An archive of an older run than these is sent the whole state again.
KEPT_RUNS = 16
# Calls are at least this far apart, so a busy leader makes no more of them than a quiet one.
CALL_GAP_S = 0.02
# If a called one has not stored it by then, the next is called in its place.
HEDGE_S = 0.05
# If too few have by then, every spare one tries its disk, so that slow ones drop out together.
TRIAL_AFTER_S, TRIAL_GAP_S = 0.2, 10.0
# A holder that leaves a call unanswered for so long is out of reach.
SILENT_S = 2.5
# So is a spare one that has said nothing for this long. It speaks every 2 s.
SPARE_SILENT_S = 4.5
# So long is a holder awaited that is expected, and has yet to offer.
PATIENCE_S = 8.0
# And only so long, while something waits and others could be sent the state instead.
HASTE_S = 0.5
RETRY_S = 0.2


class Gate:
    def __init__(
        self,
        homes: Homes,
        call: Callable[[int], None],
        expects_holders: Callable[[], bool],
        on_passing: Callable[[], None],
    ) -> None:
        """`expects_holders` says whether one is likely to offer that has not yet done so."""
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        self._call, self._expects_holders, self._on_passing = call, expects_holders, on_passing
        self._alarm, self._rekeyed = Alarm(self.review), asyncio.Event()
        self._source: Source | None = None
        # What each holder that could keep an archive has last stored.
        self._offers: dict[int, Label] = {}
        self._heard_at: dict[int, float] = {}
        # Those that do, with the first to be called first.
        self._streams: dict[int, Stream] = {}
        # Each with the time of its call, until it has stored all that was cut for it.
        self._called: dict[int, float] = {}
        # Spare ones that have yet to be sent their trial.
        self._untried = set[int]()
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []
        self._reset()
        homes.topology.watch(self._check_readers)
        homes.watch(ArchiveHold, lambda _: self._rekeyed.set())
        homes.while_leading(self._lead)
        homes.runtime.gauges["archives"] = lambda: len(self.archives)

    def _reset(self) -> None:
        self.passed: float = 0
        self._on_enough, self._needed = 0, ENOUGH
        # The only holder in reach, which need not be called before it is told to act.
        self.sole: int | None = None
        self._wanted, self._wanted_by, self._called_at = 0, math.inf, -math.inf
        self._patient_until = self._led_since = math.inf
        self._tried_at = -math.inf
        self._whole, self._whole_since = 0, self._now()
        self._untried.clear()

    @property
    def archives(self) -> dict[int, Label]:
        return {n: stream.held for n, stream in self._streams.items() if stream.held.is_whole}

    @property
    def is_wanted(self) -> bool:
        return bool(self._wanted)

    def short_for_s(self, holders: int) -> float:
        """How long it has had fewer archives than so many holders could give it, and it needs."""
        is_short = len(self.archives) < min(ENOUGH, holders)
        return max(self._now() - self._whole_since, CALL_GAP_S) if is_short else 0.0

    def hear(self, holder: int, stored: Label | None) -> None:
        """None if it cannot store anything just now."""
        if stored is None:
            return self.drop(holder)
        before, self._offers[holder] = self._offers.get(holder), stored
        self._heard_at[holder] = now = self._now()
        if stream := self._streams.get(holder):
            was_whole = stream.held.is_whole
            stream.hear(stored)
            if stored != before:
                self._called.pop(holder, None)
            if stream.has_more or not stream.held.is_whole:
                self._called.setdefault(holder, now)
            if was_whole != stream.held.is_whole:
                self.review()
            elif self._wanted:
                self._advance()
        elif before is None or (self._source and len(self._streams) < MOST_HOLDERS):
            self.review()

    def drop(self, holder: int) -> None:
        if holder in self._offers:
            self._forget(holder)
            self.review()

    def _forget(self, holder: int) -> None:
        for table in (self._offers, self._heard_at, self._streams, self._called):
            table.pop(holder, None)
        self._untried.discard(holder)

    def is_called(self, holder: int) -> bool:
        return holder in self._called or holder in self._untried

    def cut(self, holder: int) -> tuple[Piece | None, float]:
        """For an answer that it is about to get, with what has passed once it has stored that."""
        if is_tried := holder in self._untried:
            self._untried.remove(holder)
        if (stream := self._streams.get(holder)) is None:
            return TRIAL if is_tried else None, self.passed
        assert self._source is not None
        if self._source.sealer.credential != self._homes.rpc.network.credential:
            self._rekeyed.set()
        if (piece := stream.cut()) is None:
            self._called.pop(holder, None)
        label = piece.label if piece else stream.held
        return piece, label.revision if holder == self.sole and label.is_whole else self.passed

    def want(self, revision: int, within_s: float = 0.0) -> None:
        """Something waits for that applied revision, and is in no hurry for so long."""
        if revision > self.passed:
            self._wanted = max(self._wanted, revision)
            self._wanted_by = min(self._wanted_by, self._now() + within_s)
            self._advance()

    def hasten(self) -> None:
        """Send what is applied to enough archives now, though nothing waits for it."""
        if self._source and self._streams:
            self.want(self._homes.local.revision)

    async def wait(self, revision: int, timeout_s: float) -> None:
        """At the leader, for an applied revision. Raises Unavailable if it has not passed."""
        self.want(revision)
        if revision > self.passed:
            waiter = revision, asyncio.get_running_loop().create_future()
            self._waiters.append(waiter)
            try:
                await asyncio.wait_for(waiter[1], timeout_s)
            except TimeoutError:
                raise self._not_archived() from None
            finally:
                self._waiters.remove(waiter)

    def _not_archived(self) -> Unavailable:
        return Unavailable(f"{self._homes.group} has yet to archive its latest changes. Try again.")

    async def _lead(self) -> None:
        homes, replica = self._homes, self._homes.replica
        assert isinstance(replica, Replica)
        replica.compaction.archived = self._least_index
        try:
            # A second history must not replace an archive that has the first.
            while homes.local.row(ArchiveHold, homes.site):
                self._rekeyed.clear()
                await self._rekeyed.wait()
            self._led_since = self._whole_since = self._now()
            while True:
                self._rekeyed.clear()
                sealer = Sealer(homes.rpc)
                try:
                    runs = await homes.write_now(partial(_note_run, homes.site, sealer.run))
                except SkerryError:
                    await asyncio.sleep(RETRY_S)
                    continue
                self._source = Source(replica, sealer, runs)
                self._streams.clear()
                self._called.clear()
                self.review()
                self._check_readers()
                await self._rekeyed.wait()
        finally:
            self._source = None
            for table in (self._offers, self._heard_at, self._streams, self._called):
                table.clear()
            self._alarm.set(math.inf, 0.0)
            self._reset()
            for _, waiter in self._waiters:
                fail(waiter, self._not_archived())

    def _check_readers(self, _: object = None) -> None:
        if self._source and self._source.sealer.reader_keys != readers_of(self._homes.rpc):
            self._rekeyed.set()

    def _least_index(self) -> float:
        held = (stream.held.index for stream in self._streams.values())
        return min(filter(None, held), default=math.inf)

    def review(self) -> None:
        """After any change in who holds what or is expected, and while something waits for long."""
        if (source := self._source) is None:
            return
        now = self._now()
        for holder in [holder for holder, at in self._called.items() if now - at >= SILENT_S]:
            self._forget(holder)
        has_room = len(self._streams) < MOST_HOLDERS
        expects = has_room and self._expects_holders()
        # The one that was heard last is the likeliest to be alive.
        for holder in (
            sorted(self._offers, key=self._heard_at.__getitem__)[::-1] if has_room else ()
        ):
            if holder in self._streams or len(self._streams) == MOST_HOLDERS:
                continue
            if now - self._heard_at[holder] >= SPARE_SILENT_S:
                self._forget(holder)
            elif not expects or self._takes_any(now) or source.passes_through(self._offers[holder]):
                self._streams[holder] = stream = Stream(source)
                stream.hear(self._offers[holder])
                held = stream.held
                if (
                    held.written < self._homes.replica.last_written
                    or held.readers != source.sealer.readers
                ):
                    self._call_now(holder, now)
        if len(archives := self.archives) != self._whole:
            self._whole, self._whole_since = len(archives), now
        self._needed = self._count_needed(len(archives), expects, now)
        self.sole = next(iter(archives)) if self._needed == 1 else None
        # What too few archives have does not stay passed when more come into reach.
        self.passed = self._on_enough
        self._advance()
        self._on_passing()

    def _takes_any(self, now: float) -> bool:
        """A new leader first gives those that have an archive the time to return."""
        is_short = self._wanted and len(self._streams) < ENOUGH <= len(self._offers)
        return now - self._led_since >= (HASTE_S if is_short else PATIENCE_S)

    def _count_needed(self, whole: int, expects: bool, now: float) -> int:
        """A holder in reach is awaited however long its sweep takes, unless it stops."""
        if whole >= ENOUGH or not expects:
            self._patient_until = math.inf
        else:
            self._patient_until = min(self._patient_until, now + PATIENCE_S)
        is_awaited = len(self._offers) > whole or (expects and now < self._patient_until)
        return ENOUGH if is_awaited else min(whole, ENOUGH)

    def _advance(self) -> None:
        """Pass what enough archives have, and call holders for the rest."""
        levels = [each.held.revision for each in self._streams.values() if each.held.is_whole]
        if len(levels) >= ENOUGH:
            self._on_enough = max(self._on_enough, sorted(levels)[-ENOUGH])
            self._pass(self._on_enough)
        elif self._needed < ENOUGH:
            self._pass(levels[0] if levels else math.inf)
        now = self._now()
        if self._wanted <= self.passed:
            self._wanted, self._wanted_by = 0, math.inf
            return self._alarm.set(math.inf, now)
        due = max(self._wanted_by, self._called_at + CALL_GAP_S)
        if now >= due:
            self._call_enough(now)
            due = now + HEDGE_S
        if due < self._alarm.due:
            self._alarm.set(due, now)

    def _call_enough(self, now: float) -> None:
        streams, called = self._streams, self._called
        late = [holder for holder, at in called.items() if now - at >= HEDGE_S]
        for holder in late:
            streams[holder] = streams.pop(holder)
        prompt = [n for n, stream in streams.items() if stream.held.is_whole and n not in late]
        for holder in prompt[:ENOUGH]:
            if holder not in called and streams[holder].held.revision < self._wanted:
                self._called_at = now
                self._call_now(holder, now)
        is_stuck = len(prompt) < ENOUGH and late and now - min(called.values()) >= TRIAL_AFTER_S
        if is_stuck and now >= self._tried_at + TRIAL_GAP_S:
            self._tried_at = now
            for holder in sorted(self._offers.keys() - streams.keys()):
                self._untried.add(holder)
                self._call(holder)

    def _call_now(self, holder: int, now: float) -> None:
        self._called[holder] = now
        self._call(holder)

    def _pass(self, revision: float) -> None:
        if revision > self.passed:
            self.passed = revision
            for awaited, waiter in self._waiters:
                if awaited <= revision and not waiter.done():
                    waiter.set_result(None)
            self._on_passing()


def is_of_own_history(reader: Reader, site: str, label: Label) -> bool:
    """False if that archive may have a transaction that the site lost in its last power cut."""
    if hold := reader.get(ArchiveHold, site):
        return label.epoch == hold.rank[0] and label.written <= hold.rank[1]
    return label.epoch == max(reader.restored_at, runs_of(reader, site).went_on_at)


def _note_run(site: str, run: int, tx: Transaction) -> ArchiveRuns:
    before = runs_of(tx, site)
    return tx.put(before, runs=(*before.runs, run)[-KEPT_RUNS:])
