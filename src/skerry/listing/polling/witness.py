"""A region node's memory of the polls that any index node has answered.

Before it answers a poll, an index node tells most witnesses what the answer may lack, and learns
from them what earlier answers lacked. Two majorities share a witness, so the next poll makes up for
this one, whatever has become of the node that answered it.

A poll is known by its *stamp*, which is its endpoint's wall clock, as the client takes its next
time from that. So no two clocks have to agree. One that is far off is refused all the same, as
every later poll would have to list too much.

It also knows how far any index has got with each site, and when. See `reach.py`.

Nothing is on disk. A witness speaks only for the time that it has listened, or has had from others.
"""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from skerry.listing.polling.arrivals import FROM_THE_START, Arrivals
from skerry.listing.rounds import BOUND_S, DOUBTED_S, ROUND_S
from skerry.listing.streams.publisher import index_nodes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Method, Rpc, regions
from skerry.net.topology import Group, Identity, Topology
from skerry.runtime.errors import SkerryError, Unavailable

# More would cost every poll more calls, and these already outlast the loss of any one.
WITNESS_REGIONS = 3
# A later reply does not count, so a witness knows how old a statement can be.
WAIT_S = 2 * ROUND_S
# How far a stamp may be from a witness's clock. It is also behind by its request's way there.
MAX_AHEAD_S = 2.0
MAX_BEHIND_S = 12.0
# Once a clock has gone back, polls list too much until it is where it was, but for no longer.
MAX_SET_BACK_S = 86_400.0

# By site, the last revision that a poll was sure to be given.
Revisions = dict[int, int]
# Stamps, each with a revision or with a time in milliseconds.
Marks = list[tuple[float, int]]


class Bench(NamedTuple):
    """The witnesses, by one version of the fleet map."""

    names: list[str]

    @classmethod
    def of(cls, topology: Topology) -> "Bench":
        """The regions that found a fleet are the same for ever. Only their voters count."""
        founders = (region.members for region in topology.regions() if region.founding)
        return cls.among(
            [[m.name for m in each if m.token_keys and not m.awaits_promotion] for each in founders]
        )

    @classmethod
    def among(cls, founders: list[list[str]]) -> "Bench":
        """An even number would allow a tie."""
        names = [name for members in founders[:WITNESS_REGIONS] for name in members]
        return cls(names if len(names) % 2 else names[:-1])

    @property
    def majority(self) -> int:
        return len(self.names) // 2 + 1

    @property
    def digest(self) -> int:
        return zlib.crc32(" ".join(self.names).encode())


class Statement(msgspec.Struct, array_like=True):
    """Of the polls that one index node is about to answer."""

    bench: int
    stamps: list[float]
    # They have every change that was `DOUBTED_S` old this long ago, except at these sites.
    held_s: float
    left_out: Revisions
    # The times that they ask for, in seconds.
    times: list[int]


class Finding(msgspec.Struct, array_like=True):
    """What a poll for one time has to make up for."""

    # Changes that are up to this old, and those of these sites. None if that is not known.
    span_s: float
    left_out: Revisions | None


class Testimony(msgspec.Struct, array_like=True):
    wall: float
    findings: dict[int, Finding]


class Reach(msgspec.Struct, array_like=True):
    """How far an index has got with each site, and where another may have got further."""

    revisions: Revisions
    doubted: list[int]


class Memory(msgspec.Struct, array_like=True):
    now: float
    began_at: float
    whole_until: Marks
    left_out: dict[int, Marks]
    reached: Revisions
    # The sites of which it may have forgotten a later revision.
    unsure: list[int]


WITNESS: Method[Statement, Testimony] = Method("listing.witness", Statement, Testimony)
RECALL: Method[int, Memory] = Method("listing.recall_polls", int, Memory)
REACHED: Method[Reach, None] = Method("listing.reached", Reach, None)
# For each of those revisions that it knows of, how long ago at least some index had got that far.
REACHED_AGO = Method[Revisions, dict[int, float]](
    "listing.reached_ago", Revisions, dict[int, float]
)


def is_near(stamp: float, wall: float) -> bool:
    return -MAX_BEHIND_S <= stamp - wall <= MAX_AHEAD_S


def lowest(several: Iterable[Revisions]) -> Revisions:
    return dict(sorted((pair for each in several for pair in each.items()), reverse=True))


def highest(several: Iterable[Revisions]) -> Revisions:
    return dict(sorted(pair for each in several for pair in each.items()))


class Witness:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._clock = rpc, rpc.runtime.clock
        self._bench = Bench.of(rpc.topology)
        self._reached: Revisions = {}
        self._reached_at: defaultdict[int, Arrivals] = defaultdict(Arrivals)
        # The index nodes that have told this process, and the sites that one of them did not doubt.
        self._told_by: set[str] = set()
        self._undoubted: set[int] = set()
        self._forget()
        rpc.topology.watch(self._note_map_change)
        rpc.serve(WITNESS, self._serve_witness, index_nodes(rpc.topology))
        rpc.serve(RECALL, self._serve_recall, regions)
        rpc.serve(REACHED, self._serve_reached, index_nodes(rpc.topology))
        rpc.serve(REACHED_AGO, self._serve_reached_ago, index_nodes(rpc.topology))
        if rpc.name in self._bench.names:
            rpc.runtime.spawn(self._catch_up(), "learn what polls left out")

    def _forget(self) -> None:
        self._began_at = self._clock.monotonic()
        # By stamp: until when those polls had every change, and each site's revision if not.
        self._whole_until = Arrivals()
        self._left_out: defaultdict[int, Arrivals] = defaultdict(Arrivals)

    def _note_map_change(self, _group: Group) -> None:
        """A majority of other witnesses need not meet one of these."""
        if (bench := Bench.of(self._rpc.topology)) != self._bench:
            self._bench, self._began_at = bench, self._clock.monotonic()

    def _require(self, bench: int) -> None:
        if bench != self._bench.digest:
            raise Unavailable(f"{self._rpc.name} has another version of the fleet map.")

    async def _serve_witness(self, _peer: Identity, statement: Statement) -> Testimony:
        self._require(statement.bench)
        now, wall = self._clock.monotonic(), self._clock.wall()
        if self._whole_until.latest > wall + MAX_SET_BACK_S:
            self._forget()
        findings = {time: self._find(time, now, wall) for time in statement.times}
        if stamps := [stamp for stamp in statement.stamps if is_near(stamp, wall)]:
            until = now - (WAIT_S + statement.held_s + DOUBTED_S) * (1 + MAX_DRIFT)
            self._whole_until.note(max(stamps), int(until * 1000))
            for site, revision in statement.left_out.items():
                self._left_out[site].note(max(stamps), revision)
        return Testimony(wall, findings)

    def _find(self, time: int, now: float, wall: float) -> Finding:
        """The last poll of a client that asks for that time was stamped a bound later, or more."""
        span_s = wall - time
        by_clock_ms = int((now - span_s) * 1000)
        span_s = now - self._whole_until.floor(time + BOUND_S, by_clock_ms) / 1000
        if wall - (now - self._began_at) * (1 - MAX_DRIFT) > time + BOUND_S - MAX_AHEAD_S:
            return Finding(span_s, None)
        marks = self._left_out.items()
        return Finding(span_s, {n: m.floor(time, 2**63) for n, m in marks if m.latest >= time})

    async def _serve_recall(self, _peer: Identity, bench: int) -> Memory:
        self._require(bench)
        left_out = {site: marks.marks() for site, marks in self._left_out.items()}
        now, whole_until = self._clock.monotonic(), self._whole_until.marks()
        return Memory(now, self._began_at, whole_until, left_out, self._reached, self._unsure())

    def _unsure(self) -> list[int]:
        """An index that stands at a cut site has shown its later rows to no other site."""
        topology = self._rpc.topology
        members = (member for region in topology.regions() for member in region.members)
        keepers = (member for member in members if member.keeps_index and member.token_keys)
        silent_at = {member.site for member in keepers if member.name not in self._told_by}
        return [
            site.number
            for site in topology.sites()
            if site.number not in self._undoubted and silent_at - {site.name}
        ]

    async def _serve_reached(self, peer: Identity, reach: Reach) -> None:
        self._note_reached(reach.revisions)
        self._told_by.add(peer.name)
        self._undoubted.update(reach.revisions.keys() - reach.doubted)

    def _note_reached(self, reached: Revisions) -> None:
        now = self._clock.monotonic()
        for site, revision in reached.items():
            if revision > (before := self._reached.get(site, FROM_THE_START)):
                self._reached[site] = revision
                self._reached_at[site].note(now, before)

    async def _serve_reached_ago(self, _peer: Identity, asked: Revisions) -> dict[int, float]:
        return {
            site: self._clock.monotonic() - self._reached_at[site].time_of(revision)
            for site, revision in asked.items()
            if 0 < revision <= self._reached.get(site, 0)
        }

    async def _catch_up(self) -> None:
        """From enough others to meet every majority of which its last process was one."""
        bench, began = self._bench, dict[str, float]()

        async def ask(name: str) -> None:
            if (began_at := await self._recall(name, bench)) is not None and bench == self._bench:
                began[name] = began_at
                if len(began) >= bench.majority:
                    reached = sorted(began.values())[bench.majority - 1]
                    self._began_at = min(self._began_at, reached)

        pause_s, others = WAIT_S, [name for name in bench.names if name != self._rpc.name]
        # It asks several times, as others may be catching up too.
        while (
            others and bench == self._bench and (pause_s < BOUND_S or len(began) < bench.majority)
        ):
            # The first pause outlasts every statement that its last process heard.
            await asyncio.sleep(pause_s)
            await asyncio.gather(*map(ask, others))
            pause_s = min(2 * pause_s, 2 * BOUND_S)

    async def _recall(self, name: str, bench: Bench) -> float | None:
        """Adds that witness's memory to this one's. Returns since when it has been listening."""
        asked_at = self._clock.monotonic()
        with suppress(SkerryError):
            memory = await self._rpc.call(name, RECALL, bench.digest, BOUND_S)

            def no_later_ms(its_ms: int) -> int:
                return int((asked_at - (memory.now - its_ms / 1000) * (1 + MAX_DRIFT)) * 1000)

            self._whole_until.add([(at, no_later_ms(ms)) for at, ms in memory.whole_until])
            self._note_reached(memory.reached)
            for site, marks in memory.left_out.items():
                self._left_out[site].add(marks)
            return self._clock.monotonic() - (memory.now - memory.began_at) * (1 - MAX_DRIFT)
        return None
