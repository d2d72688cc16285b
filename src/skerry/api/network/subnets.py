"""/subnets: each site's own, and those of the caller's project."""

from typing import Annotated, Any

from msgspec import UNSET, Meta, UnsetType

from skerry.api.compute.fields import Fields, Key, Text
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model, networks, requests
from skerry.api.network.groups import item_row
from skerry.api.network.requests import New, labels_of, sent_fields
from skerry.api.network.selection import Row, select, values_of
from skerry.api.services import Services
from skerry.compute.attachments.addresses import network as site_networks
from skerry.compute.site.outlines import Described
from skerry.mapper.ages import some_of
from skerry.models.plans import Network, Subnet
from skerry.net.topology import Group
from skerry.networks import edits, subnets
from skerry.networks.ids import new_item_id
from skerry.runtime.errors import Invalid, Unavailable

# Each site's subnet that is named is read from that site.
MAX_SUBNETS_AT_ONCE = 16
_FIXED = ("network_id", "cidr", "ip_version", "project_id", "tenant_id")


class _Pool(Fields):
    start: Text
    end: Text


class _Route(Fields):
    destination: Text
    nexthop: Text


class _Subnet(New):
    network_id: Key | None = None
    cidr: Key | None = None
    ip_version: int | None = None
    gateway_ip: Text | UnsetType | None = UNSET
    allocation_pools: Annotated[tuple[_Pool, ...], Meta(max_length=20)] | UnsetType = UNSET
    dns_nameservers: Annotated[tuple[Text, ...], Meta(max_length=5)] | UnsetType = UNSET
    host_routes: Annotated[tuple[_Route, ...], Meta(max_length=20)] | UnsetType = UNSET
    enable_dhcp: bool | UnsetType = UNSET


async def subnet_rows(services: Services, request: Request, wanted: str | None) -> list[Row]:
    plans = await networks.plans_meant(services, request, wanted, "id", "network_id")
    own = [_row(project_id, subnet) for project_id, plan in plans for subnet in plan.all(Subnet)]
    return await _of_sites(services, request, wanted, bool(select(request, own))) + own


async def _of_sites(
    services: Services, request: Request, wanted: str | None, has_match: bool
) -> list[Row]:
    """Those that the request names; with none named, all as far as they are known."""
    topology = services.homes.topology
    ids = [wanted] if wanted else values_of(request, "id") + values_of(request, "network_id")
    names = values_of(request, "name")
    if not (ids or names):
        known = await services.compute.hosts.networks()
        rows = [_site_row(site, known.get(site.name)) for site in topology.sites()]
        unheard = [site.name for site in topology.served_sites() if site.name not in known]
        is_search = request.args.keys() & {"cidr", "gateway_ip"}
        if unheard and is_search and not (has_match or select(request, rows)):
            raise Unavailable(
                f"No such subnet is known, but neither is the network of {some_of(unheard)}."
            )
        return rows
    named = {site.name for each in ids if (site := model.site_of_id(topology, each))}.union(names)
    if len(named) > MAX_SUBNETS_AT_ONCE:
        raise Invalid(f"Ask for at most {MAX_SUBNETS_AT_ONCE} subnets at once.")
    network_of = services.compute.hosts.described
    sites = [site for site in topology.sites() if site.name in named]
    return [_site_row(site, await network_of(site.name)) for site in sites]


async def create(services: Services, request: Request) -> Response:
    bodies = requests.bodies_of(request, Subnet.kind(), _Subnet)
    for body in bodies:
        if body.ip_version == 6:
            raise Invalid("Skerry has no IPv6 subnets. Nothing was done.")
        if not (body.network_id and body.cidr and body.ip_version == 4):
            raise Invalid("A subnet needs a network_id, a cidr and the ip_version 4.")
        networks.require_own(services, body.network_id)
    owner, _, _ = await requests.find_item(services, request, Network, bodies[0].network_id or "")
    project_id = requests.owner_of(request, *bodies, otherwise=owner)
    made = tuple(_new_subnet(new_item_id(services.homes, project_id), body) for body in bodies)
    plan = await requests.change(services, request, project_id, add=made)
    rows = [_row(project_id, edits.required(plan, Subnet, each.id)) for each in made]
    return requests.created(request, Subnet.kind(), rows)


async def update(services: Services, request: Request) -> Response:
    networks.require_own(services, request.params["id"])
    body = requests.body_of(request, Subnet.kind(), _Subnet)
    if fixed := [name for name in _FIXED if getattr(body, name) is not None]:
        raise Invalid(f"A subnet's {fixed[0]} cannot change. Nothing was done.")
    project_id, _, subnet = await requests.find_item(services, request, Subnet)
    plan = await requests.change(services, request, project_id, patch={subnet.id: _fields(body)})
    return json_response({Subnet.kind(): _row(project_id, edits.required(plan, Subnet, subnet.id))})


async def delete(services: Services, request: Request) -> Response:
    networks.require_own(services, request.params["id"])
    return await requests.delete_item(Subnet, services, request)


def _new_subnet(subnet_id: str, body: _Subnet) -> Subnet:
    network, fields = subnets.parse_cidr(body.cidr or ""), _fields(body)
    gateway = fields.setdefault("gateway", str(network[1]))
    fields["pools"] = fields.get("pools") or subnets.around(subnets.hosts_of(str(network)), gateway)
    return Subnet(id=subnet_id, network_id=body.network_id or "", cidr=str(network), **fields)


def _fields(body: _Subnet) -> dict[str, Any]:
    renamed = sent_fields(body, name_servers="dns_nameservers", has_dhcp="enable_dhcp")
    fields = labels_of(body) | renamed
    if body.gateway_ip is not UNSET:
        fields["gateway"] = body.gateway_ip or None
    if body.allocation_pools is not UNSET:
        fields["pools"] = tuple((pool.start, pool.end) for pool in body.allocation_pools)
    if body.host_routes is not UNSET:
        fields["routes"] = tuple((each.destination, each.nexthop) for each in body.host_routes)
    return fields


def _row(project_id: str, subnet: Subnet) -> Row:
    return item_row(project_id, subnet) | {
        "network_id": subnet.network_id,
        "ip_version": 4,
        "cidr": subnet.cidr,
        "gateway_ip": subnet.gateway,
        "allocation_pools": [{"start": first, "end": last} for first, last in subnet.pools],
        "dns_nameservers": list(subnet.name_servers),
        "host_routes": [{"destination": to, "nexthop": by} for to, by in subnet.routes],
        "enable_dhcp": subnet.has_dhcp,
        **dict.fromkeys(("subnetpool_id", "ipv6_ra_mode", "ipv6_address_mode")),
    }


def _site_row(site: Group, network: Described | None) -> Row:
    """With no network, its addresses are not known."""
    cidr, gateway, *name_servers = network or ("", "")
    subnet = Subnet(
        id=model.subnet_id(site),
        name=site.name,
        network_id=model.network_id(site),
        cidr=cidr,
        gateway=gateway or None,
        name_servers=tuple(name_servers),
        pools=subnets.around(site_networks.usable(cidr), gateway) if network else (),
        has_dhcp=False,
    )
    return _row("", subnet) | ({} if network else dict.fromkeys(("cidr", "allocation_pools")))
