"""A lab's shape: its sites and processes, their addresses, and the machine that each runs on."""

import heapq
import math
import socket
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from skerry.compute.orders import HostSpec
from skerry.lab import geography
from skerry.lab.folder import Folder
from skerry.lab.reservations import PORTS_A_BLOCK, AddressBlock
from skerry.lab.settings import MAX_RELAYS, SITES_A_REGION, Settings
from skerry.lab.wan.routes import Place, Route, Wan
from skerry.net.mesh import MAX_PEERS
from skerry.node.config import parse_address
from skerry.node.private_files import write_private
from skerry.operator.install.inventory import Inventory, Machine, Site
from skerry.runtime.errors import Invalid

SMALLEST_FIVE_NODE_REGION = 7
MOST_NODES_A_HUB = 3
# A hub takes the parent with the fewest hubs among so many of the nearest.
NEAREST_PARENTS = 3
# A large site that has so many nodes is given a further region's only for want of another.
CROWDED_SITE = 10
SITES_A_RELAY = 60
# A link takes two descriptors, and a process may be limited to 20,000.
LINKS_A_RELAY, LINKS_AND_NODES_A_RELAY = 7500, 9500
LINKS_A_SITE_IF_LARGE = 80
# Mostly those that nodes open to whoever they call often. Under faults, 48 sites had over 140 each.
OTHER_LINKS_A_SITE = 250
# Over several machines. Firewalls between them need to pass only these.
MACHINE_PORTS = range(7000, 16384)


class Hub(NamedTuple):
    servers: int
    # By default, a near large site with few hubs.
    parent: str | None = None


class Plan(Struct):
    settings: Settings
    block: AddressBlock
    demo_password: str
    sites: list[Site] = []
    processes: list[Machine] = []
    machine_of: dict[str, int] = {}

    @classmethod
    def load(cls, folder: Folder) -> "Plan":
        try:
            return msgspec.json.decode(folder.plan.read_bytes(), type=cls)
        except msgspec.DecodeError as error:
            raise Invalid(f"{folder.plan} is not a lab's plan: {error}.") from None

    def save(self, folder: Folder) -> None:
        write_private(folder.plan, msgspec.json.encode(self))

    @property
    def inventory(self) -> Inventory:
        return Inventory(self.sites, self.processes)

    @property
    def regions(self) -> list[str]:
        return list(dict.fromkeys(site.region for site in self.sites))

    @property
    def relays(self) -> int:
        if self.settings.wan == "direct":
            return 0
        sites, regions = self.settings.sites, len(self.regions)
        # A site dials each site that it is joined to, and its nodes have two links to each region.
        links_a_site = sites + 2 * self.settings.replicas * regions
        links_a_site = LINKS_A_SITE_IF_LARGE if links_a_site > MAX_PEERS else links_a_site
        share = sites / max(len(self.settings.machines), 1)
        # The relays of each machine share out the listening for every node of the fleet.
        links = share * (links_a_site + OTHER_LINKS_A_SITE)
        needed = max(share / SITES_A_RELAY, links / LINKS_A_RELAY)
        needed = max(needed, (links + len(self.processes)) / LINKS_AND_NODES_A_RELAY)
        return self.settings.relays or min(math.ceil(needed), MAX_RELAYS)

    def on_machine(self, machine: int) -> list[Machine]:
        return [process for process in self.processes if self.machine_of[process.name] == machine]

    def is_beside_a_node(self, agent: Machine) -> bool:
        """Of its own site. On a single machine, each process stands for a machine of its own.

        A hub's nodes run on its first hosts.
        """
        nodes = (f"{agent.site}/node-{n}" for n in range(1, self.settings.replicas + 1))
        if next(site.parent for site in self.sites if site.name == agent.site):
            return int(agent.hosts[0].name.rpartition("-")[2]) <= MOST_NODES_A_HUB
        beside = (self.machine_of[node] == self.machine_of[agent.name] for node in nodes)
        return bool(self.settings.machines) and any(beside)

    def source_ips(self) -> dict[str, str]:
        return {site.name: self.block.ip(n) for n, site in enumerate(self.sites, 1)}

    def wan(self) -> Wan:
        ips = self.source_ips()
        places = [Place(s.name, ips[s.name], (s.position[0], s.position[1])) for s in self.sites]
        resolved = {host: socket.gethostbyname(host) for host in self.settings.machines}
        routes = []
        for node in self.processes:
            if node.wan_address:
                host, port = parse_address(node.address)
                target = resolved.get(host, host), port
                routes.append(Route(node.site, parse_address(node.wan_address), target))
        return Wan(places, routes, self.relays, self.settings.loss, self.settings.seed)


def region_sizes(settings: Settings) -> list[int]:
    regions = settings.regions or max(1, round(settings.sites / SITES_A_REGION))
    if regions > settings.sites:
        raise Invalid(f"{settings.sites} sites cannot fill {regions} regions.")
    size, larger = divmod(settings.sites, regions)
    return [size + (number < larger) for number in range(regions)]


def extend(
    plan: Plan, sites_by_region: dict[int, int], api_ports: list[int], hub: Hub | None = None
) -> None:
    """Add that many sites to each region, by number, founding the regions that are new."""
    seed, old_regions = plan.settings.seed, plan.regions
    centres = geography.region_centres(seed, max(sites_by_region))
    builder = _Builder(plan, iter(api_ports))
    sites: dict[Site, int] = {}
    for number, count in sites_by_region.items():
        for _ in range(count):
            name = f"site-{(turn := len(plan.sites) + len(sites) + 1):03}"
            position = geography.site_position(seed, name, centres[number - 1])
            servers = hub.servers if hub else _servers_at(plan.settings, turn)
            sites[Site(name, _region_name(number), position)] = servers
    large = [site for site in plan.sites if not site.parent]
    large += [site for site, servers in sites.items() if not servers]
    hubs_of = Counter(site.parent for site in plan.sites)
    for site, servers in sites.items():
        if servers:
            parent = (hub and hub.parent) or _parent_for(site, large, hubs_of)
            hubs_of[parent] += 1
            builder.add_site(replace(site, parent=parent), servers, is_apart=hub is not None)
        else:
            builder.add_site(site, plan.settings.hosts, is_apart=False)
    for number in sites_by_region:
        if _region_name(number) not in old_regions:
            builder.add_region(_region_name(number), centres[number - 1])


def _servers_at(settings: Settings, number: int) -> int:
    """0 at a large site. Those are spread evenly, beginning with the first."""
    large, sites = settings.large_sites, settings.sites
    if large is None or number > sites or (number - 1) * large % sites < large:
        return 0
    hubs_before = number - 2 - (number - 1) * large // sites
    return settings.hub_sizes[hubs_before % len(settings.hub_sizes)]


def _parent_for(hub: Site, large: list[Site], hubs_of: Counter[str]) -> str:
    near = [site for site in large if site.region == hub.region] or large
    nearest = heapq.nsmallest(NEAREST_PARENTS, near, lambda s: math.dist(s.position, hub.position))
    return min((site.name for site in nearest), key=hubs_of.__getitem__)


def _region_name(number: int) -> str:
    return f"region-{number:02}"


class _Builder:
    def __init__(self, plan: Plan, api_ports: Iterator[int]) -> None:
        self._plan, self._settings, self._api_ports = plan, plan.settings, api_ports
        self._numbers = {site.name: number for number, site in enumerate(plan.sites, 1)}
        self._nodes_at = Counter(p.site for p in plan.processes if p.role != "agent")
        self._machine_ports = [iter(MACHINE_PORTS) for _ in plan.settings.machines]
        self._placed = self._hubs = 0

    def add_site(self, site: Site, servers: int, is_apart: bool) -> None:
        """With `is_apart`, each host has an agent of its own."""
        self._plan.sites.append(site)
        self._numbers[site.name] = len(self._plan.sites)
        # Consecutive processes go to consecutive machines, which keeps a site's replicas apart.
        nodes, turns = self._settings.replicas, self._settings.hub_nodes
        if site.parent:
            self._hubs += 1
            most = turns[(self._hubs - 1) % len(turns)] if turns else MOST_NODES_A_HUB
            nodes = min(servers, most, MOST_NODES_A_HUB)
        for number in range(1, nodes + 1):
            self._add_node(f"{site.name}/node-{number}", site.name, is_region=False)
        hosts = tuple(
            HostSpec(f"{site.name}-host-{number:02}", *self._settings.host_size)
            for number in range(1, servers + 1)
        )
        # A real host has an agent, a cache and a daemon of its own.
        is_real = self._settings.driver == "libvirt"
        shared = 1 if is_real or is_apart else max(1, len(hosts) - self._settings.lone_hosts)
        shares = [hosts[:shared], *((host,) for host in hosts[shared:])]
        for number, share in enumerate(shares, 1):
            name = f"{site.name}/agent" + f"-{number}" * (number > 1)
            self._plan.processes.append(Machine(name, "agent", site.name, hosts=share))
            self._plan.machine_of[name] = self._numbers[site.name] % self._machine_count

    def add_region(self, region: str, centre: geography.Position) -> None:
        """Its nodes stand at its most central large sites. With too few, it borrows others'."""

        def rank(site: Site) -> tuple[bool, bool, float]:
            is_crowded = self._nodes_at[site.name] >= CROWDED_SITE
            return is_crowded, site.region != region, math.dist(site.position, centre)

        sites = sorted((site for site in self._plan.sites if not site.parent), key=rank)
        own = sum(site.region == region for site in self._plan.sites)
        size = 5 if own >= SMALLEST_FIVE_NODE_REGION and len(sites) >= 5 else 3
        chosen = sorted(sites[:size], key=lambda s: (s.region != region, self._numbers[s.name]))
        for index in range(size):
            site = chosen[index % len(chosen)].name
            self._add_node(f"{region}/node-{index + 1}", site, is_region=True)

    @property
    def _machine_count(self) -> int:
        return max(len(self._settings.machines), 1)

    def _add_node(self, name: str, site: str, *, is_region: bool) -> None:
        turn = self._numbers[site] if self._settings.whole_sites else self._placed
        machine = turn % self._machine_count
        self._placed += 1
        block, slot = self._plan.block, self._nodes_at[site]
        self._nodes_at[site] += 1
        if 2 * slot >= PORTS_A_BLOCK:
            raise Invalid(f"{site} would hold too many regions' nodes. Use fewer regions.")
        ip = block.ip(self._numbers[site])
        if self._settings.machines:
            address = self._on_machine(machine)
            api = "" if is_region else f"https://{self._on_machine(machine)}"
        else:
            address = f"{ip}:{block.first_port + 2 * slot}"
            api = "" if is_region else f"http://127.0.0.1:{next(self._api_ports)}"
        wan = f"{ip}:{block.first_port + 2 * slot + 1}" if self._settings.wan == "relay" else ""
        self._plan.processes.append(
            Machine(name, "region" if is_region else "site", site, address, wan, api)
        )
        self._plan.machine_of[name] = machine

    def _on_machine(self, machine: int) -> str:
        port = next(self._machine_ports[machine], None)
        if port is None:
            raise Invalid("That is too many nodes for each machine. Name more machines.")
        return f"{self._settings.machines[machine]}:{port}"
