"""Nova's own reads of floating addresses, which Prometheus' discovery still makes."""

from typing import Any

from skerry.api.compute.ages import aged_response
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.messages import Response, json_response
from skerry.api.network import floating
from skerry.api.network.networks import EXTERNAL_NAME
from skerry.api.routing import Access
from skerry.compute.attachments.ports.orders import Bound


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/os-floating-ips", list_all, Access.READER, until=35, takes=None)
    routes.add("GET", "/os-floating-ips/{item}", show, Access.READER, until=35)
    routes.add("GET", "/os-floating-ip-pools", list_pools, Access.READER, until=35, takes=None)


async def list_all(call: Call) -> Response:
    found, freshness = await floating.of_project(call.services, call.request)
    body = {"floating_ips": list(map(_row, found))}
    return aged_response(call.services, call.request, body, freshness)


async def show(call: Call) -> Response:
    found = await floating.find(call.services, call.request, call.request.params["item"])
    return json_response({"floating_ip": _row(found)})


async def list_pools(call: Call) -> Response:
    return json_response({"floating_ip_pools": [{"name": EXTERNAL_NAME}]})


def _row(bound: Bound) -> dict[str, Any]:
    return {
        "id": bound.row.id,
        "ip": bound.row.floating.address,
        "pool": EXTERNAL_NAME,
        "fixed_ip": bound.fixed_address or None,
        "instance_id": bound.server_id or None,
    }
