"""A lab's shape: its sites and processes, their addresses, and the machine that each runs on."""

import math
import socket
from collections import Counter
from collections.abc import Iterator

import msgspec
from msgspec import Struct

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
# Half of the small sites have one host, a quarter have two, and a quarter three to six.
SMALL_SITES_HOSTS = tuple(hosts for most in (3, 4, 5, 6) for hosts in (1, 2, 1, most))
SITES_A_RELAY = 60
# A link takes two descriptors, and a process may be limited to 20,000.
LINKS_A_RELAY, LINKS_AND_NODES_A_RELAY = 7500, 9500
LINKS_A_SITE_IF_LARGE = 80
# Mostly those that nodes open to whoever they call often. Under faults, 48 sites had over 140 each.
OTHER_LINKS_A_SITE = 250
# Over several machines. Firewalls between them need to pass only these.
MACHINE_PORTS = range(7000, 16384)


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
        """Of its own site. On a single machine, each process stands for a machine of its own."""
        nodes = (f"{agent.site}/node-{n}" for n in range(1, self.settings.replicas + 1))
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


def extend(plan: Plan, sites_by_region: dict[int, int], api_ports: list[int]) -> None:
    """Add that many sites to each region, by number, founding the regions that are new."""
    seed, old_regions = plan.settings.seed, plan.regions
    centres = geography.region_centres(seed, max(sites_by_region))
    builder = _Builder(plan, iter(api_ports))
    for number, count in sites_by_region.items():
        for _ in range(count):
            name = f"site-{len(plan.sites) + 1:03}"
            position = geography.site_position(seed, name, centres[number - 1])
            builder.add_site(Site(name, _region_name(number), position))
    for number in sites_by_region:
        if _region_name(number) not in old_regions:
            builder.add_region(_region_name(number), centres[number - 1])


def _region_name(number: int) -> str:
    return f"region-{number:02}"


class _Builder:
    def __init__(self, plan: Plan, api_ports: Iterator[int]) -> None:
        self._plan, self._settings, self._api_ports = plan, plan.settings, api_ports
        self._numbers = {site.name: number for number, site in enumerate(plan.sites, 1)}
        self._nodes_at = Counter(p.site for p in plan.processes if p.role != "agent")
        self._machine_ports = [iter(MACHINE_PORTS) for _ in plan.settings.machines]
        self._placed = 0

    def add_site(self, site: Site) -> None:
        self._plan.sites.append(site)
        self._numbers[site.name] = len(self._plan.sites)
        # Consecutive processes go to consecutive machines, which keeps a site's replicas apart.
        for number in range(1, self._settings.replicas + 1):
            self._add_node(f"{site.name}/node-{number}", site.name, is_region=False)
        hosts = tuple(
            HostSpec(f"{site.name}-host-{number:02}", *self._settings.host_size)
            for number in range(1, self._hosts_at(len(self._plan.sites)) + 1)
        )
        # A real host has an agent, a cache and a daemon of its own.
        is_real = self._settings.driver == "libvirt"
        shared = 1 if is_real else max(1, len(hosts) - self._settings.lone_hosts)
        shares = [hosts[:shared], *((host,) for host in hosts[shared:])]
        for number, share in enumerate(shares, 1):
            name = f"{site.name}/agent" + f"-{number}" * (number > 1)
            self._plan.processes.append(Machine(name, "agent", site.name, hosts=share))
            self._plan.machine_of[name] = self._numbers[site.name] % self._machine_count

    def add_region(self, region: str, centre: geography.Position) -> None:
        """Its nodes stand at its most central sites. A tiny region borrows its neighbours'."""
        sites = sorted(
            self._plan.sites, key=lambda s: (s.region != region, math.dist(s.position, centre))
        )
        own = sum(site.region == region for site in sites)
        size = 5 if own >= SMALLEST_FIVE_NODE_REGION else 3
        chosen = sorted(sites[:size], key=lambda s: (s.region != region, self._numbers[s.name]))
        for index in range(size):
            site = chosen[index % len(chosen)].name
            self._add_node(f"{region}/node-{index + 1}", site, is_region=True)

    def _hosts_at(self, number: int) -> int:
        """The large sites are spread evenly, beginning with the first."""
        large, sites = self._settings.large_sites, self._settings.sites
        if large is None or (number - 1) * large % sites < large:
            return self._settings.hosts
        larger_before = (number - 1) * large // sites
        return SMALL_SITES_HOSTS[(number - larger_before) % len(SMALL_SITES_HOSTS)]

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
