"""One launch's search for a site with room: the nearest sites, then whole regions, outwards.

Before it asks all the regions of a large fleet, it asks those where the index last saw room.

It ends in "no room" only when every site that has served has said so since the search began.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence

from skerry.compute.launching import canvass
from skerry.compute.launching.canvass import PATIENCE_S, Canvass, Question, Room
from skerry.compute.launching.delays import long_wait
from skerry.compute.launching.nearness import NEAR_SITES, sites_near
from skerry.compute.orders import LaunchOrder
from skerry.mapper import Homes
from skerry.models.servers import Shape
from skerry.runtime.errands import time_left
from skerry.runtime.errors import NoCapacity, Overloaded, OverQuota, Refused, Unavailable

NEAR_REGIONS = 3
# With no more far regions than this, all are asked at once.
LIKELY_REGIONS = 3
# When regions do not speak for their sites, the nearest so many of those are asked directly.
MOST_ASKED_DIRECTLY = 32
SITES_NAMED = 5
# Each costs a census, and a project may have a reserve that is too small at every site.
MOST_RESERVES_TRIED = 4
# Once some site has room, a launch that wants the nearest waits this long for nearer ones.
NEARER_PATIENCE_S = 1.0

# With bit n for site n.
SitesWithRoom = Callable[[Shape], Awaitable[int]]


def not_taken(site: str, refusal: Refused) -> Refused:
    """The client did not choose the site, and would take its "this site" for the one it called."""
    kind = Overloaded if isinstance(refusal, Overloaded) else Unavailable
    return kind(f"{site} was chosen, but could not take the launch: {refusal}", **refusal.details)


class Search:
    def __init__(
        self,
        homes: Homes,
        sites: Canvass,
        regions: Canvass,
        question: Question,
        sites_with_room: SitesWithRoom | None = None,
    ) -> None:
        self._sites_with_room = sites_with_room
        self._homes, self._sites, self._regions, self._question = homes, sites, regions, question
        self._ranked = homes.topology.served_around(homes.site)
        self._scope = "in the fleet"
        self._rings = self._widen()
        self._asked: list[asyncio.Future[Room]] = []
        self._room: Room = {}
        self._refusals: dict[str, Refused] = {}
        self._over_quota: list[OverQuota] = []

    def rule_out(self, site: str, refusal: Refused) -> None:
        """Anything but NoCapacity leaves open whether that site could have taken the launch.

        After OverQuota, only the sites whose reserves it names are left.
        """
        self._refusals[site] = refusal
        if isinstance(refusal, OverQuota):
            self._over_quota.append(refusal)
            goes_on = len(self._over_quota) <= MOST_RESERVES_TRIED
            reserves = refusal.details.get("reserves", ()) if goes_on else ()
            self._ranked = [name for name in self._ranked if name in reserves]
            self._refusals = {s: r for s, r in self._refusals.items() if s in self._ranked}
            self._rings = self._ask_directly([])

    async def site_with_room(self, spare_s: float) -> str | None:
        """One that is not ruled out, drawn by its room. After None, `refusal` says why.

        It leaves `spare_s` of the request's time for the launch itself.
        """
        runtime = self._homes.runtime
        while (left_s := time_left(runtime.clock) - spare_s) > 0:
            self._take_answers()
            left = self._undecided()
            if site := await self._choose(left, left_s):
                return site
            if not left:
                break
            ring = next(self._rings, None)
            self._asked += ring or []
            if self._asked:
                await asyncio.wait(ring or self._asked, timeout=min(left_s, PATIENCE_S))
            elif ring is None:
                break
        return None

    def refusal(self) -> Refused:
        for site, refusal in self._refusals.items():
            if not isinstance(refusal, NoCapacity):
                return not_taken(site, refusal)
        if unknown := self._undecided():
            more = f" and {len(unknown) - SITES_NAMED} more" * (len(unknown) > SITES_NAMED)
            return Unavailable(
                f"No site that answered in time has room, but {', '.join(unknown[:SITES_NAMED])}"
                f"{more} might.{long_wait()} Nothing was created."
            )
        if self._over_quota:
            return self._over_quota[0]
        nearest = next(iter(self._refusals.values()), "No valid host was found.")
        return NoCapacity(f"{nearest} No site {self._scope} can take this launch.")

    async def _choose(self, left: list[str], _within_s: float) -> str | None:
        sites = left if self._over_quota else self._room
        fit = {s: n for s in sites if (n := self._room.get(s)) and s not in self._refusals}
        return self._homes.runtime.random.choices(list(fit), list(fit.values()))[0] if fit else None

    def _take_answers(self) -> None:
        for answer in self._asked:
            self._room |= answer.result() if answer.done() else {}
        self._asked = [answer for answer in self._asked if not answer.done()]

    def _in_rings(self, regions: list[str]) -> list[list[str]]:
        return [regions[:1], regions[1:NEAR_REGIONS], regions[NEAR_REGIONS:]]

    def _undecided(self) -> list[str]:
        return [s for s in self._ranked if self._room.get(s) != 0 and s not in self._refusals]

    def _widen(self) -> Iterator[list[asyncio.Future[Room]]]:
        topology, question = self._homes.topology, self._question
        near = [site for site in self._ranked[:NEAR_SITES] if site not in self._refusals]
        yield [self._sites.ask(site, question) for site in near]
        far = [site for site in self._undecided() if site not in near]
        regions = list(dict.fromkeys(topology.group(site).region for site in far))
        *rings, rest = self._in_rings(regions)
        for ring in rings:
            yield [self._regions.ask(region, question) for region in ring]
        if self._sites_with_room and len(rest) > LIKELY_REGIONS:
            likely = list[str]()
            finding = self._find_likely(self._sites_with_room, set(rest), likely)
            yield [self._homes.runtime.spawn(finding, "ask the index for room")]
            asked = likely.copy()  # The index may yet answer.
            yield [self._regions.ask(region, question) for region in asked]
            # A far region's answer takes two round trips.
            yield from [[]] * (2 if asked else 0)
            rest = [region for region in rest if region not in asked]
        yield [self._regions.ask(region, question) for region in rest]
        for _ in range(round(canvass.SITE_TIMEOUT_S / PATIENCE_S)):
            yield []
        yield from self._ask_directly(near)

    async def _find_likely(self, ask: SitesWithRoom, among: set[str], likely: list[str]) -> Room:
        """Adds the nearest regions with such a site. It is only a hint, so it decides no site."""
        roomy = await ask(self._question.flavor.shape)
        sites = map(self._homes.topology.group, self._undecided())
        regions = (s.region for s in sites if roomy >> s.number & 1 and s.region in among)
        likely += list(dict.fromkeys(regions))[:LIKELY_REGIONS]
        return {}

    def _ask_directly(self, asked: list[str]) -> Iterator[list[asyncio.Future[Room]]]:
        left_out = [site for site in self._undecided() if site not in asked]
        yield [self._sites.ask(site, self._question) for site in left_out[:MOST_ASKED_DIRECTLY]]


class OrderedSearch(Search):
    """It takes the first site with room, and passes over a silent one.

    Sites that the launch's networks hint come first, and then the others by their nearness.
    """

    def __init__(
        self,
        homes: Homes,
        sites: Canvass,
        regions: Canvass,
        question: Question,
        order: LaunchOrder,
        hinted: Sequence[str],
        own: Sequence[str],
    ) -> None:
        """If the project has its `own` sites, it goes to no other."""
        super().__init__(homes, sites, regions, question)
        near = sites_near(homes.topology, order.near or homes.site, order.within_ms)
        if own:
            near, self._scope = [site for site in near if site in own], "of the project's"
        self._ranked = list(dict.fromkeys([site for site in hinted if site in near] + near))
        if order.within_ms is not None:
            self._scope = "of the project's " * bool(own)
            self._scope += f"within {order.within_ms:g} ms of {order.near}"

    async def _choose(self, left: list[str], within_s: float) -> str | None:
        now = self._homes.runtime.clock.monotonic
        patient_until = now() + min(within_s, NEARER_PATIENCE_S)
        while best := next((site for site in left if self._room.get(site)), None):
            if best == left[0] or not self._asked or now() >= patient_until:
                break
            wait_s = max(patient_until - now(), 0.001)
            await asyncio.wait(self._asked, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
            self._take_answers()
            left = self._undecided()
        return best

    def _in_rings(self, regions: list[str]) -> list[list[str]]:
        """All at once, as any region may have a site that is nearer than another's."""
        return [regions]
