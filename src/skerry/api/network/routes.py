"""Neutron's routes, and the lists that never change."""

from collections.abc import Awaitable, Callable
from functools import partial

from skerry.api.compute.fields import unsupported
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import (
    floating,
    networks,
    port_changes,
    ports,
    quotas,
    requests,
    routers,
    security_groups,
    subnets,
    tags,
)
from skerry.api.network.selection import Row
from skerry.api.network.walks import Walks
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.models.plans import Router
from skerry.runtime.errors import Invalid

ROOT = "/network/v2.0"
EXTENSIONS = {
    "allowed-address-pairs": "Allowed address pairs",
    "ext-gw-mode": "Routers' gateways with or without SNAT",
    "external-net": "An external network",
    "net-mtu": "Networks' MTU",
    "network_availability_zone": "Networks' availability zones",
    "pagination": "Pagination",
    "port-security": "Port security",
    "project-id": "project_id beside tenant_id",
    "quota_details": "Quota use",
    "quotas": "Quotas",
    "router": "Routers and floating addresses",
    "security-group": "Security groups",
    "sorting": "Sorting",
    "standard-attr-description": "Descriptions",
    "standard-attr-tag": "Tags",
}
# Clients look for these, and carry on when there are none.
_LACKED = {
    "subnetpool": "subnet pools",
    "service_provider": "service providers",
    "agent": "network agents",
}

_Handler = Callable[[Services, Request], Awaitable[Response]]


def add_routes(routes: Routes, services: Services) -> None:
    def add(method: str, path: str, handler: _Handler, access: Access | None = None) -> None:
        access = access or (Access.READER if method == "GET" else Access.MEMBER)
        handler = handler if method == "GET" else partial(_unconditionally, handler)
        routes.add(method, ROOT + path, partial(handler, services), access)

    def add_reads(kind: str, source: requests.Source) -> None:
        for item, read in (("", requests.list_rows), ("/{id}", requests.show_row)):
            handler = partial(read, services, kind, source)
            routes.add("GET", ROOT + _path_of(kind) + item, handler, Access.READER)

    def add_writes(kind: str, create: _Handler, update: _Handler | None, delete: _Handler) -> None:
        add("POST", _path_of(kind), create)
        add("DELETE", _path_of(kind) + "/{id}", delete)
        if update:
            add("PUT", _path_of(kind) + "/{id}", update)

    routes.add("GET", "/network", _list_versions, Access.PUBLIC)
    routes.add("GET", ROOT, _list_resources, Access.PUBLIC)
    groups, walks = security_groups, Walks(services)
    add_reads("security_group", groups.group_rows)
    add_writes("security_group", groups.create_group, groups.update_group, groups.delete_group)
    add_reads("security_group_rule", groups.rule_rows)
    add_writes("security_group_rule", groups.create_rule, None, groups.delete_rule)
    add_reads("network", networks.network_rows)
    add_writes("network", networks.create, networks.update, networks.delete)
    add_reads("subnet", subnets.subnet_rows)
    add_writes("subnet", subnets.create, subnets.update, subnets.delete)
    add_reads("router", routers.router_rows)
    add_writes("router", routers.create, routers.update, partial(requests.delete_item, Router))
    add("PUT", "/routers/{id}/add_router_interface", routers.add_interface)
    add("PUT", "/routers/{id}/remove_router_interface", routers.remove_interface)
    add("GET", "/ports", partial(ports.list_ports, walks))
    add("GET", "/ports/{id}", partial(ports.show_port, walks))
    add_writes("port", port_changes.create, port_changes.update, port_changes.delete)
    add("GET", "/floatingips", partial(floating.list_all, walks))
    add("GET", "/floatingips/{id}", floating.show)
    add_writes(floating.KIND, floating.create, floating.update, floating.delete)

    for kind in tags.KINDS:
        path = _path_of(kind) + "/{id}/tags"
        add("GET", path, partial(tags.list_all, kind))
        add("PUT", path, partial(tags.replace_all, kind))
        add("DELETE", path, partial(tags.delete_all, kind))
        add("GET", path + "/{tag}", partial(tags.check, kind))
        add("PUT", path + "/{tag}", partial(tags.add_or_remove, kind))
        add("DELETE", path + "/{tag}", partial(tags.add_or_remove, kind))

    add("GET", "/quotas", quotas.list_all, Access.ADMIN)
    add("GET", "/quotas/{project}", quotas.show)
    add("GET", "/quotas/{project}/default", quotas.show_defaults)
    add("GET", "/quotas/{project}/details", quotas.show_details)
    add("PUT", "/quotas/{project}", quotas.update, Access.ADMIN)
    add("DELETE", "/quotas/{project}", quotas.reset, Access.ADMIN)

    add_reads("extension", _extensions)
    add_reads("availability_zone", _zones)
    for kind, feature in _LACKED.items():
        add_reads(kind, _nothing)
        add_writes(kind, *[partial(_refuse, feature)] * 3)


async def _unconditionally(change: _Handler, services: Services, request: Request) -> Response:
    """A Neutron without its extension revision-if-match refuses a condition too."""
    if request.headers.get("if-match", "*") != "*":
        raise Invalid(
            "Skerry keeps no revision numbers, so it takes no If-Match. Nothing was done."
        )
    return await change(services, request)


def _path_of(kind: str) -> str:
    return f"/{kind if kind == 'availability_zone' else kind.replace('_', '-')}s"


async def _list_versions(request: Request) -> Response:
    return json_response(_versions(request))


async def _list_resources(request: Request) -> Response:
    rows = [
        {"name": kind, "collection": f"{kind}s", "links": _links(request, _path_of(kind))}
        for kind in ("network", "subnet", "port")
    ]
    return json_response(_versions(request) | {"resources": rows})


def _versions(request: Request) -> Row:
    return {"versions": [{"id": "v2.0", "status": "CURRENT", "links": _links(request, "/")}]}


def _links(request: Request, path: str) -> list[Row]:
    return [{"rel": "self", "href": request.base_url + ROOT + path}]


async def _refuse(feature: str, services: Services, request: Request) -> Response:
    raise unsupported(feature)


async def _nothing(services: Services, request: Request, wanted: str | None) -> list[Row]:
    return []


async def _extensions(services: Services, request: Request, wanted: str | None) -> list[Row]:
    same = {"updated": "1970-01-01T00:00:00Z", "links": []}
    return [
        {"id": alias, "alias": alias, "name": name, "description": name, **same}
        for alias, name in EXTENSIONS.items()
    ]


async def _zones(services: Services, request: Request, wanted: str | None) -> list[Row]:
    same = {"resource": "network", "state": "available"}
    return [{"id": s.name, "name": s.name, **same} for s in services.homes.topology.sites()]
