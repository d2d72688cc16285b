"""Security groups as clients see them: each project's `default`, and those that all share.

Their rules are the records that hosts enforce. Their ids are computed, so nothing stores them.
"""

import uuid

from skerry.api.network.selection import Row
from skerry.mapper import Reader
from skerry.models.directory import Project
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS, ICMP, TCP, UDP, Rule

SHARED_IDS = {
    name: str(uuid.uuid5(uuid.NAMESPACE_OID, f"shared security group {name}"))
    for name in FIXED_GROUPS
    if name != DEFAULT_GROUP
}
_PROTOCOLS = {ICMP: "icmp", TCP: "tcp", UDP: "udp"}


def id_of(directory: Reader, project_id: str, name: str = DEFAULT_GROUP) -> str:
    if name != DEFAULT_GROUP:
        return SHARED_IDS[name]
    project = directory.get(Project, project_id)
    return numbered_id(project_id, project.security_group_serial if project else 0)


def numbered_id(project_id: str, serial: int) -> str:
    name = f"default security group of {project_id}" + f", {serial}" * bool(serial)
    return str(uuid.uuid5(uuid.NAMESPACE_OID, name))


def name_of(directory: Reader, project_id: str, name_or_id: str) -> str | None:
    if name_or_id in FIXED_GROUPS:
        return name_or_id
    return next((n for n in FIXED_GROUPS if id_of(directory, project_id, n) == name_or_id), None)


def was_deleted(directory: Reader, project_id: str, group_id: str) -> bool:
    project = directory.get(Project, project_id)
    serials = range(project.security_group_serial if project else 0)
    return any(numbered_id(project_id, serial) == group_id for serial in serials)


def no_such_group(name_or_id: str) -> str:
    return f"Security group {name_or_id} does not exist. There are {', '.join(FIXED_GROUPS)}."


def neutron_row(directory: Reader, project_id: str, name: str = DEFAULT_GROUP) -> Row:
    group_id, fixed = id_of(directory, project_id, name), FIXED_GROUPS[name]
    owner = dict.fromkeys(("project_id", "tenant_id"), "" if name in SHARED_IDS else project_id)
    rules = [
        {
            "id": _rule_id(group_id, rule),
            "security_group_id": group_id,
            "direction": rule.direction,
            "ethertype": "IPv4",
            "protocol": _protocol_of(rule),
            "port_range_min": rule.ports and rule.ports[0],
            "port_range_max": rule.ports and rule.ports[1],
            "remote_ip_prefix": rule.prefix,
            "remote_group_id": rule.remote_group
            and id_of(directory, project_id, rule.remote_group),
            **owner,
        }
        for rule in fixed.rules
    ]
    return {
        "id": group_id,
        "name": name,
        "description": fixed.description,
        "security_group_rules": rules,
        "stateful": True,
        "shared": name in SHARED_IDS,
        "tags": [],
        **owner,
    }


def nova_row(directory: Reader, project_id: str, name: str) -> Row:
    """Nova shows only what a group lets in."""
    group = neutron_row(directory, project_id, name)
    rules = [
        {
            "id": shown["id"],
            "parent_group_id": group["id"],
            "ip_protocol": shown["protocol"],
            "from_port": shown["port_range_min"] or (-1 if rule.protocol == ICMP else None),
            "to_port": shown["port_range_max"] or (-1 if rule.protocol == ICMP else None),
            "group": {"name": rule.remote_group, "tenant_id": project_id}
            if rule.remote_group
            else {},
            "ip_range": {"cidr": rule.prefix} if rule.prefix else {},
        }
        for rule, shown in zip(FIXED_GROUPS[name].rules, group["security_group_rules"], strict=True)
        if rule.direction == "ingress"
    ]
    return {key: group[key] for key in ("id", "name", "description", "tenant_id")} | {
        "rules": rules
    }


def _protocol_of(rule: Rule) -> str | None:
    return None if rule.protocol is None else _PROTOCOLS.get(rule.protocol, str(rule.protocol))


def _rule_id(group_id: str, rule: Rule) -> str:
    """A rule that is about any protocol and address has the id that it always had."""
    parts = rule.direction, rule.protocol, rule.ports, rule.remote_group
    return str(uuid.uuid5(uuid.UUID(group_id), " ".join(str(part) for part in parts if part)))
