"""Networks, subnets, ports and the one security group, all derived from sites and servers."""

import uuid
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from ipaddress import IPv4Address

from skerry.api.errors import HttpRefusal
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model
from skerry.api.network.selection import Row, next_link, page_size, select, trim, values_of
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.compute.addresses import usable
from skerry.listing.query import ListQuery
from skerry.models.servers import Server
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound

ROOT = "/network/v2.0"
# Each subnet is read from its own site.
MAX_SUBNETS_AT_ONCE = 16
# How many of each a project may create. `openstack quota show` fails without an answer.
_QUOTA = dict.fromkeys(
    ("network", "subnet", "port", "router", "floatingip", "security_group", "security_group_rule"),
    0,
)


@dataclass(frozen=True)
class _Found:
    rows: list[Row]
    # Set by a source that pages by itself: "" on its last page.
    next_marker: str | None = None


# Given the id of the one row that is wanted, if there is such an id.
_Source = Callable[[Services, Request, str | None], Awaitable[_Found]]


def add_routes(routes: Routes, services: Services) -> None:
    routes.add("GET", "/network", _list_versions, Access.PUBLIC)
    routes.add("GET", ROOT, _list_versions, Access.PUBLIC)
    routes.add("GET", ROOT + "/quotas/{project}", _show_quota, Access.READER)
    routes.add("GET", ROOT + "/quotas/{project}/default", _show_quota, Access.READER)
    routes.add("GET", ROOT + "/quotas/{project}/details", _show_quota_details, Access.READER)
    routes.add("PUT", ROOT + "/quotas/{project}", _refuse_change, Access.READER)
    sources: dict[str, _Source] = {
        "network": _networks,
        "subnet": _subnets,
        "port": _ports,
        "security_group": _security_groups,
        "security_group_rule": _security_group_rules,
        # Clients look for these, and carry on when there are none.
        **dict.fromkeys(("floatingip", "router", "extension", "availability_zone"), _nothing),
    }
    for kind, source in sources.items():
        path = f"{ROOT}/{kind.replace('_', '-') if 'security' in kind else kind}s"
        routes.add("GET", path, partial(_list, services, kind, source), Access.READER)
        routes.add("GET", path + "/{id}", partial(_show, services, kind, source), Access.READER)
        routes.add("POST", path, _refuse_change, Access.READER)
        routes.add("PUT", path + "/{id}", _refuse_change, Access.READER)
        routes.add("DELETE", path + "/{id}", _refuse_change, Access.READER)


async def _list_versions(request: Request) -> Response:
    link = {"rel": "self", "href": f"{request.base_url}{ROOT}/"}
    return json_response({"versions": [{"id": "v2.0", "status": "CURRENT", "links": [link]}]})


async def _show_quota(request: Request) -> Response:
    return json_response({"quota": _QUOTA})


async def _show_quota_details(request: Request) -> Response:
    rows = {name: {"limit": limit, "used": 0, "reserved": 0} for name, limit in _QUOTA.items()}
    return json_response({"quota": rows})


async def _refuse_change(request: Request) -> Response:
    raise HttpRefusal(
        501,
        "Skerry has one fixed network a site, so its network API is read-only. Nothing was done.",
    )


async def _list(services: Services, kind: str, source: _Source, request: Request) -> Response:
    found = await source(services, request, None)
    rows, marker = select(request, found.rows), found.next_marker
    if marker is None:
        ids, after = [row["id"] for row in rows], request.args.get("marker")
        if after is not None and after not in ids:
            raise Invalid(f"The marker {after[:255]} is not in this list.")
        start = 0 if after is None else ids.index(after) + 1
        end = start + page_size(request)
        rows, marker = rows[start:end], ids[end - 1] if end < len(ids) else None
    body = {f"{kind}s": [trim(request, row) for row in rows]}
    if marker:
        body[f"{kind}s_links"] = next_link(request, marker)
    return json_response(body)


async def _show(services: Services, kind: str, source: _Source, request: Request) -> Response:
    wanted = request.params["id"]
    for row in select(request, (await source(services, request, wanted)).rows):
        if row["id"] == wanted:
            return json_response({kind: trim(request, row)})
    raise NotFound(f"There is no {kind.replace('_', ' ')} with the id {wanted[:255]}.")


async def _nothing(services: Services, request: Request, wanted: str | None) -> _Found:
    return _Found([])


async def _networks(services: Services, request: Request, wanted: str | None) -> _Found:
    return _Found([_network(site) for site in services.homes.topology.sites()])


async def _subnets(services: Services, request: Request, wanted: str | None) -> _Found:
    """The subnets that the request names; with none named, this site's alone."""
    topology = services.homes.topology
    ids = [wanted] if wanted else values_of(request, "id") + values_of(request, "network_id")
    names = values_of(request, "name") or ([] if ids else [services.homes.site])
    named = {site.name for each in ids if (site := model.site_of_id(topology, each))}.union(names)
    if len(named) > MAX_SUBNETS_AT_ONCE:
        raise Invalid(f"Ask for at most {MAX_SUBNETS_AT_ONCE} subnets at once.")
    network_of = services.compute.hosts.network
    sites = [site for site in topology.sites() if site.name in named]
    return _Found([_subnet(site, await network_of(site.name)) for site in sites])


async def _ports(services: Services, request: Request, wanted: str | None) -> _Found:
    caller, topology = request.caller, services.homes.topology
    device_id = _server_of_port(wanted) if wanted else request.args.get("device_id")
    servers, marker = [], ""
    if device_id is None:
        query = ListQuery(
            project_id=caller.project_id,
            limit=page_size(request),
            marker=_server_of_port(request.args["marker"]) if "marker" in request.args else None,
        )
        page = await services.listing.page(caller, query)
        servers = list(page.servers)
        marker = _port_of_server(servers[-1].id) if page.next_marker and servers else ""
    else:
        with suppress(NotFound):
            servers = [await services.compute.show(caller, device_id)]
    return _Found([_port(topology.group(s.site), s) for s in servers if s.address], marker)


async def _security_groups(services: Services, request: Request, wanted: str | None) -> _Found:
    project_id = request.caller.project_id
    group: Row = {
        "id": model.security_group_id(project_id),
        "security_group_rules": _allow_everything(project_id),
        "shared": False,
        "tags": [],
    }
    return _Found([group | model.DEFAULT_SECURITY_GROUP | _owned_by(project_id)])


async def _security_group_rules(services: Services, request: Request, wanted: str | None) -> _Found:
    return _Found(_allow_everything(request.caller.project_id))


def _allow_everything(project_id: str) -> list[Row]:
    group_id = model.security_group_id(project_id)
    return [
        {
            "id": str(uuid.uuid5(uuid.UUID(group_id), direction)),
            "security_group_id": group_id,
            "direction": direction,
            "ethertype": "IPv4",
            "remote_ip_prefix": "0.0.0.0/0",
            **dict.fromkeys(("protocol", "port_range_min", "port_range_max", "remote_group_id")),
            **_owned_by(project_id),
        }
        for direction in ("ingress", "egress")
    ]


def _network(site: Group) -> Row:
    return {
        "id": model.network_id(site),
        "name": site.name,
        "description": f"The flat network of {site.name}",
        "status": "ACTIVE",
        "admin_state_up": True,
        "shared": True,
        "router:external": False,
        "subnets": [model.subnet_id(site)],
        "availability_zones": [site.name],
        "tags": [],
        **_owned_by(""),
    }


def _subnet(site: Group, cidr: str) -> Row:
    pool = usable(cidr)
    return {
        "id": model.subnet_id(site),
        "name": site.name,
        "network_id": model.network_id(site),
        "ip_version": 4,
        "cidr": cidr,
        "gateway_ip": str(IPv4Address(pool[0] - 1)),
        "allocation_pools": [
            {"start": str(IPv4Address(pool[0])), "end": str(IPv4Address(pool[-1]))}
        ],
        "dns_nameservers": [],
        "host_routes": [],
        "tags": [],
        **_owned_by(""),
    }


def _port(site: Group, server: Server) -> Row:
    group_id = model.security_group_id(server.project_id)
    return {
        "id": _port_of_server(server.id),
        "name": "",
        "network_id": model.network_id(site),
        "device_id": server.id,
        "device_owner": f"compute:{site.name}",
        "status": "ACTIVE" if server.power == "running" else "DOWN",
        "admin_state_up": True,
        "mac_address": None,
        "fixed_ips": [{"subnet_id": model.subnet_id(site), "ip_address": server.address}],
        "security_groups": [group_id for _ in server.security_groups],
        "tags": [],
        **_owned_by(server.project_id),
    }


def _owned_by(project_id: str) -> Row:
    return {"project_id": project_id, "tenant_id": project_id}


def _port_of_server(server_id: str) -> str:
    """A port's id is its server's, with the UUID's version digit changed from 7 to 8."""
    return f"{server_id[:14]}8{server_id[15:]}"


def _server_of_port(port_id: str) -> str:
    return f"{port_id[:14]}7{port_id[15:]}"
