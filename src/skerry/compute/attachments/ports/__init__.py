"""A server's stored ports, and its place in its project's own security groups."""

from collections import Counter
from typing import NamedTuple

from skerry.compute.agents.protocol import Blueprint
from skerry.compute.attachments.addresses.network import network_of
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import making, memberships, promises, rows, ways_out
from skerry.compute.attachments.ports.checks import check as check
from skerry.compute.orders import LaunchOrder
from skerry.mapper import Reader, Transaction, replace
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS
from skerry.models.plans import Network, Plan, Subnet
from skerry.models.ports import KnownNames, NicSetup, Port, PortRow
from skerry.models.servers import Server, ServerFlavor
from skerry.networks import doubts, shares
from skerry.networks.blocks import spans
from skerry.networks.blocks.holding import fitting
from skerry.networks.blocks.seeking import was_just_sought
from skerry.networks.protocol import Lack, Readiness
from skerry.networks.subnets import parse_address
from skerry.runtime.errors import Conflict, Forbidden, Invalid, Unavailable


class _Offer(NamedTuple):
    known: KnownNames
    # None for a server whose only NIC is its `address`.
    ports: tuple[Port, ...] | None
    groups: memberships.Groups
    is_sure_of_groups: bool
    outlets: ways_out.Outlets


def offer(
    tx: Transaction, site: SiteFacts, order: LaunchOrder, flavor: ServerFlavor, hosts: list[str]
) -> list[_Offer] | None:
    if (known := order.known) is None:
        return None
    with shares.naming(site.settings.site):
        if known.promised:
            nics = tuple(nic for nic in order.nics if nic.port_id not in known.promised)
            order = replace(order, nics=nics)
        nics = order.nics
        plan = making.plan_for(tx, known.project_id, nics, known.version) if nics else None
        own, is_sure = memberships.for_launch(tx, known)
        groups = {name: name for name in order.security_groups if name in FIXED_GROUPS} | own
        groups = groups or {DEFAULT_GROUP: DEFAULT_GROUP}
        if plan is None:
            return [_Offer(known, None, groups, is_sure, {})] * len(hosts)
        columns = _ports_for(tx, site, order, known, plan, groups, len(hosts))
    guests = list(zip(hosts, zip(*columns, strict=False), strict=False))
    outlets = ways_out.offer(tx, site, known.project_id, guests, order.min_count)
    return [
        _Offer(known, ports, groups, is_sure, new)
        for (_, ports), new in zip(guests, outlets, strict=False)
    ]


def _ports_for(
    tx: Transaction,
    site: SiteFacts,
    order: LaunchOrder,
    known: KnownNames,
    plan: Plan,
    groups: memberships.Groups,
    count: int,
) -> list[list[Port]]:
    """For each NIC, a port for as many servers as can have one."""
    project_id, columns = known.project_id, []
    taken = {(nic.network_id, nic.address) for nic in order.nics}
    nics_on = Counter(nic.network_id for nic in order.nics)
    for nic in order.nics:
        if nic.port_id:
            columns.append([free_port(tx, site, project_id, nic.port_id).port])
            continue
        drafts = making.draft_ports(
            tx, site, project_id, plan, nic, count * nics_on[nic.network_id]
        )
        if drafts and not drafts[0].address:
            message = f"Network {nic.network_id} requires a subnet in order to boot instances on."
            raise shares.unready(Readiness(project_id), message, Invalid, tries=1)
        drafts = [d for d in drafts if nic.address or (d.network_id, d.address) not in taken]
        if len(drafts := drafts[:count]) < count:
            is_all = nic.network_id not in plan.items or was_just_sought(
                tx, project_id, nic.network_id
            )
            if len(drafts) < order.min_count or not is_all:
                raise making.too_few(site, project_id, _lack(order, plan, nic.network_id, count))
        taken |= {(draft.network_id, draft.address) for draft in drafts}
        columns.append([memberships.new_port_in(draft, groups) for draft in drafts])
    return columns


def _lack(order: LaunchOrder, plan: Plan, network_id: str, count: int) -> Lack:
    """All that a launch takes from that network's pools."""
    wanted = [nic.address for nic in order.nics if nic.network_id == network_id]
    pools, each = fitting(plan, Lack(network_id)), wanted.count("")
    named = sum(spans.has(pools, int(parse_address(address))) for address in wanted if address)
    return Lack(network_id, least=order.min_count * each + named, most=count * each + named)


def free_port(
    tx: Transaction, site: SiteFacts, project_id: str, port_id: str, request_id: str = ""
) -> PortRow:
    """One that a server can be given. It may be promised to that request."""
    row = tx.get(PortRow, port_id)
    if row is None or row.project_id != project_id:
        doubts.require_not_moved(tx, site.settings.site, port_id, project_id)
        raise Invalid(f"Port {port_id} could not be found. Nothing was done.")
    doubts.require_still_here(tx, row)
    promises.require_none(tx, port_id, request_id)
    if row.server_id:
        raise Conflict(f"Port {port_id} is still in use. Nothing was done.")
    if not row.port.address:
        raise Invalid(f"Port {port_id} requires a FixedIP in order to be used.")
    return row


def reserve(tx: Transaction, server: Server, offered: _Offer) -> Server:
    project_id = server.project_id
    if offered.known.project_id != project_id:
        raise Forbidden("A server takes only its own project's ports and groups.")
    if offered.known.groups and not offered.is_sure_of_groups:
        shares.join(tx, project_id)
        for group_id in offered.known.groups:
            shares.look_again(tx, project_id, group_id)
    if offered.ports is None:
        return memberships.put_first_port_in(tx, server, offered.groups)
    ways_out.reserve(tx, server, server.host or "", offered.outlets)
    ports = tuple(attach(tx, server, port) for port in offered.ports)
    return replace(memberships.put_first_port_in(tx, server, {}), ports=ports)


def attach(tx: Transaction, server: Server, port: Port) -> Port:
    """A free port or a draft. It is the caller's to add to the server."""
    if port.can_follow or not port.is_lasting:
        port = making.finished(tx, server.project_id, port)
    return rows.put_port(tx, server.project_id, rows.stamped(tx, port), server.id).port


def release(tx: Transaction, server: Server) -> Server:
    if not (server.ports or server.own_groups):
        return server
    for port in server.ports:
        rows.let_go(tx, server.id, port.id)
    shares.hold(tx, server.project_id, server.id, dict(server.own_groups).keys(), set())
    return replace(server, ports=(), own_groups=())


def describe(reader: Reader, site: SiteFacts, server: Server, blueprint: Blueprint) -> Blueprint:
    def setup(port: Port) -> NicSetup:
        if port.is_on_site_network:
            own = NicSetup(port.mac, port.address, *network_of(site.settings, site.number))
            return replace(own, name_servers=site.settings.name_servers)
        if (plan := shares.copy_of(reader, server.project_id)) is None:
            raise Unavailable("The site has yet to hear of the project's networks.")
        network, subnet = plan.find(Network, port.network_id), plan.find(Subnet, port.subnet_id)
        if network is None or subnet is None:
            raise Conflict(f"The subnet of port {port.id} has been deleted.")
        details = network.mtu, subnet.name_servers, subnet.routes
        return NicSetup(port.mac, port.address, subnet.cidr, subnet.gateway, *details)

    return replace(blueprint, ports=tuple(map(setup, server.ports)))
