"""Which links a node keeps open, so that no call has to wait for a handshake.

Everything here follows from the fleet map, so both ends of a link agree without being told. Two
sites are joined at one node of each, its door to the other. Every node of a site is also joined to
all members of its region, to the nearest index nodes, and to one member of each other region. Only
sites of nearby regions are joined, so a site has about as many links in a fleet of any size (see
journal/design/one-way-across.md).
"""

from collections import Counter
from functools import cached_property

from skerry.net.topology import Group, Topology, group_of

# For a site, both to other sites and to regions. It joins every pair in a fleet of 330 sites.
MAX_PEERS = 400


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
            return [member.name for site in sites for member in site.members]
        sites = [site for site in topology.sites() if site is not home]
        sites.sort(key=lambda site: topology.distance_ms(home.name, site.name))
        doors = [(site.region == home.region, *self.doors_to(site)) for site in sites]
        regions = [region.name for region in topology.regions() if region.name != home.region]
        unjoined = [region for region in regions if region not in self._joined_regions]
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
        regions = topology.nearest(own, topology.regions()) if topology.find(own) else []
        keepers = ([m.name for m in region.members if m.keeps_index] for region in regions)
        return next(filter(None, keepers), [])

    @cached_property
    def _joined_regions(self) -> set[str]:
        """Two regions are joined if each has room for the other, and for all that are nearer."""
        topology, own = self._topology, self._home.region
        sites, regions = topology.sites(), topology.regions()
        sizes = Counter(site.region for site in sites)
        nodes_a_site = sum(len(site.members) for site in sites) / max(1, len(sites))
        # A link to a region has two ends that only this site pays for.
        most = MAX_PEERS - 2 * nodes_a_site * len(regions)

        def within_reach_of(origin: str) -> set[str]:
            found, count = {origin}, 0
            for region in topology.nearest(origin, regions) if topology.find(origin) else ():
                if (count := count + sizes[region.name]) <= most:
                    found.add(region.name)
            return found

        return {name for name in within_reach_of(own) if own in within_reach_of(name)}


def _door(site: Group, toward: Group) -> str:
    return site.members[toward.number % len(site.members)].name if site.members else ""
