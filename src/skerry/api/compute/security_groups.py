"""Nova's own calls for security groups, which microversion 2.36 left to Neutron."""

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Key, Numeral, Text, number
from skerry.api.messages import Response, json_response
from skerry.api.network import groups, security_groups
from skerry.api.routing import Access
from skerry.directory.placement import UUID_ID
from skerry.models.filters import ANYWHERE, DEFAULT_GROUP, FIXED_GROUPS, WITH_PORTS
from skerry.models.plans import Group, GroupRule, Plan
from skerry.networks import rules
from skerry.runtime.errors import Conflict, Invalid, OverQuota

_GROUPS, _RULES = "/os-security-groups", "/os-security-group-rules"


class _Group(Fields):
    name: Key
    description: Text = ""


class _GroupBody(Fields):
    security_group: _Group


class _Rule(Fields):
    parent_group_id: Key
    ip_protocol: Key | None = None
    from_port: Numeral | None = None
    to_port: Numeral | None = None
    cidr: Key | None = None
    group_id: Key | None = None


class _RuleBody(Fields):
    security_group_rule: _Rule


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", _GROUPS, list_all, Access.READER, until=35)
    routes.add("POST", _GROUPS, create, Access.MEMBER, until=35)
    routes.add("GET", _GROUPS + "/{id}", show, Access.READER, until=35)
    routes.add("PUT", _GROUPS + "/{id}", update, Access.MEMBER, until=35)
    routes.add("DELETE", _GROUPS + "/{id}", delete, Access.MEMBER, until=35)
    routes.add("POST", _RULES, create_rule, Access.MEMBER, until=35)
    routes.add("DELETE", _RULES + "/{id}", delete_rule, Access.MEMBER, until=35)


async def list_all(call: Call) -> Response:
    caller, directory = call.request.caller, call.services.homes.local
    plan = await groups.of_project(call.services, caller, caller.project_id)
    rows = [groups.nova_row(directory, caller.project_id, plan, each) for each in plan.all(Group)]
    return json_response({"security_groups": rows})


async def show(call: Call) -> Response:
    _require_uuid(call.request.params["id"])
    return _reply(call, *await security_groups.find(call.services, call.request, Group))


async def create(call: Call) -> Response:
    services, request, project_id = call.services, call.request, call.request.caller.project_id
    try:
        plan, made = await security_groups.make_groups(
            services, request, project_id, [_labels(call)]
        )
    except Conflict as conflict:
        raise _as_nova_has_it(conflict) from None
    return _reply(call, project_id, plan, *made)


async def update(call: Call) -> Response:
    _require_uuid(call.request.params["id"])
    return _reply(
        call, *await security_groups.patch_group(call.services, call.request, _labels(call))
    )


async def delete(call: Call) -> Response:
    _require_uuid(call.request.params["id"])
    _, _, group = await security_groups.find(call.services, call.request, Group)
    if group.id == DEFAULT_GROUP:
        raise Invalid("The default security group cannot be deleted here. Nothing was done.")
    try:
        await security_groups.delete_group(call.services, call.request)
    except Conflict as conflict:
        raise _as_nova_has_it(conflict) from None
    return Response(202)


async def create_rule(call: Call) -> Response:
    sent = call.request.json(_RuleBody).security_group_rule
    _require_uuid(sent.parent_group_id)
    _require_whole(sent)
    prefix = None if sent.group_id else sent.cidr or ANYWHERE
    wanted = security_groups.NewRule(
        security_group_id=sent.parent_group_id,
        direction="ingress",
        protocol=rules.protocol_named(sent.ip_protocol),
        port_range_min=_port(sent.from_port),
        port_range_max=_port(sent.to_port),
        ethertype="IPv6" if prefix and ":" in prefix else "IPv4",
        remote_ip_prefix=prefix,
        remote_group_id=sent.group_id,
    )
    try:
        owner, plan, made = await security_groups.make_rules(call.services, call.request, [wanted])
    except Conflict as conflict:
        raise _as_nova_has_it(conflict) from None
    row = groups.nova_rule_row(call.services.homes.local, owner, plan, *made)
    return json_response({GroupRule.kind(): row})


async def delete_rule(call: Call) -> Response:
    _require_uuid(call.request.params["id"])
    await security_groups.delete_rule(call.services, call.request)
    return Response(202)


def _labels(call: Call) -> dict[str, str]:
    sent = call.request.json(_GroupBody).security_group
    if not sent.name.strip() or sent.name in FIXED_GROUPS:
        raise Invalid(f"A security group of your own cannot be named {sent.name!r}.")
    return {"name": sent.name, "description": sent.description}


def _require_whole(sent: _Rule) -> None:
    """As in Nova, only a rule that admits a group may leave its protocol or its ports out."""
    ports = [each for each in (sent.from_port, sent.to_port) if each is not None]
    if not (sent.group_id or (sent.ip_protocol and len(ports) == 2)):
        raise Invalid("A rule needs an ip_protocol, a from_port and a to_port. Nothing was done.")
    has_ports = rules.number_of(sent.ip_protocol) in WITH_PORTS
    if has_ports and None in map(_port, ports):
        raise Invalid(f"A port of {sent.ip_protocol} is from 1 to 65535. Nothing was done.")


def _port(sent: Numeral | None) -> int | None:
    """For ICMP, -1 is any type or code."""
    return None if sent is None or (found := number(sent, "A port", least=-1)) < 0 else found


def _require_uuid(text: str) -> None:
    if not UUID_ID.fullmatch(text):
        raise Invalid("The id of a security group or a rule is a UUID.")


def _as_nova_has_it(conflict: Conflict) -> Exception:
    return (OverQuota if conflict.details.get("is_over_quota") else Invalid)(conflict.message)


def _reply(call: Call, project_id: str, plan: Plan, group: Group) -> Response:
    row = groups.nova_row(call.services.homes.local, project_id, plan, group)
    return json_response({Group.kind(): row})
