"""One project's ports, groups, networks and routers at a site, in the terms of its hosts."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from typing import NamedTuple

import msgspec

from skerry.compute import claims
from skerry.mapper import Reader, replace
from skerry.models import filters
from skerry.models.far_ports import EVERY_HOST, FarPage, FarPort, FarSite, ports_in
from skerry.models.filters import (
    FIXED_GROUPS,
    FarNic,
    Lease,
    Leg,
    Nic,
    Rule,
    SecurityGroup,
    collapsed,
    mac_block,
)
from skerry.models.hosts import MacBlock
from skerry.models.plans import Group, GroupRule, Network, Plan, Router, Spans, Subnet
from skerry.models.ports import Port
from skerry.models.servers import Server
from skerry.networks import rules
from skerry.networks.blocks import spans
from skerry.networks.shares import share_of
from skerry.networks.subnets import hosts_of, parse_address


class Wiring(NamedTuple):
    """All that filters depend on in a server."""

    # By their keys.
    ports: dict[str, Port]
    # Empty unless it has a stored port. The first is the one that its guest is meant to run on.
    hosts: tuple[str | None, ...]


def wiring_of(server: Server) -> Wiring | None:
    ports = {filters.port_key(server.id, port.id): port for port in server.ports}
    hosts = (server.host, *claims.hosts_of(server)) if ports else ()
    if server.address and (mac := server.mac):
        first = Port(
            id="", network_id="", mac=mac, address=server.address, groups=server.group_keys
        )
        ports = {server.id: first} | ports
    return Wiring(ports, hosts) if ports else None


def tunnel_block(reader: Reader, project_id: str, ports: Iterable[Port]) -> int | None:
    """No other project at the site has its block of MAC addresses, so none has its VXLAN ids."""
    steps = sorted({port.mac_step for port in ports if not port.is_on_site_network})
    held = filter(None, (reader.get(MacBlock, mac_block(project_id, step)) for step in steps))
    return next((each.number for each in held if each.project_id == project_id), None)


def vni_of(block: int, network: Network) -> int:
    return block << 8 | network.number


class ProjectFilters:
    """It is kept until the project's ports or plan change, as every host may ask for it."""

    def __init__(
        self,
        reader: Reader,
        project_id: str,
        servers: dict[str, Wiring],
        plan: Plan | None,
        unknown_groups: set[str],
        has_far_members: bool,
    ) -> None:
        """`unknown_groups` may have rules that the site has yet to hear of."""
        self.project_id, self.servers, self.plan = project_id, servers, plan or Plan()
        self._has_plan, self._unknown = plan is not None, unknown_groups
        self._ports = [port for _, each in sorted(servers.items()) for port in each.ports.values()]
        self._block = tunnel_block(reader, project_id, self._ports)
        self._has_far_members = has_far_members and self._block is not None
        self._far, self._sites, self._tied = _far_ports(reader, project_id, self.plan, self._ports)
        self._blocks, self._elsewhere = share_of(reader, project_id).blocks, dict[str, Spans]()
        self.unread_sites = _unread_sites(reader, project_id)
        self._rules = self._rules_by_group()
        self._remote = {rule.remote_group for listed in self._rules.values() for rule in listed}
        self._groups: dict[str, tuple[SecurityGroup, bytes]] = {}
        self._domains: dict[str, int] = {}
        self.is_unsure = bool(unknown_groups)
        routed = {key for key in self.hosts_on if self.plan.router_of(key)}
        # All that a host's part takes from it, beside that host's own servers.
        self.shared: object = (
            (plan, unknown_groups, self._block, self._has_far_members, self._blocks),
            (dict(self._far), self._sites, self._tied, self.unread_sites, dict(self.hosts_on)),
            [p for p in self._ports if p.network_id in routed or self._remote & set(p.groups)],
        )

    def follow(self, earlier: "ProjectFilters") -> None:
        """So that parts can see at once that they still hold."""
        if self.shared == earlier.shared:
            self.shared, self._groups = earlier.shared, earlier._groups
            self._domains, self._elsewhere = earlier._domains, earlier._elsewhere

    def knows(self, wiring: Wiring) -> bool:
        return self._has_plan or all(port.is_on_site_network for port in wiring.ports.values())

    def network_of(self, port: Port) -> Network | None:
        """None for the site's own, and for one that has gone."""
        return None if self._block is None else self.plan.find(Network, port.network_id)

    def vni(self, network: Network) -> int:
        assert self._block is not None
        return vni_of(self._block, network)

    def domain(self, network: Network) -> int:
        if network.id not in self._domains:
            self._domains[network.id] = min(map(self.vni, self.plan.networks_with(network.id)))
        return self._domains[network.id]

    def port(self, port: Port) -> filters.Port:
        network = self.network_of(port)
        closed = filters.Port(
            Nic(port.address, port.mac), network=self.vni(network) if network else None
        )
        if not (port.is_up and (network.is_up if network else port.is_on_site_network)):
            return closed
        subnet, lease = self.plan.find(Subnet, port.subnet_id), None
        if subnet and subnet.has_dhcp:
            length = int(subnet.cidr.partition("/")[2])
            lease = Lease(length, subnet.gateway, subnet.name_servers, subnet.routes)
        return replace(
            closed,
            groups=tuple(map(self._name, port.groups)),
            pairs=port.pairs and collapsed(port.pairs),
            is_open=network is not None and not port.has_security,
            lease=lease,
        )

    def groups(self, keys: set[str]) -> dict[str, tuple[SecurityGroup, bytes]]:
        """Those that are known, and those that their rules name, each with a digest."""
        remote = {rule.remote_group for key in keys for rule in self._rules.get(key, ())}
        known = sorted(filter(None, (keys | remote) - self._unknown))
        return {
            self._name(key): self._group(key)
            for key in known
            if self._has_plan or key in FIXED_GROUPS
        }

    def far_nics(self, network: Network, hosts: list[str]) -> tuple[FarNic, ...]:
        """Those on the far hosts that these are tied to."""
        asking = {EVERY_HOST, *hosts}
        ways = (port.way for port in self._far[network.id])
        return tuple(way for way in ways if not asking.isdisjoint(self._tied[way.nic.mac]))

    def far_sites(self, ways: Iterable[FarNic]) -> dict[str, str]:
        return {way.end: self._sites[way.end] for way in ways}

    def elsewhere(self, network: Network) -> Spans:
        if network.id not in self._elsewhere:
            own = self.plan.subnets_of(network.id)
            every = spans.joined((r.start, r.stop) for r in (hosts_of(s.cidr) for s in own))
            gateways = spans.of(int(parse_address(s.gateway)) for s in own if s.gateway)
            here = spans.union(self._blocks.get(network.id, ()), gateways)
            self._elsewhere[network.id] = spans.without(every, here)
        return self._elsewhere[network.id]

    @cached_property
    def hosts_on(self) -> dict[str, set[str]]:
        """By network."""
        found = defaultdict[str, set[str]](set)
        for wiring in self.servers.values():
            for port in (port for port in wiring.ports.values() if port.network_id):
                found[port.network_id].update(filter(None, wiring.hosts))
        return found

    def legs(self, router: Router, hosts: list[str]) -> tuple[Leg, ...]:
        addresses, behind = defaultdict(list), self.plan.subnets_behind(router.id)
        for subnet in behind:
            addresses[subnet.network_id].append(f"{subnet.gateway}/{subnet.cidr.partition('/')[2]}")
        neighbours, subnet_ids = defaultdict(list), {subnet.id for subnet in behind}
        for port in (port for port in self._ports if port.subnet_id in subnet_ids):
            neighbours[port.network_id].append(Nic(port.address, port.mac))
        for network in (each for each in self.plan.all(Network) if each.id in addresses):
            neighbours[network.id] += (way.nic for way in self.far_nics(network, hosts))
        return tuple(
            Leg(self.vni(network), tuple(addresses[network.id]), tuple(neighbours[network.id]))
            for network in self.plan.all(Network)
            if network.id in addresses
        )

    def _group(self, key: str) -> tuple[SecurityGroup, bytes]:
        if key not in self._groups:
            members, prefixes = [], defaultdict[int, list[str]](list)
            for port in (p for p in self._ports if key in self._remote and key in p.groups):
                if port.is_on_site_network:
                    members.append(Nic(port.address, port.mac))
                elif network := self.network_of(port):
                    own = [port.address] * self._proves(key, network, port.address)
                    prefixes[self.domain(network)] += *own, *port.pairs
            senders = [(at, each) for at in sorted(prefixes) for each in collapsed(prefixes[at])]
            named = [
                replace(rule, remote_group=rule.remote_group and self._name(rule.remote_group))
                for rule in self._rules.get(key, ())
            ]
            group = SecurityGroup(
                tuple(named), tuple(members), tuple(senders), self._far_senders(key)
            )
            self._groups[key] = group, hashlib.sha256(msgspec.msgpack.encode(group)).digest()
        return self._groups[key]

    def _far_senders(self, key: str) -> tuple[tuple[int, str], ...]:
        return tuple(
            (self.domain(network), prefix)
            for network in self.plan.all(Network)
            if key in self._remote and self._has_far_members
            for port in self._far[network.id]
            if key in port.groups and self._proves(key, network, port.way.nic.address)
            for prefix in port.prefixes
        )

    def _proves(self, key: str, network: Network, address: str) -> bool:
        """A subnet that is not routed may overlap one on another network of the same router.

        Hosts cannot tell two ports apart that have one address there, so both must be members.
        """
        return all(key in groups for groups in self._groups_at[self.domain(network), address])

    @cached_property
    def _groups_at(self) -> dict[tuple[int, str], list[tuple[str, ...]]]:
        """By domain and address: the groups of each port that has it."""
        found = defaultdict(list)
        for port in self._ports:
            if network := self.network_of(port):
                found[self.domain(network), port.address].append(port.groups)
        for network in self.plan.all(Network):
            for far in self._far[network.id]:
                found[self.domain(network), far.way.nic.address].append(far.groups)
        return found

    def _rules_by_group(self) -> dict[str, list[Rule]]:
        found = {name: list(fixed.rules) for name, fixed in FIXED_GROUPS.items()}
        found |= {group.id: [] for group in self.plan.all(Group)}
        for rule in self.plan.all(GroupRule):
            found[rule.group_id] += filter(None, [rules.enforced(rule)])
        return found

    def _name(self, key: str) -> str:
        return f"{self.project_id}/{key}"


def _unread_sites(reader: Reader, project_id: str) -> list[str]:
    """Those of which its hosts may know more than a restored site does."""
    if not reader.restored_at:
        return []
    pages, since = reader.query(FarPage).where(project_id=project_id).all(), reader.restored_at
    peers = reader.query(FarSite).where(project_id=project_id).all()
    read = {page.site for page in pages} - {page.site for page in pages if page.revision <= since}
    read |= {far.site for far in peers if far.is_heard and far.revision > since}
    return [far.site for far in peers if far.site not in read]


def _far_ports(
    reader: Reader, project_id: str, plan: Plan, own: list[Port]
) -> tuple[defaultdict[str, list[FarPort]], dict[str, str], dict[str, set[str]]]:
    """By network, with the site of each tunnel's end, and by MAC address the hosts tied to each.

    An address may have moved, so this site counts first, and then newer news.
    """
    found, sites, seen = defaultdict(list), {}, {port.mac for port in own}
    peers = reader.query(FarSite).where(project_id=project_id).all()
    heard, ties, tied = {far.site for far in peers if far.is_heard}, defaultdict(set), {}
    for far in peers:
        for tie in far.ties:
            ties[far.site, tie.far].add(tie.own)
    pages = reader.query(FarPage).where(project_id=project_id)
    for page in sorted(pages, key=lambda page: (page.site not in heard, -page.revision)):
        if page.revision > reader.restored_at and page.network_id in plan.items:
            for port in (port for port in ports_in(page.ports) if port.way.nic.mac not in seen):
                seen.add(port.way.nic.mac)
                sites[port.way.end] = page.site
                tied[port.way.nic.mac] = ties[page.site, page.host] | ties[page.site, EVERY_HOST]
                found[page.network_id].append(
                    port if page.site in heard else replace(port, groups=())
                )
    return found, sites, tied
