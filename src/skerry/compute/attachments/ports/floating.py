"""The transactions that give a project floating addresses, and bind those to its ports."""

from ipaddress import IPv4Network

from msgspec import UNSET

from skerry.compute.attachments.addresses.network import network_of
from skerry.compute.attachments.interface import SiteFacts
from skerry.compute.attachments.ports import making, orders, reads, rows
from skerry.compute.attachments.ports.guards import labelled, own_row, require_changeable
from skerry.compute.attachments.ports.orders import Done, FloatingFields
from skerry.directory import Caller
from skerry.mapper import Transaction, replace
from skerry.models.plans import Router, Subnet
from skerry.models.ports import Floating, FloatingRow, PortRow
from skerry.models.servers import new_id
from skerry.networks import edits, ids, shares
from skerry.networks.blocks.seeking import none_free
from skerry.networks.protocol import Lack, Readiness
from skerry.runtime.errors import Conflict, Invalid, NotFound


def make(tx: Transaction, site: SiteFacts, caller: Caller, order: orders.MakeFloating) -> Done:
    caller.require("member", order.project_id)
    shares.require_room(tx, order.project_id, "floatingip")
    if not (free := making.site_addresses(tx, site, order.address)):
        raise none_free(Lack(ids.EXTERNAL_NETWORK))
    floating = Floating(id=new_id(site.number, tx.now_ms, tx.random), address=free[0])
    row = FloatingRow(id=floating.id, project_id=order.project_id, floating=floating)
    return _with_fields(tx, site, caller, row, order.fields)


def edit(tx: Transaction, site: SiteFacts, caller: Caller, order: orders.EditFloating) -> Done:
    row = own_row(tx, site, caller, FloatingRow, order.floating_id)
    if at := tx.get(PortRow, row.port_id):
        stays = order.fields is not None and order.fields.port_id in (UNSET, row.port_id)
        require_changeable(tx, at.server_id, is_enforced=not stays)
    if order.fields is not None:
        return _with_fields(tx, site, caller, row, order.fields)
    server = rows.delete_floating(tx, row)
    return Done(servers=(server,) if server else ())


def _with_fields(
    tx: Transaction, site: SiteFacts, caller: Caller, row: FloatingRow, fields: FloatingFields
) -> Done:
    floating = replace(labelled(row.floating, fields), updated_at=tx.now_ms, changed_at=tx.revision)
    port_id, servers = row.port_id if fields.port_id is UNSET else fields.port_id, []
    at = own_row(tx, site, caller, PortRow, port_id) if port_id else None
    if fields.fixed_address not in ("", at and at.port.address):
        raise Invalid(f"Name a port that has the address {fields.fixed_address}.")
    if port_id != row.port_id:
        floating = replace(floating, needs=_way_to(tx, site, row.project_id, at) if at else ())
        servers.append(rows.unbind(tx, row))
    row = rows.put_floating(tx, replace(row, floating=floating, port_id=port_id))
    if at:
        port = rows.stamped(tx, replace(at.port, floating=floating))
        servers.append(rows.change_port(tx, at, port))
    return Done(floating=reads.bound(tx, row), servers=tuple(filter(None, servers)))


def _way_to(tx: Transaction, site: SiteFacts, project_id: str, at: PortRow) -> tuple[str, str]:
    """The router and its interface through which the port is reached."""
    if at.project_id != project_id:
        raise Invalid(f"Port {at.id} belongs to another project. Nothing was done.")
    if at.port.floating:
        raise Conflict(f"Port {at.id} already has a floating address. Nothing was done.")
    require_changeable(tx, at.server_id)
    plan = shares.confirmed_copy(tx, project_id)
    interface = plan.interface_on(at.port.subnet_id)
    router = interface and plan.find(Router, interface.router_id)
    if not (interface and router and router.has_gateway):
        tries = int(not at.port.is_on_site_network)
        raise shares.unready(Readiness(project_id), no_way_to(at.id).message, NotFound, tries)
    inside = edits.required(plan, Subnet, interface.subnet_id).cidr
    outside = network_of(site.settings, site.number).cidr
    if IPv4Network(inside).overlaps(IPv4Network(outside)):
        raise Invalid(f"The port's subnet {inside} overlaps with its site's network, {outside}.")
    making.require_open(project_id, plan, router.id, interface.id)
    return router.id, interface.id


def no_way_to(port_id: str) -> NotFound:
    return NotFound(
        f"External network {ids.EXTERNAL_NETWORK} is not reachable from the subnet of port "
        f"{port_id}. Nothing was done. That takes a router with a gateway, on your own network."
    )
