"""The fleet map, as the quota protocol reads it."""

import math
from collections.abc import Callable
from functools import cached_property, lru_cache
from zlib import crc32

from skerry.models.size import Size
from skerry.net.topology import Group, Topology

# In a fleet with more, neighbours count as one, so that a project's depots and deals stay few.
MOST_REGIONS = 20
# A pooled project needs no deal, and has rights enough for more depots.
MOST_POOLS = 64
TRIPS_KEPT = 4096


def pick(names: list[str], key: str) -> str:
    return names[crc32(key.encode()) % len(names)]


class Atlas:
    def __init__(
        self,
        topology: Topology,
        ledger_of: Callable[[str], str],
        is_out_of_reach: Callable[[str], bool] = lambda _: False,
        most_regions: int = MOST_REGIONS,
    ) -> None:
        self.ledger_of, self.is_out_of_reach = ledger_of, is_out_of_reach
        self._topology, self._most_regions = topology, most_regions
        self._regions: dict[str, list[str]] | None = None
        self._near: dict[str, dict[str, float]] = {}
        self._sites: list[str] | None = None
        self._serving: frozenset[str] | None = None
        # How many of each region's first sites may be depots.
        self._hosts: dict[str, int] = {}
        self._around: dict[tuple[str, float], tuple[str, ...]] = {}
        self._counted_as: dict[str, str] = {}
        self.round_trip_ms = lru_cache(TRIPS_KEPT)(self._topology.round_trip_ms)
        topology.watch(self._forget)

    @cached_property
    def pools(self) -> "Atlas":
        """The same map, with a region for each pool of a pooled project."""
        return Atlas(self._topology, self.ledger_of, self.is_out_of_reach, MOST_POOLS)

    @property
    def regions(self) -> dict[str, list[str]]:
        """The serving sites of each region that has any. Large and central ones come first."""
        if self._regions is None:
            self._regions = {}
            served = self._topology.served_sites()
            self._counted_as = self._merged({site.region: site.name for site in served})
            hubs = {site.name for site in served if site.parent}
            for site in served:
                self._regions.setdefault(self._counted_as[site.region], []).append(site.name)
            for region, sites in self._regions.items():
                some, far_ms = sites[:: 1 + len(sites) // 8], self._topology.distance_ms
                large = [site for site in sites if site not in hubs] or sites
                large = sorted(large, key=lambda site: sum(far_ms(site, s) for s in some))
                self._regions[region] = list(dict.fromkeys(large + sites))
                self._hosts[region] = (len(large) + 1) // 2
        return self._regions

    def sites(self) -> list[str]:
        """Those that may have served, and so may hold rights."""
        if self._sites is None:
            self._sites = [site.name for site in self._topology.served_sites()]
        return self._sites

    def enrolled_sites(self) -> list[str]:
        return [site.name for site in self._topology.enrolled_sites()]

    def serves(self, name: str) -> bool:
        if self._serving is None:
            self._serving = frozenset(self.sites())
        return name in self._serving

    def retired(self) -> tuple[str, ...]:
        return tuple(group.name for group in self._topology.groups() if group.retired)

    def is_site(self, name: str) -> bool:
        """A live one, that this node knows of."""
        group = self._topology.find(name)
        return group is not None and group.kind == "site" and not group.retired

    def nearest_first(self, origin: str, held: list[tuple[int, Size]]) -> list[tuple[str, Size]]:
        """Those of the numbered sites that are live, but for the origin."""
        sites = ((self._topology.site_by_number(number), size) for number, size in held)
        others = [(s.name, size) for s, size in sites if s and not s.retired and s.name != origin]
        return sorted(others, key=lambda other: self.round_trip_ms(origin, other[0]))

    def is_retired(self, name: str) -> bool:
        group = self._topology.find(name)
        return group is not None and group.retired

    def region_of(self, name: str) -> str:
        region = self._topology.group(name).region
        return region if region in self.regions else self._counted_as.get(region, region)

    def depot_of(self, region: str, project_id: str) -> str:
        """Where a site asks when it knows of no holder. Projects differ, to spread the work."""
        sites = self.regions.get(region) or self.sites()
        depot = pick(sites[: self._hosts.get(region, (len(sites) + 1) // 2)], project_id + region)
        if self.is_out_of_reach(depot):
            return next((site for site in sites if not self.is_out_of_reach(site)), depot)
        return depot

    def regions_near(self, region: str) -> dict[str, float]:
        """The round trip to every region, nearest first. None from one with no serving site."""
        if region not in self.regions:
            return {}
        if region not in self._near:
            middle = self.regions[region][0]
            trips = ((self.round_trip_ms(middle, s[0]), r) for r, s in self.regions.items())
            self._near[region] = {name: trip_ms for trip_ms, name in sorted(trips)}
        return self._near[region]

    def around(self, region: str, within_ms: float) -> tuple[str, ...]:
        """The regions that near, in the map's order, so that equal sets are equal."""
        if (key := (region, within_ms)) not in self._around:
            near = self.regions_near(region)
            self._around[key] = tuple(name for name in self.regions if near[name] <= within_ms)
        return self._around[key]

    def _merged(self, sites: dict[str, str]) -> dict[str, str]:
        """Given a site of each region, the nearest to each of some regions that lie far apart."""
        nearest = {region: (math.inf, region) for region in sites}
        for _ in range(min(self._most_regions, len(sites))):
            _, farthest = max((gap_ms, region) for region, (gap_ms, _) in nearest.items())
            for region, site in sites.items():
                gap_ms = self._topology.round_trip_ms(site, sites[farthest])
                nearest[region] = min(nearest[region], (gap_ms, farthest))
        return {region: chosen for region, (_, chosen) in nearest.items()}

    def _forget(self, _changed: list[Group]) -> None:
        self._regions, self._near, self._around, self._serving = None, {}, {}, None
        self._sites, self._hosts = None, {}
        self.round_trip_ms.cache_clear()
