"""Where each home's log ended, and when: the evidence for every age that the directory states.

A stamp says that a home had acknowledged nothing past some sequence before some moment. So a copy
that shows the log that far is at least as new as that moment. A stamp travels as an age, and its
receiver counts that back from before it asked, so no two clocks are ever compared.
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress

import msgspec

from skerry.directory.log import END
from skerry.mapper import Homes
from skerry.mapper.ages import BOUND_MS, MAX_DRIFT
from skerry.net.rpc import HEDGE_AFTER_S, Method, any_node
from skerry.net.topology import Identity
from skerry.runtime.errors import Elsewhere

KEPT = 8
"""Of each log, as a busy one's latest end is often still on its way."""
HOLD_S, TIMEOUT_S = 1.25, 2.0

Stamp = tuple[float, int]
"""A moment of this process's clock, or an age on the wire, and a sequence."""
Sheet = tuple[float, dict[int, int]]
"""One moment or age for many logs, by origin. A site has nearly all of its stamps in this form."""
NO_STAMP = (-math.inf, 0)


class _Told(msgspec.Struct, frozen=True, array_like=True):
    version: int
    held_s: float
    stamps: dict[int, list[Stamp]]
    sheets: list[Sheet]


# It takes the version that the asker has, and is held until there is another.
_STAMPS = Method[int | None, _Told]("directory.stamps", int | None, _Told, has_older_way=True)


def moment_of(asked_at: float, held_s: float, ago_s: float) -> float:
    """For an age that another process gave, after it had held the question for that long."""
    return asked_at + held_s - ago_s - (abs(held_s) + ago_s) * MAX_DRIFT


class Stamps:
    def __init__(self, homes: Homes) -> None:
        self._homes, self._now = homes, homes.runtime.clock.monotonic
        # The latest last.
        self._stamps = defaultdict[int, list[Stamp]](list)
        self._sheets = deque[Sheet](maxlen=KEPT)
        self.version = 0
        self._heard_version: int | None = None
        self._news: asyncio.Event | None = None

    def note(self, stamps: Iterable[tuple[int, Stamp]], sheets: Iterable[Sheet] = ()) -> None:
        for origin, stamp in stamps:
            if (kept := self._stamps[origin]) and kept[-1][1] == stamp[1]:
                kept[-1] = max(kept[-1], stamp)
            else:
                latest = {end: (at, end) for at, end in sorted([*kept, stamp])}
                kept[:] = sorted(latest.values())[-KEPT:]
        for at, ends in sheets:
            same = next((sheet for sheet in self._sheets if sheet[1] == ends), None)
            if same:
                self._sheets.remove(same)
            self._sheets.append((max(at, same[0]) if same else at, ends))
        self.version += 1
        if self._news:
            self._news.set()
            self._news = None

    def latest(self, origin: int, held: int = END) -> Stamp:
        """Of those that a copy has reached, which has that log so far."""
        for found in reversed(self._stamps[origin]):
            if found[1] <= held:
                break
        else:
            found = NO_STAMP
        for at, ends in self._sheets:
            if at > found[0] and ends.get(origin, math.inf) <= held:
                found = at, ends[origin]
        return found

    def told(self) -> dict[int, list[Stamp]]:
        """As ages, and without the sheets."""
        now = self._now()
        since = now - BOUND_MS / 1000
        kept = ((each, some) for each, some in self._stamps.items() if some and some[-1][0] > since)
        return {each: [(now - at, end) for at, end in some if at > since] for each, some in kept}

    async def await_news(self, timeout_s: float) -> None:
        self._news = news = self._news or asyncio.Event()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await news.wait()

    def serve(self) -> None:
        """At a node that hears the beat whenever it leads."""
        self._homes.rpc.serve(_STAMPS, self._tell, any_node)

    async def fetch(self, group: str, timeout_s: float = TIMEOUT_S) -> None:
        """From that group's leader, once it has any that this has not fetched."""
        asked_at, version = self._now(), self._heard_version
        hedge_s = HEDGE_AFTER_S + HOLD_S * (version is not None)
        self._heard_version = None
        told = await self._homes.rpc.call_group(group, _STAMPS, version, timeout_s, hedge_s)
        self._heard_version = told.version

        def at(ago_s: float) -> float:
            return moment_of(asked_at, told.held_s, ago_s)

        self.note(
            ((each, (at(ago_s), end)) for each, some in told.stamps.items() for ago_s, end in some),
            ((at(ago_s), ends) for ago_s, ends in told.sheets),
        )

    async def _tell(self, _peer: Identity, version: int | None) -> _Told:
        homes, came_at = self._homes, self._now()
        if not homes.is_leader:
            raise Elsewhere(f"{homes.rpc.name} does not lead its group.", hint=homes.leader)
        if version == self.version:
            await self.await_news(HOLD_S)
        stamps, now = self.told(), self._now()
        sheets = [(now - at, ends) for at, ends in self._sheets if now - at < BOUND_MS / 1000]
        return _Told(self.version, now - came_at, {o: s for o, s in stamps.items() if s}, sheets)
