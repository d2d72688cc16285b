"""Pools that serve every site within a radius, across regions, in place of one for each region."""

import math

from model import Geography

from skerry.net.topology import group_of
from skerry.quota.tree import Tree, pool_at


class Neighbourhoods(Geography):
    """Each hub in turn is the site that covers the most of those left."""

    def __init__(self, site_count: int, seed: int, radius_ms: float) -> None:
        super().__init__(site_count, seed)
        left = {group.name: group.position for group in self.groups if group.kind == "site"}
        self.near: dict[str, list[str]] = {}
        while left:
            reach = {
                hub: sorted((math.dist(at, left[site]), site) for site in left)
                for hub, at in left.items()
            }
            covers = ([pair for pair in pairs if pair[0] <= radius_ms] for pairs in reach.values())
            best = max(covers, key=lambda pairs: (len(pairs), -sum(ms for ms, _ in pairs)))
            sites = [site for _, site in best]
            for site in sites:
                self.near[site] = sites
                del left[site]

    def is_direct(self, a, b) -> bool:
        return super().is_direct(a, b) or a.kind == b.kind == "site"

    def tree(self, ledger: str) -> Tree:
        tree, near = super().tree(ledger), self.near
        pools = sorted({pool_at(sites[0]) for sites in near.values() if len(sites) > 1})
        tree.sites_near = lambda party: near[group_of(party)]
        tree.pools = lambda: pools
        return tree
