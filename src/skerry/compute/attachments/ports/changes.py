"""The transactions that make, change and delete a site's ports, and give them to servers."""

from collections.abc import Callable
from contextlib import suppress
from ipaddress import IPv4Network

from msgspec import UNSET

from skerry.compute.attachments import ports
from skerry.compute.attachments.addresses.network import network_of
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import (
    floating,
    making,
    memberships,
    moving,
    orders,
    promises,
    rows,
    ways_out,
)
from skerry.compute.attachments.ports.guards import labelled, own_row, require_changeable
from skerry.compute.attachments.ports.orders import Done, PortFields, PortOrder
from skerry.compute.launching import drivers
from skerry.compute.limits import MAX_NICS
from skerry.compute.servers.actions import visible_server
from skerry.compute.servers.lifecycle import DELETING
from skerry.compute.site.settings import reconciled_settings, settings_of
from skerry.directory import Caller
from skerry.identity import Tokens
from skerry.mapper import Homes, Transaction, replace
from skerry.models.filters import DEFAULT_GROUP
from skerry.models.hosts import Host
from skerry.models.ports import NicOrder, Port, PortRow
from skerry.models.servers import Server
from skerry.net.rpc import any_node
from skerry.networks import shares, subnets
from skerry.networks.protocol import Lack, Readiness
from skerry.runtime.errors import Conflict, Forbidden, Invalid, NoCapacity, NotFound

_TAKE_NICS = ("ACTIVE", "SHUTOFF", "PAUSED")
_TAKE_MORE = (
    orders.MakePort,
    orders.MovePort,
    orders.PromisePorts,
    orders.MakeFloating,
    orders.Attach,
)


def serve_changes(homes: Homes, tokens: Tokens, tell_at_once: Callable[[], None]) -> None:
    number = homes.topology.group(homes.site).number

    def change(tx: Transaction, asked: tuple[str, PortOrder]) -> Done:
        caller, order = tokens.check(asked[0]), asked[1]
        if not isinstance(order, orders.Regroup | orders.SetFirstGroups):
            reconciled_settings(tx, homes.site, isinstance(order, _TAKE_MORE))
        site = SiteFacts(number, settings_of(tx, homes.site))
        if isinstance(order, orders.MakePort | orders.MakeFloating) and tx.peer.site != homes.site:
            tell_at_once()
        match order:
            case orders.MakePort():
                return _make(tx, site, caller, order)
            case orders.MovePort():
                asked_for = order.port_id, order.request_id
                owner = own_row(tx, site, caller, PortRow, *asked_for).project_id
                row = ports.free_port(tx, site, owner, *asked_for)
                moving.freeze(tx, row, homes.site, order.site, order.request_id)
                return Done()
            case orders.PromisePorts() | orders.EndPromises():
                return _promise(tx, site, caller, order)
            case orders.EditPort():
                row = own_row(tx, site, caller, PortRow, order.port_id)
                return _edit(tx, site, row, order.fields)
            case orders.MakeFloating():
                return floating.make(tx, site, caller, order)
            case orders.EditFloating():
                return floating.edit(tx, site, caller, order)
        server = visible_server(tx, caller, order.server_id)
        caller.require("member", server.project_id)
        if server.task == DELETING:
            raise Conflict(f"Instance {server.id} is being deleted. Nothing was done.")
        require_changeable(tx, server.id)
        if isinstance(order, orders.Attach | orders.Detach):
            _require_takes_nics(tx, caller, server)
        match order:
            case orders.Attach():
                server = attach(tx, site, server, order.nic, order.version)
            case orders.Detach():
                server = _detach(tx, server, order.port_id)
            case orders.Regroup():
                server = _regroup(tx, server, order.key, order.is_leaving)
            case orders.SetFirstGroups():
                groups = memberships.named(tx, server.project_id, order.groups, server.all_groups)
                server = memberships.put_first_port_in(tx, server, groups)
        return Done(servers=(rows.save_server(tx, server),))

    homes.serve_write(orders.CHANGE, change, any_node)


def _make(tx: Transaction, site: SiteFacts, caller: Caller, order: orders.MakePort) -> Done:
    project_id, fields = order.project_id, order.fields
    caller.require("member", project_id)
    # A site's first addresses bring an allowance, so it asks for those first.
    draft = _draft(tx, site, project_id, order.nic, order.version)
    shares.require_room(tx, project_id, "port")
    port = replace(draft, is_lasting=True, is_pinned=order.is_pinned)
    has_security = port.has_security if fields.has_security is UNSET else fields.has_security
    if fields.groups is UNSET and has_security:
        fields = replace(fields, groups=(DEFAULT_GROUP,))
    port = making.finished(tx, project_id, _with_fields(tx, site, project_id, port, fields))
    return Done(rows.put_port(tx, project_id, port))


def _promise(
    tx: Transaction,
    site: SiteFacts,
    caller: Caller,
    order: orders.PromisePorts | orders.EndPromises,
) -> Done:
    caller.require("member")
    for port_id in order.port_ids:
        if isinstance(order, orders.EndPromises):
            row = tx.get(PortRow, port_id)
            if row and row.project_id == caller.project_id:
                promises.end(tx, port_id, order.request_id)
            continue
        row = ports.free_port(tx, site, caller.project_id, port_id, order.request_id)
        moving.require_can_follow(row, site.settings.site, order.site or "another site")
        promises.make(tx, port_id, order.request_id)
        if order.has_key and not order.site:
            rows.put_port(tx, row.project_id, replace(row.port, has_been_sought=True))
    return Done()


def _draft(tx: Transaction, site: SiteFacts, project_id: str, nic: NicOrder, version: int) -> Port:
    plan = making.plan_for(tx, project_id, [nic], version)
    if not (drafts := making.draft_ports(tx, site, project_id, plan, nic)):
        raise making.too_few(site, project_id, Lack(nic.network_id, nic.subnet_id))
    return drafts[0]


def _edit(tx: Transaction, site: SiteFacts, row: PortRow, fields: PortFields | None) -> Done:
    port = _with_fields(tx, site, row.project_id, row.port, fields) if fields else None
    is_enforced = port is None or _enforced_parts(port) != _enforced_parts(row.port)
    require_changeable(tx, row.server_id, is_enforced)
    holder = tx.get(Server, row.server_id)
    if port is None and holder and (holder.power == "suspended" or holder.task == "suspending"):
        raise Conflict(f"Instance {holder.id} is suspended, and needs that NIC. Nothing was done.")
    server = rows.change_port(tx, row, port)
    return Done(tx.get(PortRow, row.id), servers=(server,) if server else ())


def _enforced_parts(port: Port) -> tuple[object, ...]:
    return set(port.groups), port.pairs, port.has_security, port.is_up


def _with_fields(
    tx: Transaction, site: SiteFacts, project_id: str, port: Port, fields: PortFields
) -> Port:
    names = ("name", "pairs", "has_security", "is_up")
    given = {name: value for name in names if (value := getattr(fields, name)) is not UNSET}
    port = replace(labelled(port, fields), **given)
    if fields.groups is not UNSET:
        groups = memberships.named(tx, project_id, fields.groups, memberships.groups_of(port))
        port = memberships.port_in(port, groups)
    pairs = list(map(subnets.parse_network, port.pairs))
    if len(set(pairs)) < len(pairs):
        raise Invalid("An allowed address pair is given twice. Nothing was done.")
    if port.is_on_site_network:
        shared = IPv4Network(network_of(site.settings, site.number).cidr)
        if not port.has_security or (fields.pairs and any(map(shared.overlaps, pairs))):
            raise Forbidden(
                f"Other projects share {shared}, so a port there keeps its port security, and has "
                "no allowed address pair in that range. Nothing was done. Use your own network."
            )
    if not port.has_security and (port.groups or port.pairs):
        raise Conflict(
            "A port with security groups or allowed address pairs needs port security. Nothing "
            "was done."
        )
    return rows.stamped(tx, port)


def _require_takes_nics(tx: Transaction, caller: Caller, server: Server) -> None:
    if server.locked and not caller.is_admin:
        raise Conflict(f"Instance {server.id} is locked. Nothing was done. Unlock it first.")
    if server.status not in _TAKE_NICS or server.task:
        raise Conflict(
            f"Cannot change the interfaces of instance {server.id} while it is "
            f"{server.task or server.status}. Nothing was done."
        )
    host = tx.get(Host, server.host or "")
    if host and host.real_guests and not drivers.can_run(host, "networked"):
        raise Conflict(f"The host of instance {server.id} gives no guest a NIC. Nothing was done.")


def attach(
    tx: Transaction,
    site: SiteFacts,
    server: Server,
    nic: NicOrder,
    version: int,
    is_late: bool = False,
) -> Server:
    """A late one can no longer be refused, so it makes do with its host's shared outlet."""
    if len(server.ports) + bool(server.address) >= MAX_NICS:
        raise Invalid(f"A server has at most {MAX_NICS} NICs. Nothing was done.")
    if nic.port_id:
        port = ports.free_port(tx, site, server.project_id, nic.port_id).port
    elif not (port := _draft(tx, site, server.project_id, nic, version)).address:
        message = f"Network {nic.network_id} has no subnet. Nothing was done."
        raise shares.unready(Readiness(server.project_id), message, Invalid, tries=1)
    else:
        port = memberships.new_port_in(port, memberships.for_next_nic(server))
    with suppress(*[NoCapacity] * is_late):
        ways_out.secure(tx, server, server.host or "", [port])
    if not server.has_nic:
        server = memberships.put_first_port_in(tx, server, {})
    return replace(server, ports=(*server.ports, ports.attach(tx, server, port)))


def _detach(tx: Transaction, server: Server, port_id: str) -> Server:
    left = tuple(port for port in server.ports if port.id != port_id)
    if left == server.ports:
        raise NotFound(f"The server has no port with the id {port_id[:255]}.")
    rows.let_go(tx, server.id, port_id)
    return replace(server, ports=left)


def _regroup(tx: Transaction, server: Server, key: str, is_leaving: bool) -> Server:
    project_id, held = server.project_id, server.all_groups
    if is_leaving and key not in held:
        raise NotFound(f"Server {server.id} is not in the security group {key}.")
    if not (is_leaving or all(port.has_security for port in server.ports)):
        raise Invalid(f"A port of server {server.id} has no port security, so it takes no group.")

    def after(groups: memberships.Groups) -> memberships.Groups:
        keys = [each for each in (*groups, key) if not (is_leaving and each == key)]
        return memberships.named(tx, project_id, keys, held)

    changed = [memberships.port_in(p, after(memberships.groups_of(p))) for p in server.ports]
    saved = [rows.put_port(tx, project_id, rows.stamped(tx, p), server.id).port for p in changed]
    if server.address or not server.ports:
        server = memberships.put_first_port_in(tx, server, after(memberships.first_groups(server)))
    return replace(server, ports=tuple(saved))
