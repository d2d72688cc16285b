"""A server's ports, as Nova shows, attaches and detaches them."""

from typing import Annotated, Any

from msgspec import Meta, field

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Key
from skerry.api.compute.servers import fetch
from skerry.api.messages import Response, json_response
from skerry.api.network import model, port_changes, sites, whereabouts
from skerry.api.routing import Access
from skerry.compute.attachments.ports import orders
from skerry.compute.servers.actions import no_such_server
from skerry.models.ports import NicOrder
from skerry.models.servers import Server
from skerry.runtime.errors import Conflict, Invalid, NotFound

_PORT_FIELDS = {
    "port_id": "id",
    "net_id": "network_id",
    "mac_addr": "mac_address",
    "fixed_ips": "fixed_ips",
    "port_state": "status",
}


class _Interface(Fields):
    port_id: Key | None = None
    net_id: Key | None = None
    fixed_ips: Annotated[tuple[port_changes.FixedIp, ...], Meta(max_length=1)] = ()


class _Attach(Fields):
    interface: _Interface = field(default_factory=_Interface, name="interfaceAttachment")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("POST", "/servers/{id}/os-interface", attach, Access.MEMBER)
    routes.add("DELETE", "/servers/{id}/os-interface/{item}", detach, Access.MEMBER)
    routes.add("GET", "/servers/{id}/os-interface", list_all, Access.READER)
    routes.add("GET", "/servers/{id}/os-interface/{item}", show, Access.READER)


async def list_all(call: Call) -> Response:
    return json_response({"interfaceAttachments": _attachments(call, await fetch(call))})


async def show(call: Call) -> Response:
    port_id = call.request.params["item"]
    for attachment in _attachments(call, await fetch(call)):
        if attachment["port_id"] == port_id:
            return json_response({"interfaceAttachment": attachment})
    raise NotFound(f"The server has no port with the id {port_id[:255]}.")


async def attach(call: Call) -> Response:
    sent, server = call.request.json(_Attach).interface, await fetch(call)
    if sent.port_id and (sent.net_id or sent.fixed_ips):
        raise Invalid("Give a port_id, or a net_id with its fixed_ips, but not both.")
    if sent.fixed_ips and not sent.net_id:
        raise Invalid("A fixed address needs a net_id.")
    if other_id := model.server_id_of(sent.port_id or ""):
        await port_changes.server_with_port(call.services, call.request, other_id)
        raise Conflict(f"Port {sent.port_id} is still in use. Nothing was done.")
    of_site = model.network_id(call.services.homes.topology.group(server.site))
    nic = port_changes.nic_on(sent.net_id or of_site, sent.fixed_ips)
    nic = NicOrder(port_id=sent.port_id) if sent.port_id else nic

    async def attempt() -> Server:
        asking = call.services, call.request, server.project_id
        _, far_ports = await sites.site_for(*asking, [nic], server.site)
        await whereabouts.bring(*asking, list(far_ports), server.site)
        version = call.services.networks.names(server.project_id).edited_at
        return await change_ports(call, orders.Attach(server.id, nic, version))

    changed = await whereabouts.chasing(call.services, call.request, attempt)
    return json_response({"interfaceAttachment": _attachments(call, changed)[-1]})


async def detach(call: Call) -> Response:
    server_id, port_id = call.request.params["id"], call.request.params["item"]
    if model.server_id_of(port_id) == server_id and (await fetch(call)).address:
        raise port_changes.cannot_remove_first_port()
    await change_ports(call, orders.Detach(server_id, port_id))
    return Response(202)


async def change_ports(call: Call, order: orders.Attach | orders.Detach | orders.Regroup) -> Server:
    if (home := await model.home_of_id(call.services, order.server_id)) is None:
        raise no_such_server(order.server_id)
    return (await sites.send(call.services, call.request, home.name, order)).servers[0]


def _attachments(call: Call, server: Server) -> list[dict[str, Any]]:
    tag = {"tag": None} if call.version >= 70 else {}
    return [
        {name: port[key] for name, key in _PORT_FIELDS.items()} | tag
        for port in model.ports_of(call.services.homes, server)
    ]
