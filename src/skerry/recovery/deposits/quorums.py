"""Which sites are a region's trustees, and how many of them must store or show a deposit."""

from collections.abc import Mapping
from itertools import chain, zip_longest

from skerry.models.recovery import Deposit
from skerry.net.topology import Topology

MOST_TRUSTEES, MOST_TO_STORE = 5, 3
# A seat that stands for silent sites. It is the one that does not show, so all the others must,
# and one fewer of them need store (journal/bugs/second-cut-stopped-a-small-fleet.md).
VACANT = ""

Sites = tuple[str, ...]


def seated(trustees: Sites) -> Sites:
    return tuple(site for site in trustees if site != VACANT)


def to_store(trustees: Sites) -> int:
    """Two of them are among those that show, so one may lie. But no mint needs every site."""
    return max(1, min(MOST_TO_STORE, len(seated(trustees)) - 1))


def to_show(trustees: Sites) -> int:
    """All but one, unless that one alone may have stored a deposit."""
    return len(trustees) - (to_store(trustees) > 1)


def fullest_copy(shown: Mapping[str, Deposit]) -> str | None:
    """The site that has all that ever counted, if these answers prove that one does.

    A set is told that it has ended before the next begins, so no two sets have enough copies,
    unless a thief shows one from before the end. A later copy of another set gives that away.
    """
    latest = max((held.through for held in shown.values() if held.trustees), default=0)
    for trustees in sorted({held.trustees for held in shown.values()}, key=lambda s: (-len(s), s)):
        sites = [site for site in trustees if site in shown and shown[site].trustees == trustees]
        if trustees and len(sites) >= to_show(trustees):
            fullest = max(sites, key=lambda site: shown[site].through)
            if shown[fullest].through == latest:
                return fullest
    return None


def candidates(topology: Topology, region: str) -> list[str]:
    """The best first. The regions take turns, so that one area's power cut takes few of them."""
    housing = topology.group(region).housing
    by_region = {each.name: list[str]() for each in topology.nearest(region, topology.regions())}
    for site in sorted(topology.large_sites(), key=lambda site: site.name in housing):
        by_region.setdefault(site.region, []).append(site.name)
    return list(filter(None, chain(*zip_longest(*by_region.values()))))


def is_retired(topology: Topology, name: str) -> bool:
    site = topology.find(name)
    return site is not None and site.retired
