"""How old this node's copy of the directory is.

A home's log had some end at a moment after it was asked. A copy that shows the log up to that end
therefore has every change that was acknowledged before the question. So an age rests on no clock
but this node's, and on no guess about the feed. A home that nobody has heard has no age.

A node asks only while clients read its copy. It asks its own region, which asks the other homes for
all its sites, and goes to a home itself if that fails (journal/design/dated-copies.md).
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial

from skerry.directory import log
from skerry.directory.nearby import LOOK_TIMEOUT_S
from skerry.directory.procedures import READ_LOG
from skerry.mapper import Homes
from skerry.mapper.ages import MAX_DRIFT
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errands import errand
from skerry.runtime.errors import SkerryError

ASK_EVERY_S, ASK_FOR_S = 1.0, 60.0
# A reader waits only at the start of a spell of asking, and so long: for a far home to answer over
# a new connection, or for a region to hear the others.
PATIENCE_S, REGIONS_PATIENCE_S = 1.5, 0.5
# It leaves time for the next answer to come within the bound of 5 s.
RECENT_S = 2.5
ENDS_KEPT = 8

# By home: how long ago its log was asked for, and where it then ended.
_Ends = dict[str, list[tuple[float, int]]]
_ENDS = Method[None, _Ends]("directory.ends", None, _Ends)


class Dates:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        # The same by this node's clock, the latest last.
        self._ends: _Ends = defaultdict(list)
        self._asked: dict[str, asyncio.Task[None]] = {}
        self._began_at, self._wanted_at, self._is_asking = 0.0, 0.0, False
        self._news = asyncio.Event()

    def serve_sites(self) -> None:
        self._homes.rpc.serve(_ENDS, self._tell, any_node)

    def shown(self) -> dict[str, int]:
        """For each home, the sequence up to which this node shows every change."""
        local, homes = self._homes.local, self._homes.topology.homes()
        held = {home.name: log.position(local, home.number) for home in homes}
        return {name: min(each.settled, each.confirmed) for name, each in held.items()}

    def as_of(self, home: str, sequence: int) -> float:
        """A moment before which that home acknowledged nothing past that sequence."""
        return max((at for at, end in self._ends[home] if end <= sequence), default=-math.inf)

    async def prepare(self, homes: Iterable[str]) -> None:
        """Before a read of what those homes decide."""
        awaited = [name for name in homes if not self._homes.rpc.is_out_of_reach(name)]

        def is_ready() -> bool:
            shown, since = self.shown(), self._now() - RECENT_S
            return all(self.as_of(name, shown.get(name, 0)) > since for name in awaited)

        waited_s = max(self._now() - errand.get().began_at, 0)
        await self._ask_until(is_ready, max(PATIENCE_S - waited_s, PATIENCE_S / 2))

    async def _tell(self, _peer: Identity, _: None) -> _Ends:
        await self._ask_until(lambda: not self._unheard(), REGIONS_PATIENCE_S)
        now = self._now()
        return {name: [(now - at, end) for at, end in ends] for name, ends in self._ends.items()}

    async def _ask_until(self, is_ready: Callable[[], bool], patience_s: float) -> None:
        self._wanted_at = self._now()
        if not self._is_asking:
            self._is_asking, self._began_at = True, self._now()
            self._homes.runtime.keep("date the directory", self._keep_asking)
        while (left_s := self._began_at + patience_s - self._now()) > 0 and not is_ready():
            with suppress(TimeoutError):
                # The copy may catch up meanwhile, which brings no news here.
                async with asyncio.timeout(min(left_s + 0.001, 0.1)):
                    await self._news.wait()

    async def _keep_asking(self) -> None:
        homes = self._homes
        while (began_at := self._now()) < self._wanted_at + ASK_FOR_S:
            if homes.rpc.identity.role == "site":
                asked = self._begin("", self._ask_region)
                await asyncio.wait([asked], timeout=REGIONS_PATIENCE_S)
            for name in self._unheard():
                self._begin(name, partial(self._ask_home, name))
            await asyncio.sleep(began_at + ASK_EVERY_S - self._now())
        self._is_asking = False

    def _unheard(self) -> list[str]:
        names, since = (h.name for h in self._homes.topology.homes()), self._now() - RECENT_S
        return [name for name in names if self.as_of(name, log.END) <= since]

    def _begin(self, name: str, ask: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:
        """One question at a time to each, so that a silent one holds up no other."""

        async def run() -> None:
            with suppress(SkerryError):
                await ask()

        if name not in self._asked or self._asked[name].done():
            self._asked[name] = self._homes.runtime.spawn(run(), "ask where a log ends")
        return self._asked[name]

    async def _ask_region(self) -> None:
        homes, asked_at = self._homes, self._now()
        region = homes.topology.group(homes.group).region
        told = await homes.rpc.call_group(region, _ENDS, None, LOOK_TIMEOUT_S, HEDGE_AFTER_S)
        for name, ends in told.items():
            self._note(name, [(asked_at - ago_s * (1 + MAX_DRIFT), end) for ago_s, end in ends])

    async def _ask_home(self, name: str) -> None:
        homes, asked_at = self._homes, self._now()
        cursor = log.Cursor.past_the_end(homes.local, homes.topology.group(name).number)
        ahead = await homes.read(name, READ_LOG, [cursor], LOOK_TIMEOUT_S)
        self._note(name, [(asked_at, max([cursor.settled, *(b.settled or 0 for b in ahead)]))])

    def _note(self, home: str, ends: list[tuple[float, int]]) -> None:
        latest = {end: at for at, end in sorted(self._ends[home] + ends)}
        self._ends[home] = sorted((at, end) for end, at in latest.items())[-ENDS_KEPT:]
        self._news.set()
        self._news = asyncio.Event()
