"""Which index nodes a site turns to, for its changes and for its listings alike."""

from skerry.net.rpc import Allow
from skerry.net.topology import Group, Identity, IndexPart, Topology

# Regions past these are turned to only when nearer index nodes are lost, and sparingly.
NEAR_REGIONS = 2


def index_members(region: Group) -> list[str]:
    return [member.name for member in region.members if member.keeps_index]


def index_nodes(topology: Topology) -> Allow:
    def allow(peer: Identity) -> bool:
        member = topology.member(peer.name)
        return peer.role == "region" and member is not None and member.keeps_index

    return allow


def index_line(
    topology: Topology, site: Group, part: IndexPart = None
) -> list[tuple[str, list[str]]]:
    """Its region and then the others by distance, each with its index nodes in order of preference.

    Neighbours start at different nodes. That shares the reading, and it sends a region's changes
    over two connections, where one is too slow under loss.
    """
    regions = [r for r in topology.index_regions() if topology.index_part_at(r.name) == part]
    if topology.find(site.region):
        regions = topology.nearest(site.region, regions)
    if part is not None:
        regions.sort(key=lambda region: not region.is_enrolled)
    line = []
    for region in regions:
        members = index_members(region)
        first = site.number % len(members)
        line.append((region.name, members[first:] + members[:first]))
    return line
