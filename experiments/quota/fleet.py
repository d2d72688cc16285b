"""The event model's fleet, and how long a note or a commit takes there.

Links have the lab's round trips. A lost packet costs what it costs a quiet TCP connection, and an
urgent note, which is sent twice, must lose both copies.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from itertools import pairwise

from skerry.lab.bench.family import Geography
from skerry.lab.geography import round_trip_ms
from skerry.net.mesh import Mesh
from skerry.net.topology import Group, Member, Topology
from skerry.quota.atlas import Atlas
from skerry.recovery.deposits import quorums

SITE_COMMIT_S = 0.002
LOSS = 0.01
RTO_FLOOR_S = 0.2


@dataclass(frozen=True)
class Costs:
    """The times were measured on real processes (journal/design/quota-datagrams.md)."""

    # Sites that the mesh does not join talk through the doors of their two regions.
    relays: bool = True
    # An urgent note also goes straight to its receiver, as two datagrams.
    datagrams: bool = True
    # What a ledger has written leaves only once two trustees have stored it.
    deposits: bool = True
    # A note's hops inside its two sites, by TCP and as a datagram.
    post_hops_ms: float = 1.9
    datagram_hops_ms: float = 1.0
    # A leader's time for a launch, half before it has its rights and half after.
    leader_ms: float = 0.4
    # The rest of a launch that has its rights: HTTP, the way to the leader and the commit.
    launch_ms: float = 3.0
    # For a bulletin to get its turn and spread, in a simulation (journal/design/quota-map.md).
    map_delay_s: float = 15.0


# Only the wait for rights, on links that join every pair. Figures up to 0.6.0 were taken this way.
FREE = Costs(False, False, False, 0.0, 0.0, 0.0, 0.0)


class Fleet:
    def __init__(self, geography: Geography, costs: Costs = FREE) -> None:
        self.costs = costs
        self.sites = [f"site-{n + 1:03}" for n in range(len(geography.positions))]
        self.positions = dict(zip(self.sites, geography.positions, strict=True))
        places = defaultdict(list)
        for name, region in zip(self.sites, geography.regions, strict=True):
            places[f"region-{region + 1:02}"].append(name)
        self.regions, self.groups, self.commit_s = list(places), [], {}
        for number, (region, sites) in enumerate(places.items()):
            for name in sites:
                self._add(name, "site", len(self.groups), region, [name] * 3)
            leader, *others = housing = sites[-5:]
            self.positions[region] = self.positions[leader]
            to_followers = sorted(self._round_trip_s(leader, other) for other in others)
            self.commit_s[region] = to_followers[len(others) // 2 - 1] + SITE_COMMIT_S
            self._add(region, "region", number, region, housing)
        self.numbers = {group.name: group.number for group in self.groups}
        self._topology = topology = Topology(self.groups)
        self.deposit_s = {r: self._deposit_s(r) for r in self.regions if costs.deposits}
        self.atlas_of = cache(lambda ledger: Atlas(Topology(self.groups), lambda _: ledger))
        self._mesh_of = cache(lambda region: Mesh(topology.names_in(region)[0], topology))

    def region_of(self, site: str) -> str:
        return self._topology.group(site).region

    def way(self, sender: str, receiver: str) -> list[str]:
        """The places that a post passes, with both of its ends."""
        source, target = map(self._topology.group, (sender, receiver))
        if not self.costs.relays or source.region == target.region:
            return [sender, receiver]
        doors = self._mesh_of(source.region).region_doors_to(target.region)
        relays = [self._topology.member(door).site for door, *_ in doors if door]
        return list(dict.fromkeys((sender, *relays, receiver)))

    def transit_s(self, way: list[str], is_urgent: bool, chance: Callable[[], float]) -> float:
        costs = self.costs
        if is_urgent and costs.datagrams and chance() >= LOSS**2:
            return self._round_trip_s(way[0], way[-1]) / 2 + costs.datagram_hops_ms / 1000
        delay_s = costs.post_hops_ms / 1000
        for one, other in pairwise(way):
            delay_s += (round_trip_s := self._round_trip_s(one, other)) / 2
            while chance() < LOSS ** (1 + is_urgent):
                delay_s += RTO_FLOOR_S + round_trip_s
        return delay_s

    def _add(self, name: str, kind: str, number: int, region: str, housing: list[str]) -> None:
        members = tuple(Member(f"{name}/{n}", site, "", "") for n, site in enumerate(housing))
        is_region, at = kind == "region", self.positions[name]
        group = Group(name, kind, number, region, members, is_region, at, has_enrolled=True)
        self.groups.append(group)

    def _deposit_s(self, region: str) -> float:
        trustees = tuple(quorums.candidates(self._topology, region)[: quorums.MOST_TRUSTEES])
        trips_s = sorted(self._round_trip_s(region, site) for site in trustees)
        return trips_s[quorums.to_store(trustees) - 1] + SITE_COMMIT_S

    def _round_trip_s(self, one: str, other: str) -> float:
        return round_trip_ms(self.positions[one], self.positions[other]) / 1000
