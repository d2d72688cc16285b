"""Putting ports into security groups, the one that a plain launch gives its server included."""

from collections.abc import Iterable

from skerry.compute.attachments.ports.making import require_open
from skerry.mapper import Reader, Transaction, replace
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS, NO_OTHER_GROUP
from skerry.models.plans import Group, Plan
from skerry.models.ports import KnownNames, Port
from skerry.models.servers import Server
from skerry.networks import shares
from skerry.networks.protocol import Readiness
from skerry.runtime.errors import Invalid, NotFound, Refused

MAX_GROUPS = 16

# Each group's name by its key.
Groups = dict[str, str]


def named(reader: Reader, project_id: str, keys: Iterable[str], held: Groups) -> Groups:
    """It refuses a group that cannot be joined now, unless it is held already."""
    groups = {key: key if key in FIXED_GROUPS else held.get(key) for key in keys}
    if len(groups) > MAX_GROUPS:
        raise Invalid(f"A port is in at most {MAX_GROUPS} security groups. Nothing was done.")

    def look_up(key: str) -> str:
        return _open_group(project_id, shares.confirmed_copy(reader, project_id), key, NotFound)

    return {key: look_up(key) if name is None else name for key, name in groups.items()}


def for_launch(reader: Reader, known: KnownNames) -> tuple[Groups, bool]:
    """The project's own groups, and whether the site is sure of them.

    If it is not, it takes the endpoint's word, so that the launch waits for no other group.
    """
    project_id, plan = known.project_id, shares.copy_of(reader, known.project_id)
    if plan is None or not shares.is_confirmed(reader, shares.share_of(reader, project_id)):
        return dict(known.groups), False
    if plan.version < known.version and not plan.items.keys() >= known.groups.keys():
        require_open(project_id, plan, *known.groups)
        return dict(known.groups), False
    return {key: _open_group(project_id, plan, key, Invalid) for key in known.groups}, True


def port_in(port: Port, groups: Groups) -> Port:
    names = {key: name for key, name in port.names.items() if key == port.network_id}
    names |= {key: name for key, name in groups.items() if key not in FIXED_GROUPS}
    return replace(port, groups=tuple(groups), names=names)


def new_port_in(draft: Port, groups: Groups) -> Port:
    if not draft.has_security and list(groups) != [DEFAULT_GROUP]:
        raise Invalid(f"Network {draft.network_id} has no port security, so it takes no group.")
    return port_in(draft, groups if draft.has_security else {})


def for_next_nic(server: Server) -> Groups:
    """A server with no NIC holds its groups for its first. Nobody chose those of 0.6.0's."""
    is_chosen = server.other_groups is not None or NO_OTHER_GROUP in server.security_groups
    held = first_groups(server) if is_chosen and not server.has_nic else {}
    return held or {DEFAULT_GROUP: DEFAULT_GROUP}


def groups_of(port: Port) -> Groups:
    return {key: port.names.get(key, key) for key in port.groups}


def first_groups(server: Server) -> Groups:
    return {name: name for name in server.group_names} | dict(server.own_groups)


def put_first_port_in(tx: Transaction, server: Server, groups: Groups) -> Server:
    """That is the one with `Server.address`. The server is the caller's to save."""
    own = {key: name for key, name in groups.items() if key not in FIXED_GROUPS}
    shares.hold(tx, server.project_id, server.id, dict(server.own_groups).keys(), own.keys())
    shared = tuple(sorted(groups.keys() - own.keys() - {DEFAULT_GROUP}))
    server = replace(server, left_default_group=DEFAULT_GROUP not in groups, other_groups=shared)
    return replace(server, own_groups=tuple(own.items()))


def _open_group(project_id: str, plan: Plan, group_id: str, refusal: type[Refused]) -> str:
    if (group := plan.find(Group, group_id)) is None:
        message = f"Security group {group_id} does not exist. Nothing was done."
        raise shares.unready(Readiness(project_id), message, refusal, tries=1)
    require_open(project_id, plan, group_id)
    return group.name
