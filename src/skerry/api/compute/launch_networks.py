"""The networks, ports and security groups that a launch names."""

from skerry.api.compute.calls import Call
from skerry.api.compute.fields import Fields, Key, ip_address
from skerry.api.network import groups, model, port_changes, sites, whereabouts
from skerry.compute.launching.nearness import first_choices, project_sites
from skerry.compute.orders import LaunchOrder
from skerry.mapper import replace
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS
from skerry.models.ports import KnownNames, NicOrder
from skerry.runtime.errors import Conflict, Invalid, NotFound


class NetworkChoice(Fields):
    uuid: Key | None = None
    fixed_ip: Key | None = None
    port: Key | None = None


def with_networks(call: Call, order: LaunchOrder, choices: list[NetworkChoice]) -> LaunchOrder:
    """Naming only a site's own network makes a plain launch at that site, which stores no port."""
    nics = tuple(map(_nic, choices))
    owner = model.site_of_network(call.services.homes.topology, nics[0].network_id)
    if owner is None or len(nics) > 1:
        return replace(order, nics=nics)
    if order.site not in (None, owner.name):
        raise Invalid(f"Network {nics[0].network_id} is at {owner.name}, not at {order.site}.")
    return replace(order, site=owner.name, fixed_address=nics[0].address or None)


def group_names(call: Call, given: list[str]) -> tuple[str, ...]:
    """The default group goes by its name, so that a repeat matches after it has had a new id."""
    directory, project_id = call.services.homes.local, call.request.caller.project_id
    if FIXED_GROUPS.keys() >= set(given):
        return tuple(sorted(set(given)))
    former = groups.former_default_ids(directory, project_id)
    names = {
        DEFAULT_GROUP if n in former else groups.key_of(directory, project_id, n) for n in given
    }
    return tuple(sorted(names))


async def resolved(call: Call, order: LaunchOrder, given_groups: list[str]) -> LaunchOrder:
    """With what the site needs to know of its names, and with any site that its NICs require."""
    services, request = call.services, call.request
    project_id, site, keys = request.caller.project_id, order.site, await _keys(call, given_groups)
    far_ports: dict[str, str] = {}
    try:
        for server_id in filter(None, (model.server_id_of(nic.port_id) for nic in order.nics)):
            await port_changes.server_with_port(services, request, server_id)
            raise Conflict(f"Port {model.port_id_of(server_id)} is still in use.")
        if order.nics:
            site, far_ports = await sites.site_for(services, request, project_id, order.nics, site)
        if far_ports:
            far_ports = await whereabouts.keep_for_launch(services, request, far_ports, site)
    except NotFound as error:
        raise Invalid(error.message) from None
    known = _known(call, keys, far_ports)
    if not (known.groups or order.nics):
        return order
    own = [] if site else project_sites(services.homes, project_id)
    first = site or next(iter(first_choices(own, hinted_sites(call, order))), None)
    if known.groups and first in (None, services.homes.site):
        await services.networks.require_can_learn(project_id, known.groups)
    return replace(order, site=site, known=known)


async def for_a_search(
    call: Call, order: LaunchOrder, given_groups: list[str], ports: dict[str, str]
) -> LaunchOrder:
    """The same, for one that may go to any site. Its ports are at those."""
    keys, has_key = await _keys(call, given_groups), order.idempotency_key is not None
    await whereabouts.keep_for_launch(call.services, call.request, ports, None, has_key)
    return replace(order, known=_known(call, keys, ports))


async def _keys(call: Call, given_groups: list[str]) -> list[str]:
    project_id, keys = call.request.caller.project_id, []
    for name in given_groups:
        if (key := await groups.find_key(call.services, project_id, name)) is None:
            raise Invalid(groups.no_such_group(name))
        keys.append(key)
    return keys


def _known(call: Call, keys: list[str], promised: dict[str, str]) -> KnownNames:
    names = call.services.networks.names(call.request.caller.project_id)
    own = {key: names.groups.get(key, "") for key in keys if key not in FIXED_GROUPS}
    return KnownNames(names.project_id, names.edited_at, own, promised)


def hinted_sites(call: Call, order: LaunchOrder) -> list[str]:
    """The sites to try first. Copies of a keyed launch try the same one through any endpoint."""
    services = call.services
    here = None if order.idempotency_key else services.homes.site
    return sites.hinted_sites(services, call.request.caller.project_id, order.nics, here)


def is_only_drawn_by_ports(call: Call, order: LaunchOrder) -> bool:
    """Of a launch that names no site."""
    topology = call.services.homes.topology
    return any(nic.port_id for nic in order.nics) and not any(
        model.site_of_id(topology, nic.network_id) for nic in order.nics
    )


def site_for_repeats(call: Call, order: LaunchOrder) -> str | None:
    """A port may move before a repeat, which must go to the same site. Its id cannot change."""
    ids = [nic.network_id for nic in order.nics] + [nic.port_id for nic in order.nics]
    homes = (model.site_of_id(call.services.homes.topology, each) for each in ids)
    return next((home.name for home in homes if home), None)


def _nic(choice: NetworkChoice) -> NicOrder:
    if choice.port and choice.fixed_ip:
        raise Invalid("A port has its address already, so give no fixed_ip with it.")
    if choice.port:
        return NicOrder(port_id=choice.port)
    if not choice.uuid:
        raise Invalid("Each of a server's networks needs a uuid or a port.")
    return NicOrder(network_id=choice.uuid, address=ip_address(choice.fixed_ip or "", 4))
