"""A change to a plan, and the rules that every plan keeps. Nothing here does any I/O."""

from collections import Counter
from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS
from skerry.models.plans import (
    ALL_LIMITS,
    DEFAULT_LIMITS,
    MAX_MTU,
    MAX_NETWORKS,
    MAX_TAGS,
    AnyItem,
    Group,
    GroupRule,
    Interface,
    Item,
    ItemT,
    Limits,
    Network,
    Plan,
    Router,
    Subnet,
)
from skerry.networks import rules, subnets
from skerry.runtime.errors import Conflict, Invalid, NotFound

MIN_MTU = 68
# Each edit reads and checks the whole plan.
MAX_PLAN_BYTES = 512 << 10
RETAGGING = ("added_tag", "removed_tag", "old_tags")
_LABELS = ("name", "description", "tags")
_EDITABLE: dict[type[Item], tuple[str, ...]] = {
    Group: _LABELS,
    Network: (*_LABELS, "is_up", "has_security"),
    Subnet: (*_LABELS, "gateway", "pools", "name_servers", "routes", "has_dhcp"),
    Router: (*_LABELS, "is_up", "has_gateway", "has_snat"),
    Interface: _LABELS,
}
_FEW = Meta(max_length=500)


class Edit(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """All of it is done, or none."""

    add: Annotated[tuple[AnyItem, ...], _FEW] = ()
    # New values of fields, by their item's id. They may include those that `retagged` takes.
    patch: Annotated[dict[str, dict[str, Any]], _FEW] = {}
    remove: Annotated[tuple[str, ...], _FEW] = ()
    limits: Limits = {}
    # The default group and its first rules, for an edit of it. A plan that has it ignores them.
    defaults: Annotated[tuple[Group | GroupRule, ...], _FEW] = ()


def not_found(noun: str, item_id: str) -> NotFound:
    return NotFound(f"There is no {noun} with the id {item_id[:255]}.")


def over_quota(kind: str, limit: int) -> Conflict:
    """Neutron's status for this is 409."""
    return Conflict(
        f"Quota exceeded for resources: ['{kind}']. The limit is {limit}. Nothing was done.",
        is_over_quota=True,
    )


def lacks_tag(tag: str) -> NotFound:
    return NotFound(f"It has no tag {tag[:255]!r}.")


def retagged(
    tags: tuple[str, ...],
    added_tag: str = "",
    removed_tag: str = "",
    old_tags: Sequence[str] | None = None,
) -> tuple[str, ...]:
    """An endpoint of 0.8.0 sends all the new tags instead, with the old ones that it expects."""
    if old_tags is not None and tuple(old_tags) != tags:
        raise Conflict("Its tags keep changing. Nothing was done. Try again.", has_other_tags=True)
    if removed_tag and removed_tag not in tags:
        raise lacks_tag(removed_tag)
    tags = tuple(tag for tag in dict.fromkeys((*tags, added_tag)) if tag and tag != removed_tag)
    if len(tags) > MAX_TAGS:
        raise Invalid(f"It can have at most {MAX_TAGS} tags. Nothing was done.")
    return tags


def required(plan: Plan, kind: type[ItemT], item_id: str) -> ItemT:
    if (item := plan.find(kind, item_id)) is None:
        raise not_found("item" if kind is Item else kind.noun(), item_id)
    return item


def edited(before: Plan, edit: Edit, now_ms: int) -> Plan:
    plan = replace(before, items=dict(before.items), limits=_limits(before.limits | edit.limits))
    for item in (*(() if DEFAULT_GROUP in plan.items else edit.defaults), *edit.add):
        if item.id in plan.items:
            raise Conflict(f"The id {item.id} is taken. Nothing was done.")
        if isinstance(item, Network):
            item = replace(item, number=_free_number(plan))
        put(plan, replace(item, created_at=now_ms, updated_at=now_ms))
    for item_id, fields in edit.patch.items():
        put(plan, replace(_patched(required(plan, Item, item_id), fields), updated_at=now_ms))
    for item_id in edit.remove:
        _remove(plan, required(plan, Item, item_id))
    for item_id in plan.items.keys() ^ before.items.keys():
        rule = plan.find(GroupRule, item_id) or before.find(GroupRule, item_id)
        if rule and (group := plan.find(Group, rule.group_id)):
            plan.items[group.id] = replace(group, updated_at=now_ms)
    _check_room(before, plan)
    return plan


def renamed(before: Plan, after: Plan) -> list[str]:
    """Of the items whose names servers show."""
    named = (*before.all(Group), *before.all(Network))
    return [item.id for item in named if after.items.get(item.id, item).name != item.name]


def withdrawn(before: Plan, after: Plan) -> dict[str, set[str]]:
    """What was `usable`, and now is not."""
    kept = usable(after)
    return {item_id: on for item_id, on in usable(before).items() if item_id not in kept}


def needs_no_statement(before: Plan, after: Plan) -> bool:
    """Whether no site's ports, blocks or allowances depend on the difference."""
    is_alike = (before.limits, before.closing, before.moved) == (
        after.limits,
        after.closing,
        after.moved,
    )
    return is_alike and not (withdrawn(before, after) or renamed(before, after))


def counts_in(plan: Plan) -> Counter[str]:
    counts = Counter(item.kind() for item in plan.items.values())
    if DEFAULT_GROUP not in plan.items:
        counts.update({Group.kind(): 1, GroupRule.kind(): len(FIXED_GROUPS[DEFAULT_GROUP].rules)})
    return counts


def gateway_use(subnet: Subnet) -> str:
    """A subnet's ports hold this, so that none can have the address of a new gateway."""
    return f"{subnet.id} {subnet.gateway}"


def usable(plan: Plan) -> dict[str, set[str]]:
    """What servers and ports can use, each with the networks of those ports. A group has none.

    Only a floating address uses an interface, or a router's gateway.
    """
    found = {network.id: {network.id} for network in plan.all(Network)}
    found |= {group.id: set() for group in plan.all(Group) if group.id != DEFAULT_GROUP}
    found |= {gateway_use(subnet): {subnet.network_id} for subnet in plan.all(Subnet)}
    for interface in plan.all(Interface):
        if required(plan, Router, interface.router_id).has_gateway:
            network_id = required(plan, Subnet, interface.subnet_id).network_id
            for item_id in (interface.id, interface.router_id):
                found.setdefault(item_id, set()).add(network_id)
    return found


def _limits(limits: Limits) -> Limits:
    if unknown := sorted(limits.keys() - ALL_LIMITS.keys()):
        raise Invalid(f"There is no quota of {unknown[0][:60]!r}. Nothing was done.")
    return {kind: limit for kind, limit in limits.items() if limit != ALL_LIMITS[kind]}


def _check_room(before: Plan, after: Plan) -> None:
    had, has = counts_in(before), counts_in(after)
    for kind in DEFAULT_LIMITS:
        if has[kind] > had[kind] and 0 <= after.limit(kind) < has[kind]:
            raise over_quota(kind, after.limit(kind))
    if len(msgspec.msgpack.encode(after.items)) > MAX_PLAN_BYTES:
        raise Conflict(
            f"A project's groups, rules, networks and routers may take {MAX_PLAN_BYTES >> 10} kB "
            "in all. Nothing was done. Delete some, or shorten their descriptions and tags."
        )


def _free_number(plan: Plan) -> int:
    taken = {network.number for network in plan.all(Network)}
    for number in range(1, MAX_NETWORKS + 1):
        if number not in taken:
            return number
    raise over_quota(Network.kind(), MAX_NETWORKS)


def _patched(item: Any, fields: dict[str, Any]) -> AnyItem:
    retagging = {name: fields[name] for name in RETAGGING if name in fields}
    fields = {name: value for name, value in fields.items() if name not in retagging}
    if retagging:
        fields.setdefault("tags", retagged(item.tags, **retagging))
    if fixed := sorted(fields.keys() - _EDITABLE.get(type(item), ())):
        raise Invalid(f"A {item.noun()}'s {fixed[0][:60]} cannot change. Nothing was done.")
    try:
        patched: AnyItem = msgspec.convert(msgspec.to_builtins(item) | fields, type(item))
    except msgspec.ValidationError as error:
        raise Invalid(f"The {item.noun()} would not be valid: {error}") from None
    return patched


def put(plan: Plan, item: AnyItem) -> None:
    match item:
        case Group():
            _check_group(item)
        case GroupRule():
            _check_rule(plan, item)
        case Network() if not MIN_MTU <= item.mtu <= MAX_MTU:
            raise Invalid(f"A network's mtu is from {MIN_MTU} to {MAX_MTU}.")
        case Subnet():
            _check_subnet(plan, item)
        case Interface():
            _check_interface(plan, item)
    plan.items[item.id] = item


def _check_group(group: Group) -> None:
    if group.id == DEFAULT_GROUP != group.name:
        raise Conflict("The default security group cannot be renamed. Nothing was done.")
    if group.id != DEFAULT_GROUP and FIXED_GROUPS.keys() & {group.id, group.name}:
        raise Conflict(f"The security group {group.name} already exists. Nothing was done.")


def _check_rule(plan: Plan, rule: GroupRule) -> None:
    rules.check(rule)
    required(plan, Group, rule.group_id)
    if rule.remote_group_id is not None and rule.remote_group_id not in FIXED_GROUPS:
        required(plan, Group, rule.remote_group_id)
    for other in plan.all(GroupRule):
        is_alike = (other.group_id, other.first_port) == (rule.group_id, rule.first_port)
        if is_alike and rules.meaning_of(other) == rules.meaning_of(rule):
            raise Conflict(f"Security group rule already exists. Rule id is {other.id}.")


def _check_subnet(plan: Plan, subnet: Subnet) -> None:
    required(plan, Network, subnet.network_id)
    subnets.check(subnet)
    _check_apart(subnet, plan.subnets_of(subnet.network_id), "of the same network")
    old = plan.find(Subnet, subnet.id)
    if old and old.gateway != subnet.gateway and plan.interface_on(subnet.id):
        raise Conflict(f"A router has the gateway of subnet {subnet.id}. Nothing was done.")


def _check_interface(plan: Plan, interface: Interface) -> None:
    router = required(plan, Router, interface.router_id)
    subnet = required(plan, Subnet, interface.subnet_id)
    if subnet.gateway is None:
        raise Invalid(f"Subnet {subnet.id} has no gateway_ip for a router to take.")
    if (other := plan.interface_on(subnet.id)) and other.id != interface.id:
        raise Invalid(f"Router {other.router_id} already has a port on subnet {subnet.id}.")
    if (joined := plan.router_of(subnet.network_id)) and joined != router:
        raise Conflict(f"A network has one router, and this one's is {joined.id}.")
    _check_apart(subnet, plan.subnets_behind(router.id), "on the same router")


def _check_apart(subnet: Subnet, others: list[Subnet], relation: str) -> None:
    network = subnets.parse_cidr(subnet.cidr)
    for other in others:
        if other.id != subnet.id and network.overlaps(subnets.parse_cidr(other.cidr)):
            raise Invalid(f"{subnet.cidr} overlaps with another subnet {relation}, {other.cidr}.")


def _remove(plan: Plan, item: Item) -> None:
    """A group takes the rules that name it along, and a network its subnets."""
    gone = {item.id, *(subnet.id for subnet in plan.subnets_of(item.id))}
    gone |= {r.id for r in plan.all(GroupRule) if item.id in (r.group_id, r.remote_group_id)}
    for interface in plan.all(Interface):
        if gone & {interface.router_id, interface.subnet_id}:
            raise Conflict(
                f"The {item.noun()} is in use: router {interface.router_id} has a port on subnet "
                f"{interface.subnet_id}. Nothing was done. Remove that interface first."
            )
    for item_id in gone:
        del plan.items[item_id]
