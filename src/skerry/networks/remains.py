"""Making the best of outdated copies of a plan, by what the directory says of its latest version.

The directory has a mark for each item, and for each switch that is on. That cannot
bring one back, but it shows what has been removed or switched off. One more for each network covers
all that a new port takes from it. Nothing here does any I/O.
"""

import hashlib
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import msgspec
from msgspec.structs import replace

from skerry.models.plans import (
    MARK_BYTES,
    AnyItem,
    Group,
    GroupRule,
    Network,
    NetworkNames,
    Plan,
    Subnet,
)
from skerry.networks import edits
from skerry.runtime.errors import SkerryError

_SWITCHES = ("is_up", "has_security", "has_dhcp", "has_gateway", "has_snat")
_FIXED = ("router_id", "subnet_id", "network_id", "cidr", "number", "mtu", "hints")


def marks_of(plan: Plan, roomy: Iterable[str] = ()) -> bytes:
    """Those networks get a further one, which lets a launch on them wait for its address."""
    of_items = (
        _mark(item, switch)
        for item in plan.items.values()
        for switch in ("", *_SWITCHES)
        if not switch or getattr(item, switch, False)
    )
    # A region of 0.8.0 takes a moved port with no mark for a deleted one.
    others = map(_mark_of, (*plan.moved, *((key, "roomy") for key in roomy)))
    return b"".join((*of_items, *others, *_marks_for_ports(plan).values()))


def is_roomy(names: NetworkNames, network_id: str) -> bool:
    return _mark_of((network_id, "roomy")) in _marks_in(names)


def gives_same_ports(old: Plan, names: NetworkNames, network_ids: Iterable[str]) -> bool:
    """Whether no later edit bears on a new port of those networks, or on what its guest is told."""
    own, marks = _marks_for_ports(old), _marks_in(names)
    return all(own.get(network_id) in marks for network_id in network_ids)


def trimmed(old: Plan, names: NetworkNames) -> Plan:
    """It admits nothing that the latest did not. A group that `old` lacks has no rules."""
    items = _lasting(old, names)
    for group_id, name in names.groups.items():
        items[group_id] = replace(items.get(group_id) or Group(id=group_id), name=name)
    return Plan(items=items, limits=names.limits)


def without_deleted_rules(old: Plan, names: NetworkNames) -> Plan:
    """So that access ends at a site that hears of a version, even if it never gets that plan."""
    if old.version >= names.edited_at:
        return old
    marks = _marks_in(names)
    gone = {rule.id for rule in old.all(GroupRule) if _mark(rule) not in marks}
    return replace(old, items={key: item for key, item in old.items.items() if key not in gone})


def with_items_of(copy: Plan, own: Plan, names: NetworkNames) -> Plan:
    """For a copy that no digest vouches for. The marks vouch for what cannot change."""
    plan, marks = Plan(items=_lasting(own, names)), _marks_in(names)
    for item in copy.items.values():
        if item.id not in plan.items and _mark(item) in marks:
            with suppress(SkerryError):
                edits.put(plan, item)
    return plan


def _lasting(old: Plan, names: NetworkNames) -> dict[str, AnyItem]:
    marks, items = _marks_in(names), dict[str, AnyItem]()
    for item in (item for item in old.items.values() if _mark(item) in marks):
        fields: dict[str, Any] = {s: _mark(item, s) in marks for s in _SWITCHES if hasattr(item, s)}
        items[item.id] = replace(item, **fields)
    return items


def _mark(item: AnyItem, switch: str = "") -> bytes:
    """A rule never changes, so its mark covers all of it, and no site can forge one."""
    fixed = [getattr(item, name, None) for name in _FIXED]
    said = item if isinstance(item, GroupRule) else (item.kind(), item.id, *fixed, switch)
    return _mark_of(said)


def _marks_for_ports(plan: Plan) -> dict[str, bytes]:
    said: dict[str, list[object]] = {n.id: [n.id, n.has_security] for n in plan.all(Network)}
    for s in plan.all(Subnet):
        said[s.network_id].append((s.id, s.gateway, s.pools, s.name_servers, s.routes))
    return {network_id: _mark_of(parts) for network_id, parts in said.items()}


def _mark_of(said: object) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(said)).digest()[:MARK_BYTES]


def _marks_in(names: NetworkNames) -> set[bytes]:
    return {names.marks[at : at + MARK_BYTES] for at in range(0, len(names.marks), MARK_BYTES)}
