"""Which index nodes a site turns to: its region's, and then the nearest other region's."""

from skerry.net.topology import Group, Topology


def index_members(region: Group) -> list[str]:
    return [member.name for member in region.members if member.keeps_index]


def index_regions(topology: Topology, region: str) -> list[Group]:
    """The same for all sites of a region, and at every node that knows the same fleet map."""
    keepers = [group for group in topology.regions() if index_members(group)]
    return topology.nearest(region, keepers)[:2] if topology.find(region) else keepers[:2]
