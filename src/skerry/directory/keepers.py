"""The sites where a region's nodes stand. They hold its lease, and stand in for lost deposits.

In 0.8.0, a change was confirmed once half of them had it.
"""

from collections.abc import Collection

from skerry.net.topology import Group, Topology


def could_hide_a_change(topology: Topology, region: Group, heard: Collection[str]) -> set[str]:
    """Those that are not heard, if they are half."""
    suspects = set[str]()
    for housing in (region.housing, *region.former_housings):
        keepers = keepers_of(topology, housing)
        if 2 * len(missing := keepers.difference(heard)) >= len(keepers):
            suspects |= missing
    return suspects


def keepers_of(topology: Topology, housing: Collection[str]) -> set[str]:
    sites = filter(None, map(topology.find, housing))
    return {site.name for site in sites if topology.may_have_served(site)}
