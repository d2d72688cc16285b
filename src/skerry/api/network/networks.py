"""/networks: each site's own, the external one, and those of the caller's project."""

from contextlib import suppress
from functools import partial
from typing import Annotated

from msgspec import UNSET, Meta, UnsetType, field

from skerry.api.compute.fields import Key, unsupported
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model, requests
from skerry.api.network.groups import item_row
from skerry.api.network.requests import Labelled, New, labels_of, sent_fields
from skerry.api.network.selection import Row, values_of
from skerry.api.services import Services
from skerry.compute.site.admin_calls import known_site
from skerry.models.plans import DEFAULT_MTU, MAX_HINTS, MAX_MTU, Item, Network, Plan
from skerry.net.topology import Group
from skerry.networks import edits
from skerry.networks.asking import STEP_S
from skerry.networks.ids import EXTERNAL_NETWORK, new_item_id
from skerry.runtime.errors import Forbidden, Unavailable

EXTERNAL_NAME = "public"
_STATES = {"is_up": "admin_state_up", "has_security": "port_security_enabled"}
Hints = Annotated[tuple[Key, ...], Meta(max_length=MAX_HINTS)]
_Mtu = Annotated[int, Meta(ge=edits.MIN_MTU, le=MAX_MTU)]


class _NewNetwork(New):
    admin_state_up: bool | UnsetType = UNSET
    port_security_enabled: bool | UnsetType = UNSET
    mtu: _Mtu | UnsetType = UNSET
    availability_zone_hints: Hints = ()
    shared: bool = False
    is_external: bool = field(default=False, name="router:external")


class _Changes(Labelled):
    admin_state_up: bool | UnsetType = UNSET
    port_security_enabled: bool | UnsetType = UNSET
    mtu: _Mtu | UnsetType = UNSET
    shared: bool = False
    is_external: bool = field(default=False, name="router:external")


async def network_rows(services: Services, request: Request, wanted: str | None) -> list[Row]:
    sites = services.homes.topology.sites()
    rows = [*map(_site_row, sites), _external_row(sites)]
    for project_id, plan in await plans_meant(services, request, wanted, "id"):
        rows += [_row(project_id, plan, network) for network in plan.all(Network)]
    return rows


async def plans_meant(
    services: Services, request: Request, wanted: str | None, *id_filters: str
) -> list[tuple[str, Plan]]:
    """Those with networks. None is read for a request that names only the fleet's own by id."""
    topology, networks = services.homes.topology, services.networks
    for given in ([wanted] if wanted else [], *(values_of(request, name) for name in id_filters)):
        if given and all(i == EXTERNAL_NETWORK or model.site_of_id(topology, i) for i in given):
            return []
    owners = await requests.projects_meant(services, request, wanted, *id_filters)
    read = partial(networks.plan, request.caller, if_any=lambda names: names.networks)
    named = set(values_of(request, "name"))
    if not (named and named <= {EXTERNAL_NAME, *(site.name for site in topology.sites())}):
        return [(owner, await read(owner)) for owner in owners]
    # A project could use the same name. But a cut site must still find the fleet's own.
    plans = []
    for owner in owners:
        with suppress(Unavailable):
            plans.append((owner, await read(owner, within_s=STEP_S)))
    return plans


async def create(services: Services, request: Request) -> Response:
    bodies = requests.bodies_of(request, Network.kind(), _NewNetwork)
    project_id, made = requests.owner_of(request, *bodies), []
    for body in bodies:
        _require_private(body)
        hints = await known_hints(services, body.availability_zone_hints)
        fields = labels_of(body) | sent_fields(body, "mtu", **_STATES)
        fields.setdefault("mtu", DEFAULT_MTU)
        item_id = new_item_id(services.homes, project_id)
        made.append(Network(id=item_id, hints=hints, **fields))
    plan = await requests.change(services, request, project_id, add=tuple(made))
    rows = [_row(project_id, plan, edits.required(plan, Network, each.id)) for each in made]
    return requests.created(request, Network.kind(), rows)


async def known_hints(services: Services, hints: tuple[str, ...]) -> tuple[str, ...]:
    await services.tokens.copy.learn_of_sites(*hints)
    for site in hints:
        known_site(services.homes, site)
    return tuple(dict.fromkeys(hints))


async def update(services: Services, request: Request) -> Response:
    require_own(services, request.params["id"])
    _require_private(body := requests.body_of(request, Network.kind(), _Changes))
    project_id, _, network = await requests.find_item(services, request, Network)
    if body.mtu not in (UNSET, network.mtu):
        raise unsupported("changing a network's mtu, which its guests would not learn")
    patch = {network.id: labels_of(body) | sent_fields(body, **_STATES)}
    plan = await requests.change(services, request, project_id, patch=patch)
    row = _row(project_id, plan, edits.required(plan, Network, network.id))
    return json_response({Network.kind(): row})


async def delete(services: Services, request: Request) -> Response:
    require_own(services, request.params["id"])
    return await requests.delete_item(Network, services, request)


def require_own(services: Services, item_id: str) -> None:
    """Before a change to a network or a subnet."""
    site = model.site_of_id(services.homes.topology, item_id)
    of_site = (model.network_id(site), model.subnet_id(site)) if site else ()
    if item_id in (EXTERNAL_NETWORK, *of_site):
        raise Forbidden(
            "That belongs to the fleet. Nothing was done. An operator sets a site's addresses and "
            "name servers with `skerry site settings`. For routes or anything else, use a network "
            "of your project's own."
        )


def _require_private(body: _NewNetwork | _Changes) -> None:
    if body.shared or body.is_external:
        raise Forbidden("A project's network cannot be shared or external. Nothing was done.")


def _row(project_id: str, plan: Plan, network: Network) -> Row:
    return item_row(project_id, network) | {
        "status": "ACTIVE",
        "admin_state_up": network.is_up,
        "shared": False,
        "router:external": False,
        "provider:network_type": "vxlan",
        "provider:physical_network": None,
        "port_security_enabled": network.has_security,
        "mtu": network.mtu,
        "subnets": [subnet.id for subnet in plan.subnets_of(network.id)],
        "availability_zones": list(network.hints),
        "availability_zone_hints": list(network.hints),
    }


def _site_row(site: Group) -> Row:
    labels = Item(
        id=model.network_id(site), name=site.name, description=f"The flat network of {site.name}"
    )
    own = {"shared": True, "subnets": [model.subnet_id(site)]}
    return _fleet_row(labels, [site]) | own


def _external_row(sites: list[Group]) -> Row:
    description = "Each site's own network, as routers and floating addresses use it"
    labels = Item(id=EXTERNAL_NETWORK, name=EXTERNAL_NAME, description=description)
    return _fleet_row(labels, sites) | {"router:external": True}


def _fleet_row(labels: Item, sites: list[Group]) -> Row:
    """The physical network tells openstacksdk that a server there needs no floating address."""
    return (
        _row("", Plan(), Network(id=labels.id))
        | item_row("", labels)
        | {"provider:network_type": "flat", "provider:physical_network": "site", "mtu": None}
        | {"availability_zones": [site.name for site in sites]}
    )
