"""A server's port, as Nova shows it."""

from typing import Any

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.servers import fetch
from skerry.api.messages import Response, json_response
from skerry.api.network import model
from skerry.api.routing import Access
from skerry.runtime.errors import NotFound

_PORT_FIELDS = {
    "port_id": "id",
    "net_id": "network_id",
    "mac_addr": "mac_address",
    "fixed_ips": "fixed_ips",
    "port_state": "status",
}


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/servers/{id}/os-interface", list_all, Access.READER)
    routes.add("GET", "/servers/{id}/os-interface/{item}", show, Access.READER)


async def list_all(call: Call) -> Response:
    return json_response({"interfaceAttachments": await _attachments(call)})


async def show(call: Call) -> Response:
    port_id = call.request.params["item"]
    for attachment in await _attachments(call):
        if attachment["port_id"] == port_id:
            return json_response({"interfaceAttachment": attachment})
    raise NotFound(f"The server has no port with the id {port_id[:255]}.")


async def _attachments(call: Call) -> list[dict[str, Any]]:
    server = await fetch(call)
    if not server.address:
        return []
    port = model.port_of(call.services.homes, server)
    attachment = {name: port[field] for name, field in _PORT_FIELDS.items()}
    return [attachment | {"tag": None} if call.version >= 70 else attachment]
