"""Bounds on what a cut site or a lost region can take with it. They are only advice.

A site holds idle rights only in proportion to the project's demand, and the rest stay with the
ledger. Enough to rebuild on rest outside any one region (see journal/design/quota-exposure.md).
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import partial, reduce
from itertools import islice

from msgspec.structs import astuple

from skerry.models.quota import NOTHING
from skerry.models.size import Size
from skerry.quota.picture import MOST_SPARE, ONE_OF_EACH, Entry, Picture
from skerry.quota.policy import Policy

# So that cutting off a site with no server leaves the rest of the fleet over half of the spare.
# The others may have spent all but `Policy.band` of their part, and not have said so.
MOST_WITHOUT_SERVERS = 0.4
assert (1 - MOST_WITHOUT_SERVERS) * Policy().band > MOST_WITHOUT_SERVERS
# A site is given at most so many times the project's use, and so many of its largest draws.
USES_WITH_SERVERS, DRAWS_WITH_SERVERS = 4, 128
USES_WITHOUT, DRAWS_WITHOUT = 1, 8
# A site reports when its use has changed by these factors, so the true use lies between them.
UNREPORTED_FALL, UNREPORTED_GROWTH = 0.25, 2
# The nearest sites of so many other regions are asked to hold what a region must not.
REFUGE_REGIONS = 2


class Exposure:
    """By the picture as it is now."""

    def __init__(self, picture: Picture, spare: Size) -> None:
        self._picture, self._spare = picture, spare.at_least(NOTHING)
        used, draws = (
            sum((e.used + e.served for e in picture.entries.values()), NOTHING),
            picture.draws,
        )
        largest = reduce(Size.at_least, draws, ONE_OF_EACH) if draws else MOST_SPARE
        self._with_servers = used * USES_WITH_SERVERS + largest * DRAWS_WITH_SERVERS
        self._without = used * USES_WITHOUT + largest * DRAWS_WITHOUT
        self._minority = self._spare.part(MOST_WITHOUT_SERVERS)
        outside = self._spare.part(0.5).at_most(used * UNREPORTED_GROWTH)
        is_of_use = len(picture.atlas.regions) > 1 and any(map(outside.covers, draws))
        self._outside = outside if is_of_use else NOTHING

    @property
    def wanted(self) -> Size:
        """As much of the spare as one site could have a use for."""
        return self._spare.at_most(self._with_servers)

    def safe_part(self, entry: Entry) -> Size:
        """The most of the spare that it may have, whatever the demand."""
        return self._spare if entry.used else self._minority

    def most_at(self, entry: Entry) -> Size:
        return self._with_servers if entry.used else self._without.at_most(self._minority)

    def holds_too_much(self, entry: Entry) -> bool:
        """Demand must halve first, or each delete would send rights back."""
        if entry.used:
            return not (self._with_servers * 2).covers(entry.spare)
        return not (self._without * 2).at_most(self._minority).covers(entry.spare)

    def overfull_regions(self) -> list[str]:
        """Those that now hold more than may be lost with them."""
        entries = self._picture.entries.values()
        return list(self._excesses((entry.name, entry.spare) for entry in entries if entry.spare))

    def trim(self, targets: dict[str, Size]) -> Size:
        """Cut the sites' targets down to the demand, and return what none has a use for."""
        picture, unwanted = self._picture, NOTHING
        for name, target in targets.items():
            if excess := target.beyond(self.most_at(picture.entry(name))):
                targets[name], unwanted = target - excess, unwanted + excess
        # A depot can be found with no centre and no ledger, should both be lost with the servers.
        for depot in map(picture.depot_of, picture.atlas.regions if unwanted else ()):
            if depot in targets and not picture.entry(depot).used:
                more = unwanted.at_most(self.most_at(picture.entry(depot)) - targets[depot])
                targets[depot], unwanted = targets[depot] + more, unwanted - more
        return unwanted

    def spread(self, targets: dict[str, Size]) -> None:
        """Move each region's excess, its ledger's included, to sites nearby: first those in use."""
        picture, atlas = self._picture, self._picture.atlas
        users = {entry.name for entry in picture.known() if entry.used}
        for region, excess in self._excesses(targets.items()).items():
            inside = [picture.entry(name) for name in targets if atlas.region_of(name) == region]
            busiest = max(inside, key=lambda entry: (entry.used.instances, entry.name)).name
            others = islice(atlas.regions_near(region), 1, 1 + REFUGE_REGIONS)
            refuges = (site for other in others for site in atlas.regions[other])
            moved = NOTHING
            nearest = sorted(refuges, key=partial(atlas.round_trip_ms, busiest))
            for name in sorted(nearest, key=lambda site: site not in users):
                if moved == excess:
                    break
                if not (
                    atlas.is_out_of_reach(name) or picture.is_provided_for(picture.entry(name))
                ):
                    had = targets.get(name, NOTHING)
                    more = (excess - moved).at_most(self.most_at(picture.entry(name)).beyond(had))
                    targets[name], moved = had + more, moved + more
            idle = [entry.name for entry in inside if not entry.used]
            busy = [entry.name for entry in inside if entry.used]
            for givers in ([picture.ledger] * (picture.ledger in idle), idle, busy):
                moved -= _take(targets, givers, moved)

    def _excesses(self, holdings: Iterable[tuple[str, Size]]) -> dict[str, Size]:
        held: dict[str, Size] = defaultdict(Size)
        for name, size in holdings if self._outside else ():
            held[self._picture.atlas.region_of(name)] += size
        most = self._spare - self._outside
        return {region: size.beyond(most) for region, size in held.items() if not most.covers(size)}


def _take(targets: dict[str, Size], givers: list[str], wanted: Size) -> Size:
    """From each in proportion to its target. Returns how much they had of it."""
    total = sum((targets[name] for name in givers), NOTHING)
    taken = left = wanted.at_most(total)
    for name in givers:
        units = zip(astuple(left), astuple(targets[name]), astuple(total), strict=True)
        part = Size(*(due * own // (whole or 1) for due, own, whole in units))
        total, left = total - targets[name], left - part
        targets[name] -= part
    return taken
