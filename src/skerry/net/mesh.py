"""Which links a node keeps open, so that no call has to wait for a handshake.

Everything here follows from the fleet map, so both ends of a link agree without being told. Two
sites are joined at one node of each, its door to the other. Every node of a site is also joined to
all members of its region, to the nearest index nodes, and to one member of each other region
(journal/design/one-way-across.md).

In a large fleet, other regions are far. A site keeps no link to them or to their sites, and regions
are joined at a door of each. No amount of calls then adds a link (journal/design/fewer-links.md).
"""

from functools import cached_property

from skerry.net.topology import Group, IndexPart, Topology, group_of

# A fleet is large if a site would have more, counting other sites and each of its nodes' two ends
# of a link to each region. That is from about 385 sites.
MAX_PEERS = 500
# In a large fleet, a site with fewer nodes is joined to no other, and calls through its region.
FEWEST_DOORS = 3
NO_DOORS = [""], [""]


class Mesh:
    """One node's part, by one version of the fleet map."""

    def __init__(self, name: str, topology: Topology) -> None:
        self._name, self._topology = name, topology
        self._relays: dict[str, list[str]] = {}
        self._region_doors: dict[str, tuple[list[str], list[str]]] = {}

    @cached_property
    def _home(self) -> Group:
        return self._topology.group(group_of(self._name))

    def doors_to(self, site: Group) -> tuple[str, str]:
        """This site's door and that site's. Both are empty if the two are not joined."""
        if self._is_far(site.region) or not site.members:
            return "", ""
        if self.is_large and min(len(site.members), len(self._home.members)) < FEWEST_DOORS:
            return "", ""
        return _doors(self._home, site)[0], _doors(site, self._home)[0]

    def region_doors_to(self, region_name: str) -> tuple[list[str], list[str]]:
        """This region's door and a far one's, each before its spares. Nameless for a near one."""
        if region_name not in self._region_doors:
            own, far = map(self._topology.find, (self._home.region, region_name))
            if not (own and far and self._is_far(region_name)):
                return NO_DOORS
            self._region_doors[region_name] = _doors(own, far), _doors(far, own)
        return self._region_doors[region_name]

    def may_add_link(self, name: str) -> bool:
        """For speed alone. An index node of another region dials no twin of its own."""
        if not self.is_large:
            return True
        is_elsewhere = self._home.kind == "site" and group_of(name) != self._home.region
        return is_elsewhere and name in self._nearest_index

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
                *(theirs[0] for ours, theirs in far if ours[0] == self._name and theirs[0]),
            ]
        sites = [s for s in topology.sites() if s is not home and not self._is_far(s.region)]
        sites.sort(key=lambda site: topology.distance_ms(home.name, site.name))
        doors = [(site.region == home.region, *self.doors_to(site)) for site in sites]
        regions = [region.name for region in topology.regions() if region.name != home.region]
        regions = [region for region in regions if not self._is_far(region)]
        return [
            *(name for name in topology.names_in(home.name) if name != self._name),
            *(theirs for is_near, ours, theirs in doors if ours == self._name and is_near),
            *topology.names_in(home.region),
            # They are its witnesses. A smaller hub dials only the node that has its far replica.
            *topology.names_in(home.parent if len(home.members) > 2 else ""),
            *(name for name in self._nearest_index if group_of(name) != home.region),
            *(name for region in regions for name in self.relays_in(region)[:1]),
            *(theirs for is_near, ours, theirs in doors if ours == self._name and not is_near),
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

    def _is_far(self, region_name: str) -> bool:
        return self.is_large and region_name != self._home.region

    @cached_property
    def is_large(self) -> bool:
        sites, regions = self._topology.sites(), self._topology.regions()
        nodes_a_site = sum(len(site.members) for site in sites) / max(1, len(sites))
        return len(sites) + 2 * nodes_a_site * len(regions) > MAX_PEERS


def _doors(group: Group, toward: Group) -> list[str]:
    members = [member for member in group.members if not member.keeps_index] or group.members
    names = [member.name for member in members] or [""]
    first = toward.number % len(names)
    return names[first:] + names[:first]
