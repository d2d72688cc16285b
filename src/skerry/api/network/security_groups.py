"""/security-groups and /security-group-rules."""

from typing import Any, Literal

from msgspec import UNSET

from skerry.api.compute.fields import Key, Text
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import groups, requests
from skerry.api.network.requests import Labelled, New, change, labels_of
from skerry.api.network.selection import Row, values_of
from skerry.api.services import Services
from skerry.mapper import replace
from skerry.models.directory import Project
from skerry.models.filters import DEFAULT_GROUP, FIXED_GROUPS, Direction
from skerry.models.plans import Group, GroupRule, ItemT, Plan
from skerry.networks import edits
from skerry.networks.ids import new_item_id
from skerry.networks.rules import protocol_named
from skerry.runtime.errors import Conflict, Forbidden, Invalid, Unavailable


class _NewGroup(New):
    stateful: bool = True


class _GroupChanges(Labelled):
    stateful: bool = True


class NewRule(New, kw_only=True):
    security_group_id: Key
    direction: Direction
    ethertype: Literal["IPv4", "IPv6"] = "IPv4"
    protocol: Text | int | None = None
    port_range_min: int | None = None
    port_range_max: int | None = None
    remote_ip_prefix: Text | None = None
    remote_group_id: Text | None = None
    remote_address_group_id: None = None


async def group_rows(services: Services, request: Request, wanted: str | None) -> list[Row]:
    directory, rows = services.homes.local, dict[str, Row]()
    filters = (values_of(request, name) for name in ("id", "security_group_id", "name"))
    meant = [wanted] if wanted else next(filter(None, filters), [])
    for owner in await _owners(services, request, wanted):
        plan = await groups.of_project(services, request.caller, owner, meant)
        rows |= {row["id"]: row for row in groups.neutron_rows(directory, owner, plan).values()}
    return sorted(rows.values(), key=lambda row: row["shared"])


async def rule_rows(services: Services, request: Request, wanted: str | None) -> list[Row]:
    found = await group_rows(services, request, wanted)
    return [rule for group in found for rule in group["security_group_rules"]]


async def create_group(services: Services, request: Request) -> Response:
    bodies = requests.bodies_of(request, Group.kind(), _NewGroup)
    project_id = requests.owner_of(request, *bodies)
    plan, made = await make_groups(services, request, project_id, [_labels(b) for b in bodies])
    rows = groups.neutron_rows(services.homes.local, project_id, plan)
    return requests.created(request, Group.kind(), [rows[group.id] for group in made])


async def make_groups(
    services: Services, request: Request, project_id: str, labels: list[dict[str, Any]]
) -> tuple[Plan, list[Group]]:
    """As in Neutron, each begins by letting everything out."""

    def letting_out(group: Group, ethertype: Literal["IPv4", "IPv6"]) -> GroupRule:
        rule_id = new_item_id(services.homes, project_id)
        return GroupRule(id=rule_id, group_id=group.id, direction="egress", ethertype=ethertype)

    made = [Group(id=new_item_id(services.homes, project_id), **each) for each in labels]
    rules = [rule for g in made for rule in (letting_out(g, "IPv4"), letting_out(g, "IPv6"))]
    return await change(services, request, project_id, add=(*made, *rules)), made


async def update_group(services: Services, request: Request) -> Response:
    fields = _labels(requests.body_of(request, Group.kind(), _GroupChanges))
    project_id, plan, group = await patch_group(services, request, fields)
    row = groups.neutron_rows(services.homes.local, project_id, plan)[group.id]
    return json_response({Group.kind(): row})


async def patch_group(
    services: Services, request: Request, fields: dict[str, Any]
) -> tuple[str, Plan, Group]:
    project_id, _, group = await find(services, request, Group)
    plan = await _change(services, request, project_id, [group.id], patch={group.id: fields})
    return project_id, plan, edits.required(plan, Group, group.id)


async def delete_group(services: Services, request: Request) -> Response:
    project_id, _, group = await find(services, request, Group)
    if group.id == DEFAULT_GROUP:
        await _renew_default(services, request, project_id)
    else:
        await _change(services, request, project_id, [group.id], remove=(group.id,))
    return Response(204)


async def _renew_default(services: Services, request: Request, project_id: str) -> None:
    """In Neutron an admin may delete a default group, and its next use makes it again.

    Tools do that as they remove a project. Here its servers stay in the new one.
    """
    wanted = request.params["id"]
    if not request.caller.is_admin:
        raise Conflict("Only an admin may delete a default security group. Nothing was done.")

    def renew(project: Project) -> Project:
        if groups.numbered_id(project.id, project.security_group_serial) != wanted:
            raise edits.not_found(Group.noun(), wanted)
        return replace(project, security_group_serial=project.security_group_serial + 1)

    if DEFAULT_GROUP in (await services.networks.latest_names(project_id)).groups:
        await change(services, request, project_id, remove=(DEFAULT_GROUP,))
    stored = await services.identity.accounts.update(request.caller, Project, project_id, renew)
    if groups.numbered_id(stored.id, stored.security_group_serial) == wanted:
        raise Unavailable("The project's region is not upgraded yet, and left the group as it was.")


async def create_rule(services: Services, request: Request) -> Response:
    bodies = requests.bodies_of(request, GroupRule.kind(), NewRule)
    project_id, plan, made = await make_rules(services, request, bodies)
    found = groups.neutron_rows(services.homes.local, project_id, plan).values()
    rows = {row["id"]: row for group in found for row in group["security_group_rules"]}
    return requests.created(request, GroupRule.kind(), [rows[rule.id] for rule in made])


async def make_rules(
    services: Services, request: Request, bodies: list[NewRule]
) -> tuple[str, Plan, list[GroupRule]]:
    owner, _, _ = await find(services, request, Group, bodies[0].security_group_id)
    project_id, directory = (
        requests.owner_of(request, *bodies, otherwise=owner),
        services.homes.local,
    )

    def key_of(group_id: str) -> str:
        if group_id in FIXED_GROUPS:
            raise edits.not_found(Group.noun(), group_id)
        return groups.key_of(directory, project_id, group_id)

    if any(body.name is not UNSET for body in bodies):
        raise Invalid("A rule has no name. Nothing was done.")
    rules = [
        GroupRule(
            id=new_item_id(services.homes, project_id),
            group_id=key_of(body.security_group_id),
            direction=body.direction,
            ethertype=body.ethertype,
            protocol=_protocol(request, body.protocol),
            first_port=_port_number(body.port_range_min),
            last_port=_port_number(body.port_range_max),
            prefix=body.remote_ip_prefix or None,
            remote_group_id=key_of(body.remote_group_id) if body.remote_group_id else None,
            **labels_of(body),
        )
        for body in bodies
    ]
    keys = [rule.group_id for rule in rules]
    return project_id, await _change(services, request, project_id, keys, add=tuple(rules)), rules


async def delete_rule(services: Services, request: Request) -> Response:
    project_id, _, rule = await find(services, request, GroupRule)
    await _change(services, request, project_id, [rule.group_id], remove=(rule.id,))
    return Response(204)


async def find(
    services: Services, request: Request, kind: type[ItemT], item_id: str = ""
) -> tuple[str, Plan, ItemT]:
    """A group or a rule, with its project and a plan that has the groups which it names."""
    item_id = item_id or request.params["id"]
    for owner in await _owners(services, request, item_id) if item_id not in FIXED_GROUPS else ():
        plan = await groups.of_project(services, request.caller, owner, [item_id])
        if item := plan.find(kind, groups.key_of(services.homes.local, owner, item_id)):
            return owner, plan, item
    raise edits.not_found(kind.noun(), item_id)


async def _change(
    services: Services, request: Request, project_id: str, keys: list[str], **parts: Any
) -> Plan:
    """An edit of the groups with those keys."""
    directory = services.homes.local
    if groups.SHARED_IDS.keys() & keys:
        raise Forbidden("All projects share that security group, so it cannot change.")
    if DEFAULT_GROUP in keys:
        parts["defaults"] = groups.as_first_made(directory, project_id, DEFAULT_GROUP)
    plan = await change(services, request, project_id, **parts)
    return groups.with_fixed(directory, project_id, plan)


def _labels(body: _NewGroup | _GroupChanges) -> dict[str, Any]:
    if not body.stateful:
        raise Invalid("Skerry has no stateless security groups. Nothing was done.")
    return labels_of(body)


def _protocol(request: Request, sent: str | int | None) -> str | None:
    """A rule has one spelling, as in Neutron.

    Ansible compares a task with it letter by letter, so a task in capitals could never remove the
    rule that it had made. Its requests name only the SDK.
    """
    has_capitals = isinstance(sent, str) and sent != sent.lower()
    if has_capitals and "openstacksdk/" in request.headers.get("user-agent", ""):
        raise Invalid(
            f"Write the protocol in lower case, as {str(sent).lower()[:50]!r}. Ansible would not "
            "find the rule again by any other spelling. Nothing was done."
        )
    return protocol_named(sent)


def _port_number(sent: int | None) -> int | None:
    if sent is not None and not 0 <= sent <= 65_535:
        raise Invalid(f"Invalid value for port {sent}: it must be from 0 to 65535.")
    return sent


async def _owners(services: Services, request: Request, wanted: str | None) -> list[str]:
    """An admin may also name another project's default group, or one of its first rules."""
    filters, directory = ("id", "security_group_id"), services.homes.local

    def ids_of(project_id: str) -> set[str]:
        fixed = groups.with_fixed(directory, project_id, Plan())
        return {groups.id_of(directory, project_id, key) for key in fixed.items}

    owners = await requests.projects_meant(services, request, wanted, *filters)
    if not owners:
        return []
    if wanted and wanted[14:15] == "5" and not any(wanted in ids_of(each) for each in owners):
        await services.networks.latest_names(owners[0])  # Its default group may have a new id.
    if not request.caller.is_admin or requests.named_projects(request) is not None:
        return owners
    given = {wanted or "", *(each for name in filters for each in values_of(request, name))}
    if computed := {each for each in given if each[14:15] == "5"} - ids_of(owners[0]):
        # Such an id is a hash of its project's, so only a scan leads back.
        every = services.identity.accounts.all(Project, "")
        steps = (project.id if computed & ids_of(project.id) else None for project in every)
        owners += await services.homes.runtime.long_work.collect(owners[0], steps)
    return list(dict.fromkeys(owners))
