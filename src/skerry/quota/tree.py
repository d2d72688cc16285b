"""Where each party to a project's quota lives.

A ledger is named after its region, a site's holder after the site, and a pool "SITE/pool" after
its hub: the region's oldest site. A pool is in a site's store because that commits without leaving
the site, so borrowing takes one near round trip.
"""

from collections.abc import Callable

from skerry.net.topology import Group, Topology, group_of
from skerry.quota.notes import Note, Report

_POOL = "/pool"


def pool_at(site: str) -> str:
    return site + _POOL


def is_pool(party: str) -> bool:
    return party.endswith(_POOL)


class Tree:
    def __init__(self, topology: Topology, ledger_of: Callable[[str], str]) -> None:
        self.ledger_of = ledger_of
        self._topology = topology
        self._members: dict[str, tuple[list[str], tuple[str, ...]]] = {}
        self._sites: list[str] | None = None
        self._pools: list[str] | None = None
        topology.watch(self._forget)

    def region_of(self, party: str) -> str:
        """Empty for a party that is not in this node's fleet map yet."""
        group = self._topology.find(group_of(party))
        return group.region if group else ""

    def is_retired(self, party: str) -> bool:
        group = self._topology.find(group_of(party))
        return group is not None and group.retired

    def sites(self) -> list[str]:
        if self._sites is None:
            self._sites = [site.name for site in self._topology.sites()]
        return self._sites

    def sites_near(self, party: str) -> list[str]:
        return self._region(self.region_of(party))[0]

    def pool_near(self, party: str) -> str | None:
        sites = self.sites_near(party)
        return pool_at(sites[0]) if len(sites) > 1 else None

    def pools(self) -> list[str]:
        if self._pools is None:
            found = (self.pool_near(region.name) for region in self._topology.regions())
            self._pools = [pool for pool in found if pool]
        return self._pools

    def closed_pools_near(self, party: str) -> tuple[str, ...]:
        return self._region(self.region_of(party))[1]

    def has_edge_for(self, note: Note) -> bool:
        """Whether its sender may lend to its receiver, or borrow from it, as the note claims."""
        lender, holder = note.sender, note.receiver
        if isinstance(note, Report):
            lender, holder = holder, lender
        site = self._topology.find(group_of(holder))
        if site is None or site.kind != "site" or self.is_retired(note.sender):
            return False
        if lender == self.ledger_of(note.project_id):
            return holder in (site.name, pool_at(site.name))
        hub = group_of(lender)
        return holder == site.name and lender == pool_at(hub) and hub in self.sites_near(holder)

    def _region(self, region: str) -> tuple[list[str], tuple[str, ...]]:
        """Its live sites, oldest first, and the pools that its retired sites may have had."""
        if region not in self._members:
            groups = (g for g in self._topology.groups() if g.kind == "site" and g.region == region)
            live: list[str] = []
            lost: list[str] = []
            for site in sorted(groups, key=lambda group: group.number):
                if not site.retired:
                    live.append(site.name)
                else:
                    lost.append(pool_at(site.name))
            self._members[region] = live, tuple(lost)
        return self._members[region]

    def _forget(self, _changed: Group) -> None:
        self._members, self._sites, self._pools = {}, None, None
