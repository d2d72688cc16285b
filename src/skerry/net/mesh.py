"""Which links a node keeps open, so that no call has to wait for a handshake.

Everything here follows from the fleet map, so both ends of a link agree without being told. Two
sites are joined at one node of each, its door to the other. Every node of a site is also joined to
all members of its region, to the nearest index nodes, and to one member of each near region. Only
sites of nearby regions are joined, and far regions are joined at a door of each region. So a site
has about as many links in a fleet of any size (see journal/design/one-way-across.md).
"""

from collections import Counter
from functools import cached_property

from skerry.net.topology import Group, IndexPart, Topology, group_of

# For a site, both to other sites and to regions. It joins every pair in a fleet of 330 sites.
MAX_PEERS = 400
# For a site's node. Fewer would spare links, but put a hop into most far calls of a fleet of 1,000
# sites (journal/design/flat-costs.md).
MAX_LINKED_REGIONS = 50


class Mesh:
    """One node's part, by one version of the fleet map."""

    def __init__(self, name: str, topology: Topology) -> None:
        self._name, self._topology = name, topology
        self._relays: dict[str, list[str]] = {}

    @cached_property
    def _home(self) -> Group:
        return self._topology.group(group_of(self._name))

    def doors_to(self, site: Group) -> tuple[str, str]:
        """This site's door and that site's. Both are empty if the two are not joined."""
        if site.region not in self._joined_regions or not site.members:
            return "", ""
        return _door(self._home, site), _door(site, self._home)

    def region_doors_to(self, region_name: str) -> tuple[str, str]:
        """This region's door and a far one's. Both are empty if that region is near."""
        own, far = map(self._topology.find, (self._home.region, region_name))
        if not (own and far) or region_name in self._linked_regions:
            return "", ""
        return _door(own, far), _door(far, own)

    def relays_in(self, region_name: str) -> list[str]:
        """That region's members, beginning with this node's own. Keepers of the index come last."""
        if region_name not in self._relays:
            region = self._topology.find(region_name)
            members = region.members if region else ()
            free = [member.name for member in members if not member.keeps_index]
            neighbours = self._topology.names_in(self._home.name)
            first = self._home.number + sum(name < self._name for name in neighbours)
            first %= max(1, len(free))
            busy = [member.name for member in members if member.keeps_index]
            self._relays[region_name] = free[first:] + free[:first] + busy
        return self._relays[region_name]

    @cached_property
    def peers(self) -> list[str]:
        """A name for each link that this node dials, the most useful first."""
        if self._topology.member(self._name) is None:
            return []
        topology, home = self._topology, self._home
        if home.kind == "region":
            sites = [site for site in topology.sites() if site.region == home.name]
            far = (self.region_doors_to(region.name) for region in topology.regions())
            return [
                *(member.name for site in sites for member in site.members),
                *(theirs for ours, theirs in far if ours == self._name and theirs),
            ]
        joined, near = self._joined_regions, self._linked_regions - {home.region}
        sites = [site for site in topology.sites() if site.region in joined and site is not home]
        sites.sort(key=lambda site: topology.distance_ms(home.name, site.name))
        doors = [(site.region == home.region, *self.doors_to(site)) for site in sites]
        regions = [region.name for region in topology.regions() if region.name in near]
        unjoined = [region for region in regions if region not in joined]
        return [
            *(name for name in topology.names_in(home.name) if name != self._name),
            *(theirs for is_near, ours, theirs in doors if ours == self._name and is_near),
            *topology.names_in(home.region),
            *(name for name in self._nearest_index if group_of(name) != home.region),
            *(name for region in regions for name in self.relays_in(region)[:1]),
            *(theirs for is_near, ours, theirs in doors if ours == self._name and not is_near),
            # A relay dials nobody outside its region, so its link has no twin but this.
            *(name for region in unjoined for name in self.relays_in(region)[:1]),
        ]

    @cached_property
    def _nearest_index(self) -> list[str]:
        topology, own = self._topology, self._home.region
        by_part: dict[IndexPart, list[str]] = {}
        for region in map(topology.group, topology.regions_around(own)):
            if keepers := [member.name for member in region.members if member.keeps_index]:
                by_part.setdefault(topology.index_part_at(region.name), keepers)
            if len(by_part) == len(topology.index_parts()):
                break
        return [name for keepers in by_part.values() for name in keepers]

    @cached_property
    def _linked_regions(self) -> set[str]:
        """Two regions are near if each is among the other's nearest."""
        topology, own, regions = self._topology, self._home.region, self._topology.regions()
        if len(regions) <= MAX_LINKED_REGIONS or not topology.find(own):
            return {region.name for region in regions}

        def nearest_to(origin: str) -> list[str]:
            return topology.regions_around(origin)[:MAX_LINKED_REGIONS]

        return {name for name in nearest_to(own) if own in nearest_to(name)}

    @cached_property
    def _joined_regions(self) -> set[str]:
        """Two regions are joined if each has room for the other, and for all that are nearer."""
        topology, own = self._topology, self._home.region
        sites, regions = topology.sites(), topology.regions()
        sizes = Counter(site.region for site in sites)
        nodes_a_site = sum(len(site.members) for site in sites) / max(1, len(sites))
        # A link to a region has two ends that only this site pays for.
        most = MAX_PEERS - 2 * nodes_a_site * min(len(regions), MAX_LINKED_REGIONS)

        def within_reach_of(origin: str) -> set[str]:
            found, count = {origin}, 0
            for region in topology.regions_around(origin):
                if (count := count + sizes[region]) > most:
                    break
                found.add(region)
            return found

        return {name for name in within_reach_of(own) if own in within_reach_of(name)}


def _door(group: Group, toward: Group) -> str:
    members = [member for member in group.members if not member.keeps_index] or group.members
    return members[toward.number % len(members)].name if members else ""
