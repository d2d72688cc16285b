"""A region's end of the feed. Once a second it dates its own log, and answers all who follow it.

The regions stand in a square grid. Each asks those in its row for their columns' logs, and those in
its column for their rows' logs, so nearly every log comes two ways. Each site asks its region.

A question is held until there is a change for it, or until the beat. Rows are answered first in
each second, then columns, and then sites, so a stamp crosses the fleet in half a second. Wall
clocks line those steps up, which only saves time (journal/design/directory-beat.md).
"""

import asyncio
import math
from collections import defaultdict
from contextlib import suppress
from enum import IntEnum
from hashlib import blake2b

import msgspec
import zstandard

from skerry.directory import log, sweeping
from skerry.directory.lease import Lease
from skerry.directory.log import Cursor, LogBatch
from skerry.directory.stamps import Stamp, Stamps
from skerry.mapper import Homes, RecordChange
from skerry.models.directory import LogPosition
from skerry.net.rpc import Method, any_node
from skerry.net.topology import Group, Identity
from skerry.runtime.errors import Elsewhere, Invalid, SkerryError

BEAT_S = 1.0
STEP_S = 0.2
"""Longer than an answer needs over the worst link."""
ONE_ROW = 8
"""So few regions all ask each other."""
SHEET_S = BEAT_S + STEP_S
"""A site is told one age for all logs whose stamps are as recent as this."""
QUESTIONS_KEPT, UNKNOWN_REGIONS = 256, 64
_NO_NEWS = b""
PACKED_FROM_ENTRIES = 8

_decode_batches = msgspec.msgpack.Decoder(list[LogBatch]).decode


class Step(IntEnum):
    ROW = 0
    COLUMN = 1
    LAST = 2


class Question(msgspec.Struct, frozen=True, array_like=True):
    step: Step
    beat: int
    """That of the last answer. If there has been another since, this question is not held."""
    base: bytes
    """The digest of an earlier question's cursors, if only those that have moved follow."""
    cursors: list[Cursor]
    pause_ms: int = 0
    """Changes wait so long, or for the beat. So a burst of them costs a reader few transactions."""


class Dating(msgspec.Struct, frozen=True, array_like=True):
    stamps: dict[int, Stamp]
    unheard: list[int]
    rest_ago_s: float | None = None
    """So long ago, every other log that was asked for ended no later than its cursor is settled."""


class Answer(msgspec.Struct, frozen=True, array_like=True):
    beat: int
    held_s: float
    batches: list[LogBatch]
    dating: Dating | None
    """Only once for each beat."""
    packed: bytes = b""
    """In place of many batches: a region encodes and compresses them once for all who ask."""

    def unpacked(self) -> list[LogBatch]:
        return _decode_batches(zstandard.decompress(self.packed)) if self.packed else self.batches


# None if the base is not known.
BEAT = Method[Question, Answer | None](
    "directory.beat", Question, Answer | None, has_older_way=True, is_steady=True
)

Cursors = dict[int, Cursor]


def digest_of(cursors: Cursors) -> bytes:
    return blake2b(msgspec.msgpack.encode(cursors), digest_size=16).digest()


def grid(regions: list[Group], own: str) -> list[tuple[Step, str, list[Group]]]:
    """Whom that region asks, and for which logs. Regions need not agree on who stands where."""
    regions = sorted(regions, key=lambda region: region.number)
    width = len(regions) if len(regions) <= ONE_ROW else math.ceil(math.sqrt(len(regions)))
    rows = [regions[first : first + width] for first in range(0, len(regions), width)]
    line, place = divmod([region.name for region in regions].index(own), width)
    beside = [(each.name, regions[n::width]) for n, each in enumerate(rows[line]) if n != place]
    across = [(row[place % len(row)].name, row) for n, row in enumerate(rows) if n != line]
    return [(Step.ROW, *way) for way in beside] + [(Step.COLUMN, *way) for way in across]


class FeedSource:
    """Only its leader says that nothing is new, as it knows that it is not cut off.

    Any replica passes on what it has, since the news may be who the leader is.
    """

    def __init__(self, homes: Homes, lease: Lease, stamps: Stamps) -> None:
        self._homes, self._lease, self._stamps = homes, lease, stamps
        self._origin, self._now = (
            homes.topology.group(homes.group).number,
            homes.runtime.clock.monotonic,
        )
        self._held: dict[int, LogPosition] = {}
        self._beats = dict.fromkeys(Step, 0)
        self._waiting = defaultdict[tuple[Step, bytes], list[asyncio.Future[None]]](list)
        # By digest. Its sites nearly always ask the same, as do a row and a column.
        self._asked: dict[bytes, Cursors] = {}
        self._batches: dict[bytes, list[LogBatch]] = {}
        self._datings: dict[tuple[bytes, bool], tuple[float, Dating]] = {}
        self._packed: tuple[list[LogBatch], bytes] = [], b""
        self._note(None)
        homes.rpc.serve(BEAT, self.answer, any_node)
        homes.watch(LogPosition, self._note)
        homes.while_leading(self._keep_time)

    def held_until_next_beat(self, cursors: list[Cursor]) -> Question:
        return Question(Step.LAST, self._beats[Step.LAST], b"", cursors)

    async def answer(self, peer: Identity, question: Question) -> Answer | None:
        came_at, step = self._now(), question.step
        if (digest := self._take(question)) is None:
            return None
        cursors = self._asked[digest]
        if self._origin in cursors:
            self._lease.note_poll(peer.name)
        if question.pause_ms and question.beat == self._beats[step] and self._homes.is_leader:
            await asyncio.wait([self._wait(step, _NO_NEWS)], timeout=question.pause_ms / 1000)
        batches = await self._read(digest, cursors)
        if not batches and question.beat == self._beats[step]:
            await self._wait(step, digest)
            batches = await self._read(digest, cursors)
        packed = self._pack(batches)
        batches = [] if packed else batches
        if question.beat == self._beats[step]:
            return Answer(question.beat, 0.0, batches, None, packed)
        dated_at, dating = self._dating(peer, digest, cursors)
        return Answer(self._beats[step], dated_at - came_at, batches, dating, packed)

    def _pack(self, batches: list[LogBatch]) -> bytes:
        if sum(len(batch.entries) + len(batch.early) for batch in batches) < PACKED_FROM_ENTRIES:
            return b""
        if self._packed[0] is not batches:
            self._packed = batches, zstandard.compress(msgspec.msgpack.encode(batches), 1)
        return self._packed[1]

    def _take(self, question: Question) -> bytes | None:
        """Remembers its cursors, and returns their digest."""
        if (base := self._asked.get(question.base) if question.base else {}) is None:
            return None
        if question.base and not question.cursors:
            return question.base
        cursors = base | {cursor.origin: cursor for cursor in question.cursors}
        if len(cursors) > len(self._homes.topology.regions()) + UNKNOWN_REGIONS:
            raise Invalid("The question names more logs than the fleet has.")
        if len(self._asked) >= QUESTIONS_KEPT:
            del self._asked[next(iter(self._asked))]
        self._asked[digest := digest_of(cursors)] = cursors
        return digest

    async def _read(self, digest: bytes, cursors: Cursors) -> list[LogBatch]:
        homes, read = self._homes, self._batches
        if (batches := read.get(digest)) is None:
            behind = [c for origin, c in cursors.items() if c.has_news(self._held.get(origin))]
            if behind and log.is_restoring(homes.local):  # Its log is not whole until logged again.
                behind = [cursor for cursor in behind if cursor.origin != self._origin]
            batches = sweeping.read_log(homes.topology, homes.local, behind) if behind else []
            read[digest] = batches = await sweeping.lengthened(homes, batches)
        if not homes.is_leader:
            read.clear()  # No beat does that here.
            if not batches:
                raise Elsewhere(f"{homes.rpc.name} does not lead its region.", hint=homes.leader)
        return batches

    def _dating(self, peer: Identity, digest: bytes, cursors: Cursors) -> tuple[float, Dating]:
        """With its time. It has only stamps that this copy has reached, so silence shows a lack."""
        is_site, now = peer.role == "site", self._now()
        if (known := self._datings.get((digest, is_site))) and now - known[0] < STEP_S:
            return known
        stamps, unheard, rest = dict[int, Stamp](), list[int](), list[float]()
        for origin, cursor in cursors.items():
            held = self._held.get(origin)
            at, end = self._stamps.latest(origin, held.reach if held else 0)
            is_shown = is_site and end <= cursor.settled and cursor.unconfirmed_after is None
            if is_shown and now - at <= SHEET_S:
                rest.append(now - at)
            elif at > -math.inf:
                stamps[origin] = now - at, end
            else:
                unheard.append(origin)
        dated = now, Dating(stamps, unheard, max(rest, default=None))
        if self._homes.is_leader:
            self._datings[digest, is_site] = dated
        return dated

    def _note(self, changes: list[RecordChange[LogPosition]] | None) -> None:
        moved = (
            [c.after for c in changes] if changes else self._homes.local.query(LogPosition).all()
        )
        positions = {position.origin: position for position in moved if position}
        self._held = self._held | positions if changes else positions
        self._batches = {}
        for step, digest in list(self._waiting):
            cursors = self._asked.get(digest, {})
            if any(cursors[o].has_news(p) for o, p in positions.items() if o in cursors):
                self._wake(step, digest)

    def _wait(self, step: Step, digest: bytes) -> asyncio.Future[None]:
        """Until that step of the next beat, or until there is news for that question."""
        self._waiting[step, digest].append(news := asyncio.get_running_loop().create_future())
        return news

    def _wake(self, step: Step, digest: bytes) -> None:
        for news in self._waiting.pop((step, digest)):
            if not news.done():
                news.set_result(None)

    def _beat(self, *steps: Step) -> None:
        self._batches, self._datings = {}, {}
        for step in steps:
            self._beats[step] += 1
        for step, digest in list(self._waiting):
            if step in steps:
                self._wake(step, digest)

    async def _keep_time(self) -> None:
        homes, runtime, stamping = self._homes, self._homes.runtime, None
        # An asker may come from another leader, and a first question names beat 0.
        self._beats = dict.fromkeys(Step, runtime.random.getrandbits(24) + 1)
        try:
            while True:
                if stamping is None or stamping.done():
                    stamping = runtime.spawn(self._stamp(), "date this region's log")
                await asyncio.wait([stamping], timeout=STEP_S)
                if (count := len(homes.topology.regions())) > 1:
                    self._beat(Step.ROW)
                    await asyncio.sleep(STEP_S)
                if count > ONE_ROW:
                    self._beat(Step.COLUMN)
                    await asyncio.sleep(STEP_S)
                self._beat(*list(Step)[(count > 1) + (count > ONE_ROW) :])
                await asyncio.sleep(BEAT_S - runtime.clock.wall() % BEAT_S)
        finally:
            self._beat(*Step)
            if stamping:
                stamping.cancel()

    async def _stamp(self) -> None:
        with suppress(SkerryError):
            asked_at, reader = self._now(), await self._homes.sync(BEAT_S)
            if not log.is_restoring(reader):
                end = log.position(reader, self._origin).sequence
                await self._lease.await_held()
                self._stamps.note([(self._origin, (asked_at, end))])
