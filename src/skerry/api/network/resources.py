"""The routes, and the networks, subnets and security groups, none of which is stored."""

from collections.abc import Awaitable, Callable
from functools import partial
from ipaddress import IPv4Address

from skerry.api.compute.fields import unsupported
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import groups, model
from skerry.api.network.ports import list_ports, show_port, update_port
from skerry.api.network.selection import (
    Row,
    in_order,
    next_link,
    page_size,
    select,
    trim,
    values_of,
)
from skerry.api.routing import Access, Handler, Routes
from skerry.api.services import Services
from skerry.compute.attachments.addresses.network import Network, usable
from skerry.directory.placement import UUID_ID
from skerry.mapper import Reader, replace
from skerry.mapper.ages import some_of
from skerry.models.directory import Project
from skerry.net.topology import Group
from skerry.runtime.errors import Invalid, NotFound, Unavailable

ROOT = "/network/v2.0"
# Each subnet that is named is read from its own site.
MAX_SUBNETS_AT_ONCE = 16
# How many of each a project may create. `openstack quota show` fails without an answer.
_QUOTA = dict.fromkeys(
    ("network", "subnet", "port", "router", "floatingip", "security_group", "security_group_rule"),
    0,
)
# What a write to each collection would need.
_LACKED = {
    "network": "networks other than each site's own, or changes to those",
    "subnet": "subnets other than each site's own, or changes to those",
    "port": "creating or deleting a port apart from its server",
    "security_group": "creating, changing or deleting security groups",
    "security_group_rule": "changing the rules of a security group",
    "floatingip": "floating addresses",
    "router": "routers",
    "subnetpool": "subnet pools",
    "service_provider": "service providers",
    "extension": "changing the list of extensions",
    "availability_zone": "changing availability zones",
}

# Given the id of the one row that is wanted, if there is such an id.
_Source = Callable[[Services, Request, str | None], Awaitable[list[Row]]]


def add_routes(routes: Routes, services: Services) -> None:
    routes.add("GET", "/network", _list_versions, Access.PUBLIC)
    routes.add("GET", ROOT, _list_versions, Access.PUBLIC)
    routes.add("GET", ROOT + "/quotas/{project}", _show_quota, Access.READER)
    routes.add("GET", ROOT + "/quotas/{project}/default", _show_quota, Access.READER)
    routes.add("GET", ROOT + "/quotas/{project}/details", _show_quota_details, Access.READER)
    routes.add("PUT", ROOT + "/quotas/{project}", _refusal("network quotas"), Access.READER)
    sources: dict[str, _Source] = {
        "network": _networks,
        "subnet": _subnets,
        "security_group": _security_groups,
        "security_group_rule": _security_group_rules,
        # Clients look for these, and carry on when there are none.
        **dict.fromkeys(("floatingip", "router", "extension", "availability_zone"), _nothing),
        **dict.fromkeys(("subnetpool", "service_provider"), _nothing),
    }
    reads: dict[str, tuple[Handler, Handler]] = {
        kind: (partial(_list, services, kind, source), partial(_show, services, kind, source))
        for kind, source in sources.items()
    }
    reads["port"] = partial(list_ports, services), partial(show_port, services)
    for kind, (list_all, show_one) in reads.items():
        path = f"{ROOT}/{kind if kind == 'availability_zone' else kind.replace('_', '-')}s"
        refuse = _refusal(_LACKED[kind])
        routes.add("GET", path, list_all, Access.READER)
        routes.add("GET", path + "/{id}", show_one, Access.READER)
        routes.add("POST", path, refuse, Access.READER)
        if kind == "port":
            routes.add("PUT", path + "/{id}", partial(update_port, services), Access.MEMBER)
        else:
            routes.add("PUT", path + "/{id}", refuse, Access.READER)
        delete = partial(_delete_group, services) if kind == "security_group" else refuse
        routes.add("DELETE", path + "/{id}", delete, Access.READER)


async def _list_versions(request: Request) -> Response:
    link = {"rel": "self", "href": f"{request.base_url}{ROOT}/"}
    return json_response({"versions": [{"id": "v2.0", "status": "CURRENT", "links": [link]}]})


async def _show_quota(request: Request) -> Response:
    return json_response({"quota": _QUOTA})


async def _show_quota_details(request: Request) -> Response:
    rows = {name: {"limit": limit, "used": 0, "reserved": 0} for name, limit in _QUOTA.items()}
    return json_response({"quota": rows})


def _refusal(feature: str) -> Handler:
    async def refuse(request: Request) -> Response:
        raise unsupported(feature)

    return refuse


async def _delete_group(services: Services, request: Request) -> Response:
    """In Neutron an admin may delete a default group, and its next use makes it again.

    Tools do that as they remove a project. Here the new one differs only in its ids.
    """
    wanted = request.params["id"]
    if not request.caller.is_admin or wanted in groups.SHARED_IDS.values():
        raise unsupported(_LACKED["security_group"])
    found = [
        row for row in await _security_groups(services, request, wanted) if row["id"] == wanted
    ]
    if not found:
        raise _not_found("security_group", wanted)

    def renew(project: Project) -> Project:
        if groups.numbered_id(project.id, project.security_group_serial) != wanted:
            raise _not_found("security_group", wanted)
        return replace(project, security_group_serial=project.security_group_serial + 1)

    accounts = services.directory.accounts
    stored = await accounts.update(request.caller, Project, found[0]["project_id"], renew)
    if groups.numbered_id(stored.id, stored.security_group_serial) == wanted:
        raise Unavailable("The project's region is not upgraded yet, and left the group as it was.")
    return Response(204)


async def _list(services: Services, kind: str, source: _Source, request: Request) -> Response:
    rows = select(request, in_order(request, await source(services, request, None)))
    ids, after = [row["id"] for row in rows], request.args.get("marker")
    if after is not None and after not in ids:
        raise Invalid(f"The marker {after[:255]} is not in this list.")
    start = 0 if after is None else ids.index(after) + 1
    end = start + page_size(request)
    body = {f"{kind}s": [trim(request, row) for row in rows[start:end]]}
    if end < len(ids):
        body[f"{kind}s_links"] = next_link(request, ids[end - 1])
    return json_response(body)


async def _show(services: Services, kind: str, source: _Source, request: Request) -> Response:
    wanted = request.params["id"]
    for row in select(request, await source(services, request, wanted)):
        if row["id"] == wanted:
            return json_response({kind: trim(request, row)})
    raise _not_found(kind, wanted)


def _not_found(kind: str, wanted: str) -> NotFound:
    return NotFound(f"There is no {kind.replace('_', ' ')} with the id {wanted[:255]}.")


async def _nothing(services: Services, request: Request, wanted: str | None) -> list[Row]:
    return []


async def _networks(services: Services, request: Request, wanted: str | None) -> list[Row]:
    return [_network(site) for site in services.homes.topology.sites()]


async def _subnets(services: Services, request: Request, wanted: str | None) -> list[Row]:
    """The subnets that the request names; with none named, all as far as they are known."""
    topology = services.homes.topology
    ids = [wanted] if wanted else values_of(request, "id") + values_of(request, "network_id")
    names = values_of(request, "name")
    if not (ids or names):
        known = await services.compute.hosts.networks()
        rows = [_subnet(site, known.get(site.name)) for site in topology.sites()]
        unheard = [site.name for site in topology.served_sites() if site.name not in known]
        if unheard and request.args.keys() & {"cidr", "gateway_ip"} and not select(request, rows):
            raise Unavailable(
                f"No such subnet is known, but neither is the network of {some_of(unheard)}."
            )
        return rows
    named = {site.name for each in ids if (site := model.site_of_id(topology, each))}.union(names)
    if len(named) > MAX_SUBNETS_AT_ONCE:
        raise Invalid(f"Ask for at most {MAX_SUBNETS_AT_ONCE} subnets at once.")
    network_of = services.compute.hosts.network
    sites = [site for site in topology.sites() if site.name in named]
    return [_subnet(site, await network_of(site.name)) for site in sites]


async def _security_groups(services: Services, request: Request, wanted: str | None) -> list[Row]:
    directory, owners = services.homes.local, await _owners(services, request, wanted)
    return [groups.neutron_row(directory, project_id) for project_id in owners] + _shared(directory)


async def _security_group_rules(
    services: Services, request: Request, wanted: str | None
) -> list[Row]:
    found = await _security_groups(services, request, wanted)
    return [rule for group in found for rule in group["security_group_rules"]]


async def _owners(services: Services, request: Request, wanted: str | None) -> list[str]:
    """The caller's project, unless an admin names others, or their groups or rules."""
    caller, ids_of = request.caller, partial(_ids_of, services.homes.local)
    given = [wanted or "", *values_of(request, "id"), *values_of(request, "security_group_id")]
    ids = set(filter(UUID_ID.fullmatch, given)) - _ids_in(_shared(services.homes.local))
    named = {*values_of(request, "project_id"), *values_of(request, "tenant_id")}
    if not caller.is_admin or (named <= {caller.project_id} and ids <= ids_of(caller.project_id)):
        return [caller.project_id]

    def is_meant(project_id: str) -> bool:
        return project_id in named if named else not ids.isdisjoint(ids_of(project_id))

    # Such an id is a hash of its project's, so only a scan leads back.
    steps = (p.id if is_meant(p.id) else None for p in services.directory.accounts.all(Project, ""))
    return await services.homes.runtime.long_work.collect(caller.project_id, steps)


def _shared(directory: Reader) -> list[Row]:
    return [groups.neutron_row(directory, "", name) for name in groups.SHARED_IDS]


def _ids_of(directory: Reader, project_id: str) -> set[str]:
    return _ids_in([groups.neutron_row(directory, project_id)])


def _ids_in(rows: list[Row]) -> set[str]:
    return {each["id"] for group in rows for each in (group, *group["security_group_rules"])}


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
        **model.owned_by(""),
    }


def _subnet(site: Group, network: Network | None) -> Row:
    """With no network, its addresses are not known."""
    return {
        "id": model.subnet_id(site),
        "name": site.name,
        "network_id": model.network_id(site),
        "ip_version": 4,
        "cidr": network and network.cidr,
        "gateway_ip": network and network.gateway,
        "allocation_pools": network and _pools(network),
        "dns_nameservers": [],
        "host_routes": [],
        "tags": [],
        **model.owned_by(""),
    }


def _pools(network: Network) -> list[Row]:
    whole, gateway = usable(network.cidr), int(IPv4Address(network.gateway))
    return [
        {"start": str(IPv4Address(pool[0])), "end": str(IPv4Address(pool[-1]))}
        for pool in (range(whole.start, gateway), range(gateway + 1, whole.stop))
        if pool
    ]
