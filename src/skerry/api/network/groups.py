"""Security groups as clients see them.

A project's own group goes by its id. Its `default` and the shared groups go by their names, and
their ids are computed. Either is called the group's key.
"""

import uuid
from collections.abc import Collection, Set
from functools import lru_cache

from skerry.api.compute.fields import show_time
from skerry.api.network.selection import Row, owned_by
from skerry.api.services import Services
from skerry.directory import Caller
from skerry.directory.placement import UUID_ID
from skerry.mapper import Reader
from skerry.models.directory import Project
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS, ICMP, TCP, UDP, Rule
from skerry.models.plans import Group, GroupRule, Item, NetworkNames, Plan
from skerry.networks.rules import protocol_named
from skerry.runtime.errors import Conflict

SHARED_IDS = {
    name: str(uuid.uuid5(uuid.NAMESPACE_OID, f"shared security group {name}"))
    for name in FIXED_GROUPS
    if name != DEFAULT_GROUP
}
_PROTOCOLS = {None: None, ICMP: "icmp", TCP: "tcp", UDP: "udp"}


def id_of(directory: Reader, project_id: str, key: str = DEFAULT_GROUP) -> str:
    if key != DEFAULT_GROUP:
        return SHARED_IDS.get(key, key)
    project = directory.get(Project, project_id)
    return numbered_id(project_id, project.security_group_serial if project else 0)


@lru_cache(maxsize=1024)
def numbered_id(project_id: str, serial: int) -> str:
    name = f"default security group of {project_id}" + f", {serial}" * bool(serial)
    return str(uuid.uuid5(uuid.NAMESPACE_OID, name))


def former_default_ids(directory: Reader, project_id: str) -> set[str]:
    project = directory.get(Project, project_id)
    serials = range(project.security_group_serial if project else 0)
    return {numbered_id(project_id, serial) for serial in serials}


def key_of(directory: Reader, project_id: str, group_id: str) -> str:
    return next((n for n in FIXED_GROUPS if id_of(directory, project_id, n) == group_id), group_id)


async def find_key(services: Services, project_id: str, name_or_id: str) -> str | None:
    """None only if the project's region knows no such group."""
    for is_level in (False, True):
        if is_level:
            await services.networks.latest_names(project_id)
        own = services.networks.names(project_id).groups
        key = key_of(services.homes.local, project_id, name_or_id)
        if key in FIXED_GROUPS or key in own:
            return key
        if len(keys := [each for each, name in own.items() if name == name_or_id]) > 1:
            raise Conflict(f"Several security groups are named {name_or_id}. Give an id.")
        if keys:
            return keys[0]
    return None


def no_such_group(name_or_id: str) -> str:
    return f"Security group {name_or_id} does not exist."


def as_first_made(directory: Reader, project_id: str, key: str) -> tuple[Group | GroupRule, ...]:
    """The default or a shared group, and its rules."""
    group_id, fixed = id_of(directory, project_id, key), FIXED_GROUPS[key]
    rules = (
        GroupRule(
            id=_rule_id(group_id, rule),
            group_id=key,
            direction=rule.direction,
            protocol=_PROTOCOLS[rule.protocol],
            first_port=rule.ports and rule.ports[0],
            last_port=rule.ports and rule.ports[1],
            prefix=rule.prefix,
            remote_group_id=rule.remote_group,
        )
        for rule in fixed.rules
    )
    return Group(id=key, name=key, description=fixed.description), *rules


async def of_project(
    services: Services, caller: Caller, project_id: str, meant: Collection[str] = ()
) -> Plan:
    """A plan with all the groups that it can use, or at least those that are `meant`.

    Those are keys, names or ids. The untouched `default` and the shared groups need no region.
    """
    directory = services.homes.local
    fixed = with_fixed(directory, project_id, Plan()) if meant else Plan()
    keys = {key_of(directory, project_id, each) for each in meant}
    keys = {rule.group_id if (rule := fixed.find(GroupRule, key)) else key for key in keys}
    may_be_any = not keys or any(map(UUID_ID.fullmatch, keys))

    def has_any(names: NetworkNames) -> bool:
        return any(may_be_any or name in keys for name in names.groups.values())

    plan = await services.networks.plan(caller, project_id, if_any=has_any)
    return with_fixed(directory, project_id, plan)


async def of_server(services: Services, caller: Caller, project_id: str, keys: Set[str]) -> Plan:
    """It lacks one of the server's groups only if the region says that it is gone."""
    if (plan := await of_project(services, caller, project_id, keys)).items.keys() >= keys:
        return plan
    latest = await services.networks.latest_plan(caller, project_id)
    return with_fixed(services.homes.local, project_id, latest)


def with_fixed(directory: Reader, project_id: str, plan: Plan) -> Plan:
    lacking = (key for key in FIXED_GROUPS if key not in plan.items)
    fixed = {item.id: item for key in lacking for item in as_first_made(directory, project_id, key)}
    return Plan(items={**fixed, **plan.items})


def item_row(project_id: str, item: Item) -> Row:
    return {
        "id": item.id,
        "name": item.name,
        "description": item.description,
        "tags": list(item.tags),
        "created_at": show_time(item.created_at),
        "updated_at": show_time(item.updated_at),
        **owned_by(project_id),
    }


def neutron_rows(directory: Reader, project_id: str, plan: Plan) -> dict[str, Row]:
    """By their keys."""
    rows: dict[str, Row] = {
        group.id: item_row("" if group.id in SHARED_IDS else project_id, group)
        | {"id": id_of(directory, project_id, group.id), "shared": group.id in SHARED_IDS}
        | {"stateful": True, "security_group_rules": []}
        for group in plan.all(Group)
    }
    for rule in plan.all(GroupRule):
        group, remote = rows[rule.group_id], rule.remote_group_id
        row = item_row(group["project_id"], rule) | {
            "security_group_id": group["id"],
            "direction": rule.direction,
            "ethertype": rule.ethertype,
            "protocol": rule.protocol,
            "port_range_min": rule.first_port,
            "port_range_max": rule.last_port,
            "remote_ip_prefix": rule.prefix,
            "remote_group_id": remote and id_of(directory, project_id, remote),
        }
        del row["name"]
        group["security_group_rules"].append(row)
    return rows


def nova_row(directory: Reader, project_id: str, plan: Plan, group: Group) -> Row:
    """Nova shows only what a group lets in."""
    inward = (r for r in plan.all(GroupRule) if (r.group_id, r.direction) == (group.id, "ingress"))
    return {
        "id": id_of(directory, project_id, group.id),
        "name": group.name,
        "description": group.description,
        "tenant_id": "" if group.id in SHARED_IDS else project_id,
        "rules": [nova_rule_row(directory, project_id, plan, rule) for rule in inward],
    }


def nova_rule_row(directory: Reader, project_id: str, plan: Plan, rule: GroupRule) -> Row:
    remote, every = (
        plan.find(Group, rule.remote_group_id or ""),
        {"icmp": -1}.get(protocol_named(rule.protocol) or ""),
    )
    return {
        "id": rule.id,
        "parent_group_id": id_of(directory, project_id, rule.group_id),
        "ip_protocol": protocol_named(rule.protocol),
        "from_port": every if rule.first_port is None else rule.first_port,
        "to_port": every if rule.last_port is None else rule.last_port,
        "group": {"name": remote.name, "tenant_id": project_id} if remote else {},
        "ip_range": {"cidr": rule.prefix} if rule.prefix else {},
    }


def _rule_id(group_id: str, rule: Rule) -> str:
    """A rule that is about any protocol and address has the id that it always had."""
    parts = rule.direction, rule.protocol, rule.ports, rule.remote_group
    return str(uuid.uuid5(uuid.UUID(group_id), " ".join(str(part) for part in parts if part)))
