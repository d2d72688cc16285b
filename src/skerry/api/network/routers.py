"""/routers, and their interfaces."""

from typing import Annotated, Any

from msgspec import UNSET, Meta, UnsetType

from skerry.api.compute.fields import Fields, Key, unsupported
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import requests
from skerry.api.network.groups import item_row
from skerry.api.network.networks import EXTERNAL_NAME, network_rows
from skerry.api.network.requests import New, labels_of, sent_fields
from skerry.api.network.selection import Row, owned_by
from skerry.api.services import Services
from skerry.models.plans import Interface, Network, Plan, Router, Subnet
from skerry.networks import edits
from skerry.networks.ids import EXTERNAL_NETWORK, new_item_id
from skerry.runtime.errors import Invalid, NotFound

_Few = Annotated[list[Any], Meta(max_length=100)]


class _Gateway(Fields):
    network_id: Key | UnsetType = UNSET
    enable_snat: bool | UnsetType = UNSET
    external_fixed_ips: _Few | None = None


class _Router(New):
    admin_state_up: bool | UnsetType = UNSET
    external_gateway_info: _Gateway | UnsetType | None = UNSET
    routes: _Few | None = None
    availability_zone_hints: _Few | None = None


class _Interface(Fields):
    subnet_id: Key | None = None
    port_id: Key | None = None


async def router_rows(services: Services, request: Request, wanted: str | None) -> list[Row]:
    rows, networks = [], services.networks
    for owner in await requests.projects_meant(services, request, wanted, "id"):
        plan = await networks.plan(request.caller, owner, if_any=lambda names: names.has_routers)
        rows += [_row(owner, plan, router.id) for router in plan.all(Router)]
    return rows


async def create(services: Services, request: Request) -> Response:
    body = requests.body_of(request, Router.kind(), _Router)
    project_id = requests.owner_of(request, body)
    fields = await _fields(services, request, body)
    router = Router(id=new_item_id(services.homes, project_id), **fields)
    plan = await requests.change(services, request, project_id, add=(router,))
    return json_response({Router.kind(): _row(project_id, plan, router.id)}, 201)


async def update(services: Services, request: Request) -> Response:
    body = requests.body_of(request, Router.kind(), _Router)
    project_id, _, router = await requests.find_item(services, request, Router)
    requests.owner_of(request, body, otherwise=project_id)
    patch = {router.id: await _fields(services, request, body)}
    plan = await requests.change(services, request, project_id, patch=patch)
    return json_response({Router.kind(): _row(project_id, plan, router.id)})


async def add_interface(services: Services, request: Request) -> Response:
    sent = request.json(_Interface)
    project_id, _, router = await requests.find_item(services, request, Router)
    if sent.port_id:
        raise unsupported("giving a router a port that was made before. Give a subnet_id")
    if not sent.subnet_id:
        raise Invalid("Give the subnet_id to which the router is to be joined.")
    interface_id = new_item_id(services.homes, project_id)
    interface = Interface(id=interface_id, router_id=router.id, subnet_id=sent.subnet_id)
    plan = await requests.change(services, request, project_id, add=(interface,))
    return _interface_reply(project_id, plan, interface)


async def remove_interface(services: Services, request: Request) -> Response:
    sent, networks = request.json(_Interface), services.networks
    project_id, _, router = await requests.find_item(services, request, Router)
    if not (sent.subnet_id or sent.port_id):
        raise Invalid("Give the interface's subnet_id or port_id.")
    for each in (await networks.latest_plan(request.caller, project_id)).all(Interface):
        is_named = sent.subnet_id in (None, each.subnet_id) and sent.port_id in (None, each.id)
        if is_named and each.router_id == router.id:
            plan = await requests.change(services, request, project_id, remove=(each.id,))
            return _interface_reply(project_id, plan, each)
    raise NotFound(f"Router {router.id} has no such interface.")


async def require_external(services: Services, request: Request, network_id: str) -> None:
    if network_id == EXTERNAL_NETWORK:
        return
    if not any(
        row["id"] == network_id for row in await network_rows(services, request, network_id)
    ):
        raise edits.not_found(Network.noun(), network_id)
    raise Invalid(f"Network {network_id} is not external. Only {EXTERNAL_NAME} is.")


async def _fields(services: Services, request: Request, body: _Router) -> dict[str, Any]:
    if body.routes:
        raise unsupported("a router's extra routes. A subnet's host_routes work")
    if body.availability_zone_hints:
        raise Invalid("A router is where its networks are, so give those the hint.")
    fields = labels_of(body) | sent_fields(body, is_up="admin_state_up")
    if body.external_gateway_info is UNSET:
        return fields
    gateway = body.external_gateway_info or _Gateway()
    if gateway.external_fixed_ips:
        raise unsupported("choosing a router's outside address, as it has one on each host")
    if gateway.network_id:
        await require_external(services, request, gateway.network_id)
    elif gateway != _Gateway():
        raise Invalid(
            "A gateway needs its network_id. Nothing was done. To take a router's gateway away, "
            "send an empty external_gateway_info."
        )
    has_snat = gateway.enable_snat is not False
    return fields | {"has_gateway": bool(gateway.network_id), "has_snat": has_snat}


def _row(project_id: str, plan: Plan, router_id: str) -> Row:
    router = edits.required(plan, Router, router_id)
    joined = (edits.required(plan, Network, s.network_id) for s in plan.subnets_behind(router_id))
    gateway = {"network_id": EXTERNAL_NETWORK, "enable_snat": router.has_snat}
    return item_row(project_id, router) | {
        "status": "ACTIVE",
        "admin_state_up": router.is_up,
        "external_gateway_info": gateway | {"external_fixed_ips": []}
        if router.has_gateway
        else None,
        "routes": [],
        "availability_zones": sorted({site for network in joined for site in network.hints}),
        "availability_zone_hints": [],
    }


def _interface_reply(project_id: str, plan: Plan, interface: Interface) -> Response:
    subnet = edits.required(plan, Subnet, interface.subnet_id)
    ids = {"id": interface.router_id, "port_id": interface.id, "network_id": subnet.network_id}
    subnet_ids = {"subnet_id": subnet.id, "subnet_ids": [subnet.id]}
    return json_response(ids | subnet_ids | owned_by(project_id))
