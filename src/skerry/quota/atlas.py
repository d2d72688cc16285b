"""The fleet map, as the quota protocol reads it."""

from collections.abc import Callable

from skerry.net.topology import Group, Topology

# What a round trip costs besides the distance that it covers.
ACCESS_MS = 20.0


class Atlas:
    def __init__(
        self,
        topology: Topology,
        ledger_of: Callable[[str], str],
        is_out_of_reach: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self.ledger_of, self.is_out_of_reach = ledger_of, is_out_of_reach
        self._topology = topology
        self._regions: dict[str, list[str]] | None = None
        topology.watch(self._forget)

    @property
    def regions(self) -> dict[str, list[str]]:
        """The live sites of each region that has any. The first is its hub."""
        if self._regions is None:
            self._regions = {}
            for site in self._topology.sites():
                self._regions.setdefault(site.region, []).append(site.name)
        return self._regions

    def sites(self) -> list[str]:
        return [site.name for site in self._topology.sites()]

    def retired(self) -> tuple[str, ...]:
        return tuple(group.name for group in self._topology.groups() if group.retired)

    def is_site(self, name: str) -> bool:
        """A live one, that this node knows of."""
        group = self._topology.find(name)
        return group is not None and group.kind == "site" and not group.retired

    def is_retired(self, name: str) -> bool:
        group = self._topology.find(name)
        return group is not None and group.retired

    def region_of(self, name: str) -> str:
        return self._topology.group(name).region

    def hub_of(self, region: str, centre: str) -> str:
        """Where a region's sites ask first: its oldest site, or else the project's centre."""
        if self.is_site(centre) and self.region_of(centre) == region:
            return centre
        return self.regions.get(region, [centre])[0]

    def round_trip_ms(self, one: str, other: str) -> float:
        return 0.0 if one == other else ACCESS_MS + self._topology.distance_ms(one, other)

    def _forget(self, _changed: Group) -> None:
        self._regions = None
