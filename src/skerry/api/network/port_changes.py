"""Making, changing and deleting ports."""

from typing import Annotated, Any

from msgspec import UNSET, Meta, UnsetType, field

from skerry.api.compute.fields import Fields, Key, Text, unsupported
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import groups, model, requests, sites, whereabouts
from skerry.api.network.networks import known_hints
from skerry.api.network.requests import New, labels_of, sent_fields
from skerry.api.network.selection import Row
from skerry.api.services import Services
from skerry.compute.attachments.ports import orders
from skerry.compute.attachments.ports.memberships import MAX_GROUPS
from skerry.compute.attachments.ports.orders import MAX_PAIRS, PortFields
from skerry.models.filters import FIXED_GROUPS
from skerry.models.plans import Interface, Network
from skerry.models.ports import NicOrder
from skerry.models.servers import Server, site_number_of
from skerry.networks import edits, subnets
from skerry.quota.warnings import Sign
from skerry.runtime.errors import Conflict, Invalid, NotFound

_FIRST_PORT = "the port of a plain launch. Boot on a port that was made first"


class FixedIp(Fields):
    subnet_id: Text = ""
    ip_address: Text = ""


class _Pair(Fields):
    ip_address: Key
    mac_address: Text = ""


class _Port(New):
    network_id: Key | None = None
    # Neutron's ports have no such field. Terraform's `value_specs` can send only text.
    availability_zone_hints: Key | Annotated[tuple[Key, ...], Meta(max_length=1)] = ()
    admin_state_up: bool | UnsetType = UNSET
    fixed_ips: Annotated[tuple[FixedIp, ...], Meta(max_length=16)] | UnsetType = UNSET
    security_groups: Annotated[tuple[Key, ...], Meta(max_length=MAX_GROUPS)] | UnsetType | None = (
        UNSET
    )
    port_security_enabled: bool | UnsetType = UNSET
    allowed_address_pairs: (
        Annotated[tuple[_Pair, ...], Meta(max_length=MAX_PAIRS)] | UnsetType | None
    ) = UNSET
    # Clients may send these as they are, or as a new port would have them.
    mac_address: Text | UnsetType = UNSET
    device_id: Text | UnsetType = UNSET
    device_owner: Text | UnsetType = UNSET
    vnic_type: Text = field(default="normal", name="binding:vnic_type")
    extra_dhcp_opts: Annotated[tuple[Any, ...], Meta(max_length=0)] = ()


async def create(services: Services, request: Request) -> Response:
    body, networks = requests.body_of(request, "port", _Port), services.networks
    if body.network_id is None:
        raise Invalid("A port needs a network_id.")
    if body.fixed_ips == ():
        raise unsupported("a port with no address on a network that has some")
    _require_as_it_is(body, {"mac_address": "", "device_id": "", "device_owner": ""})
    nic = nic_on(body.network_id, body.fixed_ips or ())
    owned = request.caller.is_admin and await networks.plan_with(request.caller, body.network_id)
    project_id = requests.owner_of(request, body, otherwise=owned[0] if owned else "")
    fields = _fields(services, project_id, body)
    hints = body.availability_zone_hints
    hinted = await known_hints(services, (hints,) if isinstance(hints, str) else hints)
    try:
        site, _ = await sites.site_for(
            services, request, project_id, [nic], next(iter(hinted), None)
        )
    except NotFound:
        raise edits.not_found(Network.noun(), body.network_id) from None
    site = site or await sites.site_for_new_port(services, project_id, nic)
    if site == services.homes.site:
        services.quota.lookout.warn(request.caller, Sign.PORT)
    version = networks.names(project_id).edited_at
    order = orders.MakePort(project_id, nic, fields, version, is_pinned=bool(hinted))
    made = (await sites.send(services, request, site, order)).port
    assert made is not None
    row = model.port_row(services.homes, project_id, made.port, "", False)
    return json_response({"port": row}, 201)


def nic_on(network_id: str, fixed_ips: tuple[FixedIp, ...]) -> NicOrder:
    if len(fixed_ips) > 1:
        raise unsupported("several fixed addresses on one port. Use allowed address pairs")
    wanted = fixed_ips[0] if fixed_ips else FixedIp()
    address = wanted.ip_address and str(subnets.parse_address(wanted.ip_address))
    return NicOrder(network_id=network_id, subnet_id=wanted.subnet_id, address=address)


async def update(services: Services, request: Request) -> Response:
    body = requests.body_of(request, "port", _Port)
    at_first = "network_id", "project_id", "tenant_id", "availability_zone_hints"
    if fixed := [n for n in at_first if getattr(body, n)]:
        raise Invalid(f"A port's {fixed[0]} cannot be set by an update. Nothing was done.")
    _require_as_it_is(body, port := await current(services, request))
    fields = _fields(services, port["project_id"], body)
    return json_response({"port": await edit(services, request, port, fields)})


async def edit(services: Services, request: Request, port: Row, fields: PortFields) -> Row:
    homes, project_id = services.homes, port["project_id"]
    shown = {
        "name": "name",
        "description": "description",
        "tags": "tags",
        "is_up": "admin_state_up",
    }
    shown |= {"has_security": "port_security_enabled", "pairs": "allowed_address_pairs"}
    given = {name: value for name in shown if (value := getattr(fields, name)) is not UNSET}
    changed = {
        name: value
        for name, value in given.items()
        if (list(value) if isinstance(value, tuple) else value) != port[shown[name]]
    }
    if _is_a_routers(port):
        if fields.groups:
            raise Conflict("A router's port has no port security. Nothing was done.")
        sent = sent_fields(fields, *edits.RETAGGING).items()
        retagging = {name: value for name, value in sent if value != ""}
        patch = {port["id"]: changed | retagging}
        plan = await requests.change(services, request, project_id, patch=patch)
        return model.interface_row(homes, project_id, plan, edits.required(plan, Interface, *patch))
    if server_id := model.server_id_of(port["id"]):
        if fields.added_tag:
            changed["tags"] = fields.added_tag
        if changed:
            raise unsupported(f"changing the {shown[min(changed)]} of {_FIRST_PORT}")
        held = {groups.key_of(homes.local, project_id, each) for each in port["security_groups"]}
        if fields.groups is UNSET or held == set(fields.groups):
            return port
        order = orders.SetFirstGroups(server_id, fields.groups)
        site = port["device_owner"].removeprefix("compute:")
        return model.first_port_row(
            homes, *(await sites.send(services, request, site, order)).servers
        )
    row = (await _send(services, request, orders.EditPort(port["id"], fields))).port
    assert row is not None
    return model.port_row(homes, project_id, row.port, row.server_id, port["status"] == "ACTIVE")


async def delete(services: Services, request: Request) -> Response:
    port_id = request.params["id"]
    if site_number_of(port_id) is not None:
        await _send(services, request, orders.EditPort(port_id, None))
        return Response(204)
    if not _is_a_routers(await current(services, request)):
        raise cannot_remove_first_port()
    raise Conflict("That port is a router's. Nothing was done. Use remove_router_interface.")


def cannot_remove_first_port() -> Exception:
    return unsupported(f"deleting or detaching {_FIRST_PORT}")


async def current(services: Services, request: Request) -> Row:
    """The path's port, as its home has it."""
    port_id, homes = request.params["id"], services.homes
    if server_id := model.server_id_of(port_id):
        return model.first_port_row(homes, await server_with_port(services, request, server_id))
    if site_number_of(port_id) is not None:
        _, row, is_on = await whereabouts.find(services, request, port_id)
        return model.port_row(homes, row.project_id, row.port, row.server_id, is_on)
    found = await services.networks.plan_with(request.caller, port_id)
    if found and (interface := found[1].find(Interface, port_id)):
        return model.interface_row(homes, *found, interface)
    raise edits.not_found("port", port_id)


async def server_with_port(services: Services, request: Request, server_id: str) -> Server:
    try:
        if (server := await services.compute.show(request.caller, server_id)).address:
            return server
    except NotFound:
        pass
    raise edits.not_found("port", model.port_id_of(server_id))


async def _send(services: Services, request: Request, order: orders.EditPort) -> orders.Done:
    async def attempt() -> orders.Done:
        if (site := await whereabouts.site_of(services, request, order.port_id)) is None:
            raise edits.not_found("port", order.port_id)
        return await sites.send(services, request, site, order)

    return await whereabouts.chasing(services, request, attempt)


def _is_a_routers(port: Row) -> bool:
    return site_number_of(model.server_id_of(port["id"]) or port["id"]) is None


def _require_as_it_is(body: _Port, port: Row) -> None:
    """Of the fields that a client cannot choose, or cannot change."""
    if body.vnic_type != "normal":
        raise unsupported(f"ports of the binding:vnic_type {body.vnic_type}")
    for name, value in sent_fields(body, "mac_address", "device_id", "device_owner").items():
        if value != port[name]:
            raise unsupported(f"choosing or changing a port's {name}")
    for pair in body.allowed_address_pairs or ():
        if pair.mac_address.lower() not in ("", port["mac_address"]):
            raise unsupported("an allowed address pair with another MAC address than its port's")
    if "fixed_ips" in port and body.fixed_ips is not UNSET:
        held = [(each["subnet_id"], each["ip_address"]) for each in port["fixed_ips"]]
        if len(body.fixed_ips) != len(held) or any(
            sent.subnet_id not in ("", subnet_id) or sent.ip_address not in ("", address)
            for sent, (subnet_id, address) in zip(body.fixed_ips, held, strict=True)
        ):
            raise unsupported("changing a port's fixed_ips")


def _fields(services: Services, project_id: str, body: _Port) -> PortFields:
    states = sent_fields(body, is_up="admin_state_up", has_security="port_security_enabled")
    fields = labels_of(body) | states
    if body.allowed_address_pairs is not UNSET:
        fields["pairs"] = tuple(pair.ip_address for pair in body.allowed_address_pairs or ())
    if body.security_groups is not UNSET:
        if named := FIXED_GROUPS.keys() & (ids := body.security_groups or ()):
            raise Invalid(f"Give the id of the security group {min(named)}, and not its name.")
        fields["groups"] = tuple(groups.key_of(services.homes.local, project_id, i) for i in ids)
    return PortFields(**fields)
