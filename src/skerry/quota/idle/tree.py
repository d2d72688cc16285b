"""The tree along which bulletins spread. A site has few neighbours in a fleet of any size."""

from collections import defaultdict

from skerry.net.topology import Topology

BRANCHES = 3


def neighbours(topology: Topology) -> dict[str, list[str]]:
    """Each region's sites form a tree, and so do the roots of those, which are listed first."""
    regions, tree = defaultdict(list), defaultdict(list)
    # Hubs are often away, so they are leaves where they can be.
    for site in sorted(topology.served_sites(), key=lambda site: bool(site.parent)):
        regions[site.region].append(site.name)
    for names in ([sites[0] for sites in regions.values()], *regions.values()):
        for place, name in enumerate(names[1:]):
            parent = names[place // BRANCHES]
            tree[parent].append(name)
            tree[name].append(parent)
    return tree
