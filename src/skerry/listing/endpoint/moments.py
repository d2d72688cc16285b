"""Times in a site's store, which any of its processes can place on its own monotonic clock.

No wall clock plays a part. Each node asks how long ago a stored moment was while its writer is
still there to say, and passes that on. Once all have restarted, nobody can place it.
"""

import math

from skerry.listing.clocks import PeerClock
from skerry.listing.neighbours import ask_site
from skerry.mapper import Homes
from skerry.models.kept import Moment
from skerry.net.rpc import Method
from skerry.net.topology import Identity

MAX_RUNS = 16

AGO = Method[Moment, float | None]("listing.ago", Moment, float | None)


class Moments:
    def __init__(self, homes: Homes) -> None:
        self._rpc, self._now = homes.rpc, homes.runtime.clock.monotonic
        self._run = homes.runtime.random.getrandbits(63)
        # Each with the latest reading that has been asked about.
        self._clocks: dict[int, tuple[PeerClock, float]] = {}
        if not homes.is_worker:
            homes.rpc.serve(AGO, self._serve_ago, homes.rpc.own_group)

    def of(self, reading: float) -> Moment:
        return Moment(self._run, reading)

    async def place(self, moment: Moment) -> float | None:
        """A time on this process's clock that is no later."""
        run, reading = moment.run, moment.reading
        if run != self._run and reading > self._clocks.get(run, (None, -math.inf))[1]:
            asked_at = self._now()
            if ago := [s for s in await ask_site(self._rpc, AGO, moment) if s is not None]:
                self._clocks[run] = PeerClock(run, asked_at - min(ago), reading), reading
                if len(self._clocks) > MAX_RUNS:
                    del self._clocks[next(iter(self._clocks))]
        return self._placed(moment)

    def _placed(self, moment: Moment) -> float | None:
        if moment.run == self._run:
            return moment.reading
        known = self._clocks.get(moment.run)
        return known[0].no_later_than(moment.reading) if known else None

    async def _serve_ago(self, _peer: Identity, moment: Moment) -> float | None:
        at = self._placed(moment)
        return None if at is None else self._now() - at
