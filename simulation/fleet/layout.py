"""The shape of a simulated fleet, and the fleet map that follows from it."""

import hashlib
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from simulation.world.network import certified_key
from skerry.compute.orders import HostSpec
from skerry.lab.geography import region_centres, site_position
from skerry.net.topology import INDEX_PARTS, Group, Member
from skerry.operator.install.index_places import choose_index_regions


@dataclass(frozen=True)
class Layout:
    """Sites are dealt to regions in runs: with six sites and two regions, three and three."""

    sites: int = 3
    regions: int = 1
    replicas: int = 3
    region_replicas: int = 3
    index_nodes: int = 2
    hosts: int = 2
    host_vcpus: int = 16
    host_ram_mb: int = 65_536
    host_disk_gb: int = 1_000
    boot_ms: int = 0
    geography: int = 1
    # How many API workers each node of a site starts with.
    workers: int = 0
    # As in a large fleet that 0.8.0 made. It takes three regions or more.
    splits_index: bool = False
    # How many servers each hub has. They are numbered after `sites`, whose last is their parent.
    hubs: tuple[int, ...] = ()

    def groups(self) -> list[Group]:
        groups = []
        places = enumerate(region_centres(self.geography, self.regions), start=1)
        centres = {f"region-{number:02}": centre for number, centre in places}
        with_index = choose_index_regions([], centres)
        for number, (region, centre) in enumerate(centres.items(), start=1):
            index_nodes = self.index_nodes if region in with_index else 0
            sites = [
                self._site(index + 1, region, centre, self.replicas)
                for index in range(self.sites)
                if index * self.regions // self.sites == number - 1
            ]
            members = tuple(
                member(f"{region}/node-{n + 1}", sites[n % len(sites)].name, n < index_nodes)
                for n in range(self.region_replicas)
            )
            groups += [*sites, Group(region, "region", number, region, members, True, centre)]
        parent = [group for group in groups if group.kind == "site"][-1]
        for number, servers in enumerate(self.hubs, self.sites + 1):
            hub = self._site(number, parent.region, centres[parent.region], min(servers, 3))
            groups.append(replace(hub, parent=parent.name))
        regions = [group for group in groups if group.kind == "region"]
        if self.splits_index:
            regions = [replace(r, index_parts=((r.name, r.number % INDEX_PARTS),)) for r in regions]
        return list({group.name: group for group in groups + regions}.values())

    def host_specs(self, site: str) -> list[HostSpec]:
        hubs = {f"site-{n:03}": servers for n, servers in enumerate(self.hubs, self.sites + 1)}
        return [
            HostSpec(f"{site}-host-{n:02}", self.host_vcpus, self.host_ram_mb, self.host_disk_gb)
            for n in range(1, hubs.get(site, self.hosts) + 1)
        ]

    def _site(self, number: int, region: str, centre: tuple[float, float], nodes: int) -> Group:
        name = f"site-{number:03}"
        members = tuple(member(f"{name}/node-{n + 1}", name) for n in range(nodes))
        position = site_position(self.geography, name, centre)
        return Group(name, "site", number, region, members, position=position)


def member(name: str, site: str, keeps_index: bool = False) -> Member:
    address = name.replace("/", ".") + ":1"
    public_key = signing_key(name).public_key().public_bytes_raw()
    certified = certified_key(name).public_key().public_bytes_raw(), 0
    return Member(name, site, address, address, keeps_index, (public_key,), certified_key=certified)


def signing_key(member_name: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(hashlib.sha256(member_name.encode()).digest())
