"""Server groups. The policy is in the directory; the members come from the listing index."""

import asyncio
from functools import partial
from typing import Any, Literal

from msgspec import UNSET, UnsetType

from skerry.api.compute.ages import aged_response, fleet_for
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Count, Fields, Key, Name, Numeral, Text, number, query, switch
from skerry.api.messages import Response, json_response
from skerry.api.network.selection import next_link
from skerry.api.routing import Access
from skerry.directory import basis, project_region
from skerry.mapper.ages import some_of
from skerry.mapper.conditions import MAX_VALUES
from skerry.mapper.fleet import FleetReader
from skerry.mapper.selection import MAX_PAGE_ROWS
from skerry.models.directory import ServerGroup
from skerry.models.servers import Server
from skerry.runtime.errors import Invalid, Unavailable

MAX_LOOKUPS_AT_ONCE = 25

_Policy = Literal["affinity", "anti-affinity", "soft-affinity", "soft-anti-affinity"]


class _Rules(Fields):
    max_server_per_host: Numeral | None = None


class _New(Fields):
    name: Name
    policies: tuple[_Policy] | UnsetType = UNSET
    policy: _Policy | UnsetType = UNSET
    rules: _Rules | UnsetType = UNSET


class _Create(Fields):
    server_group: _New


class _Filters(Fields):
    all_projects: Text | None = None
    limit: Count = MAX_PAGE_ROWS
    offset: Count = 0
    # Nova has none, but openstacksdk sends one after every page that had a limit.
    marker: Key | None = None
    freshness: Text | None = None
    complete: Text | None = None


def add_routes(routes: ComputeRoutes) -> None:
    path = "/os-server-groups"
    routes.add("GET", path, list_groups, Access.READER, takes=None)
    routes.add("POST", path, create, Access.MEMBER)
    routes.add("GET", path + "/{group}", show, Access.READER, takes=("all_projects",))
    routes.add("DELETE", path + "/{group}", delete, Access.MEMBER)


async def list_groups(call: Call) -> Response:
    filters, caller = query(call.request, _Filters), call.request.caller
    all_projects = switch(filters.all_projects, "all_projects")
    if all_projects:
        caller.require("admin")
    else:
        basis.rest_on(project_region(call.services.homes.topology, caller.project_id))
    # The first page's offset is repeated beside each marker.
    start = filters.offset if filters.marker is None else 0
    end = start + min(filters.limit or MAX_PAGE_ROWS, MAX_PAGE_ROWS)
    directory = call.services.directory.server_groups
    newest = await directory.newest(caller, all_projects, end + 1, filters.marker)
    groups, links = newest[start:end], {}
    # Nova has no link, but a page that ends sooner than was asked for must not pass for the last.
    if len(newest) > end and len(groups) == MAX_PAGE_ROWS:
        links = {"server_groups_links": next_link(call.request, groups[-1].id)}
    rows, freshness = await fleet_for(call.services, call.request).answer(
        partial(_rows, call, groups)
    )
    return aged_response(call.services, call.request, {"server_groups": rows} | links, freshness)


async def create(call: Call) -> Response:
    sent, caller = call.request.json(_Create).server_group, call.request.caller
    call.check_fields(sent, policy=64, rules=64)
    if call.version < 64 and sent.policies is not UNSET:
        (policy,) = sent.policies
    elif sent.policy is not UNSET and sent.policies is UNSET:
        policy = sent.policy
    else:
        raise Invalid("Name one policy: in `policies` before microversion 2.64, then in `policy`.")
    if policy.startswith("soft"):
        call.needs(15, f"The policy {policy}")
    per_host = None if sent.rules is UNSET else sent.rules.max_server_per_host
    if per_host is not None and policy != "anti-affinity":
        raise Invalid("Only an anti-affinity group takes max_server_per_host.")
    group = ServerGroup(
        id="",
        project_id=caller.project_id,
        user_id=caller.user_id,
        name=sent.name,
        policy=policy,
        max_server_per_host=None if per_host is None else number(per_host, "The rule", least=1),
    )
    created = await call.services.directory.server_groups.create(caller, group)
    return json_response({"server_group": _render(call, created, [])})


async def show(call: Call) -> Response:
    request = call.request
    group = await call.services.directory.server_groups.get(request.caller, request.params["group"])
    (row,), freshness = await fleet_for(call.services, request).answer(
        partial(_rows, call, [group])
    )
    body = {"server_group": row}
    return aged_response(call.services, request, body, freshness, is_about_sites=True)


async def delete(call: Call) -> Response:
    request = call.request
    await call.services.directory.server_groups.delete(request.caller, request.params["group"])
    return Response(204)


async def _rows(call: Call, groups: list[ServerGroup], fleet: FleetReader) -> list[dict[str, Any]]:
    members: dict[str | None, list[str]] = {group.id: [] for group in groups}
    by_project: dict[str, list[str]] = {}
    for group in groups:
        by_project.setdefault(group.project_id, []).append(group.id)

    async def look_up(project_id: str) -> None:
        ids, servers = by_project[project_id], fleet.query(Server).where(project_id=project_id)
        for start in range(0, len(ids), MAX_VALUES):
            wanted = tuple(ids[start : start + MAX_VALUES])
            query = servers.where(group_id__in=wanted).keep(partial(_is_in, set(wanted)))
            async for server in query.each():
                members[server.group_id].append(server.id)

    projects = list(by_project)
    for start in range(0, len(projects), MAX_LOOKUPS_AT_ONCE):
        await asyncio.gather(*map(look_up, projects[start : start + MAX_LOOKUPS_AT_ONCE]))
    if fleet.is_blind and not all(members.values()):
        raise Unavailable(
            f"Nothing recent is known of {some_of(sorted(fleet.unavailable_sites))}, so a group "
            "that has no members here may have some there. Try again later."
        )
    return [_render(call, group, members[group.id]) for group in groups]


def _is_in(group_ids: set[str], server: Server) -> bool:
    return server.group_id in group_ids


def _render(call: Call, group: ServerGroup, members: list[str]) -> dict[str, Any]:
    row: dict[str, Any] = {"id": group.id, "name": group.name, "members": members}
    if call.version >= 13:
        row |= {"project_id": group.project_id, "user_id": group.user_id}
    if call.version < 64:
        return row | {"policies": [group.policy], "metadata": {}}
    per_host = group.max_server_per_host
    rules = {"max_server_per_host": per_host} if per_host else {}
    return row | {"policy": group.policy, "rules": rules}
