"""An index node's exchange with the witnesses, which every poll waits for. See `witness.py`."""

import asyncio
import math
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from skerry.listing.polling.witness import (
    WAIT_S,
    WITNESS,
    Bench,
    Revisions,
    Statement,
    Testimony,
    is_near,
    lowest,
)
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError, Unavailable

# Polls that come within this long share their calls.
GAP_S = 0.1
# The first may be spent on handshakes.
MAX_TRIES = 3


class Debt(NamedTuple):
    """What earlier polls may have lacked."""

    # Whatever has arrived since this time, by this node's clock,
    since: float
    # and these sites' changes after these revisions. None if that may be anything.
    left_out: Revisions | None


@dataclass(slots=True)
class _Hearing:
    bench: Bench
    stamps: set[float] = field(default_factory=set)
    times: set[int] = field(default_factory=set)
    left_out: Revisions = field(default_factory=dict)
    judged_at: float = math.inf
    sent_at: float = math.inf
    heard: list[Testimony] = field(default_factory=list)
    ended: int = 0
    changed: asyncio.Event = field(default_factory=asyncio.Event)

    def debt(self, stamp: float, time: int) -> Debt | None:
        """None while that may still be settled, or settled better."""
        majority, may_come = self.bench.majority, len(self.bench.names) - self.ended
        found = [each.findings[time] for each in self.heard if is_near(stamp, each.wall)]
        known = [each.left_out for each in found if each.left_out is not None]
        is_known = len(known) >= majority
        if len(found) < majority:
            return None
        if not is_known and len(known) + may_come >= majority:
            return None
        span_s = max(each.span_s for each in found)
        since = self.sent_at - span_s - abs(span_s) * MAX_DRIFT
        return Debt(since, lowest(known) if is_known else None)


class Hearings:
    def __init__(self, rpc: Rpc) -> None:
        self._rpc, self._now = rpc, rpc.runtime.clock.monotonic
        self._next: _Hearing | None = None
        self._sent_at = -math.inf

    async def exchange(self, stamp: float, time: int, left_out: Revisions) -> Debt:
        """For a poll that will have all that is `DOUBTED_S` old now, except at those sites."""
        judged_at = self._now()
        for _ in range(MAX_TRIES):
            hearing = self._join(stamp, time, left_out, judged_at)
            while (debt := hearing.debt(stamp, time)) is None:
                if hearing.ended == len(hearing.bench.names):
                    break
                await hearing.changed.wait()
            else:
                return debt
            gaps = [abs(stamp - t.wall) for t in hearing.heard if not is_near(stamp, t.wall)]
            if len(gaps) >= hearing.bench.majority:
                why = f"the endpoint's clock is {min(gaps):.0f} s from most region nodes'."
                raise Unavailable(why, by_clock=True)
        raise Unavailable("Too few of the nodes that witness polls answer, or agree on the time.")

    def _join(self, stamp: float, time: int, left_out: Revisions, judged_at: float) -> _Hearing:
        if (hearing := self._next) is None:
            hearing = self._next = _Hearing(Bench.of(self._rpc.topology))
            self._rpc.runtime.spawn(self._hold(hearing), "ask what polls left out")
        hearing.stamps.add(stamp)
        hearing.times.add(time)
        hearing.left_out = lowest([hearing.left_out, left_out])
        hearing.judged_at = min(hearing.judged_at, judged_at)
        return hearing

    async def _hold(self, hearing: _Hearing) -> None:
        await asyncio.sleep(max(self._sent_at + GAP_S - self._now(), 0))
        self._next = None
        self._sent_at = hearing.sent_at = self._now()
        statement = Statement(
            hearing.bench.digest,
            sorted(hearing.stamps),
            hearing.sent_at - hearing.judged_at,
            hearing.left_out,
            sorted(hearing.times),
        )
        await asyncio.gather(*(self._ask(name, statement, hearing) for name in hearing.bench.names))

    async def _ask(self, name: str, statement: Statement, hearing: _Hearing) -> None:
        with suppress(SkerryError):
            testimony = await self._rpc.call(name, WITNESS, statement, WAIT_S)
            hearing.heard += [testimony] * (self._now() <= hearing.sent_at + WAIT_S)
        hearing.ended += 1
        hearing.changed.set()
        hearing.changed.clear()
