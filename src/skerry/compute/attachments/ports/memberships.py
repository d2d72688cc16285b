"""Putting ports into security groups, the one that a plain launch gives its server included."""

from collections.abc import Iterable

from skerry.compute.attachments.ports import rows
from skerry.compute.attachments.ports.making import require_open
from skerry.mapper import Reader, Transaction, replace
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS
from skerry.models.plans import ChangedItem, Group, Plan, Use
from skerry.models.ports import KnownNames, Port, PortRow
from skerry.models.servers import Fault, Server
from skerry.networks import shares
from skerry.networks.protocol import Readiness
from skerry.runtime.errors import Invalid, NotFound, Refused

MAX_GROUPS = 16
HOLDERS_AT_ONCE = 50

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


def relabel(tx: Transaction, changed: ChangedItem, plan: Plan) -> bool:
    """False if it has to wait for a server that is being built."""
    key, item = changed.item_id, plan.items.get(changed.item_id)
    uses = tx.query(Use).where(project_id=changed.project_id, item_id=key)
    batch = uses.where(holder_id__gt=changed.after).limit(HOLDERS_AT_ONCE).all()

    def current(groups: Groups) -> Groups:
        return groups | {key: item.name} if item else {k: n for k, n in groups.items() if k != key}

    for use in batch:
        row = tx.get(PortRow, use.holder_id)
        server = tx.get(Server, row.server_id if row else use.holder_id)
        is_lost_group = item is None and not (row and key == row.network_id)
        if is_lost_group and server and server.status == "BUILD":
            return False
        if is_lost_group and server and not (server.task or server.move or server.fault):
            fault = Fault(400, f"Its security group {key} has been deleted.", tx.now_ms)
            server = tx.put(server, status="ERROR", fault=fault)
        if row and item and row.port.names[key] != item.name:
            rows.change_port(tx, row, replace(row.port, names=current(row.port.names)))
        elif row and is_lost_group:
            rows.change_port(tx, row, port_in(row.port, current(groups_of(row.port))))
        elif server and not row and (now := current(first_groups(server))) != first_groups(server):
            rows.save_server(tx, put_first_port_in(tx, server, now))
    if len(batch) < HOLDERS_AT_ONCE:
        tx.delete(changed)
    else:
        tx.put(changed, after=batch[-1].holder_id)
    return True


def _open_group(project_id: str, plan: Plan, group_id: str, refusal: type[Refused]) -> str:
    if (group := plan.find(Group, group_id)) is None:
        message = f"Security group {group_id} does not exist. Nothing was done."
        raise shares.unready(Readiness(project_id), message, refusal, tries=1)
    require_open(project_id, plan, group_id)
    return group.name
