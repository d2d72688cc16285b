"""GET /servers and /servers/detail: Nova's filters, sorting and paging as a mapper query."""

from email.utils import formatdate
from functools import lru_cache
from typing import Any, NamedTuple, get_args
from uuid import UUID

from msgspec import UNSET, UnsetType, field
from msgspec.structs import replace

from skerry.api.compute import host_statuses, server_rows
from skerry.api.compute.ages import RENDER_S, age_headers, dated_reply, stated
from skerry.api.compute.calls import Call, ComputeRoutes, check_fields
from skerry.api.compute.fields import (
    Count,
    Fields,
    Text,
    flag,
    query,
    reference,
    switch,
    time_window_ms,
)
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import model
from skerry.api.network.selection import next_link, values_of
from skerry.api.routing import Access
from skerry.listing.query import Showing
from skerry.mapper.ages import AgedPage, held_up
from skerry.mapper.conditions import MAX_PATTERN_CHARS, Pattern
from skerry.mapper.fleet import FleetQuery
from skerry.mapper.selection import MAX_PAGE_ROWS
from skerry.models.servers import Server, Status
from skerry.runtime.errors import Forbidden, Invalid, Unavailable

MAX_UNDERSTOOD = 128
# Too short to hold a marker, which is seldom sent twice.
MAX_UNDERSTOOD_CHARS = 40
# A first guess at how long it takes to give a rendered row its age, and join it to the others.
FINISH_A_ROW_S = 5e-6

_SORT_KEYS = {
    "created_at": "created_at",
    "updated_at": "updated_at",
    "display_name": "name",
    "uuid": "id",
    "availability_zone": "site",
    "host": "host",
    "node": "host",
    "vm_state": "vm_state",
}
_SINCE = dict(tags=26, tags_any=26, not_tags=26, not_tags_any=26, changes_before=66, locked=73)
# Nova's other statuses are valid filters too, although no server here is ever in them.
_STATUSES = {
    *get_args(Status),
    *("PASSWORD", "RESCUE", "SHELVED", "SHELVED_OFFLOADED", "SOFT_DELETED"),
}


class _Asked(NamedTuple):
    # Of the caller's own project, unless they have a `project_id`.
    conditions: dict[str, Any]
    order: list[str]
    with_deleted: bool
    complete: bool
    wants_ages: bool
    wants_plan: bool
    limit: int
    marker: str | None
    # Why the name that is sought is no pattern. An empty list for it would read as absence.
    flaw: str | None
    server_id: str | None
    has_limit: bool


class _Filters(Fields):
    limit: Count = MAX_PAGE_ROWS
    marker: str | None = None
    sort_key: Text | None = None
    sort_dir: Text | None = None
    explain: Text | None = None
    freshness: Text | None = None
    complete: Text | None = None
    all_tenants: Text | None = None
    project_id: Text | None = None
    tenant_id: Text | None = None
    deleted: Text | None = None
    availability_zone: Text | None = None
    uuid: Text | None = None
    name: str | None = None
    ip: str | None = None
    status: Text | None = None
    flavor: Text | None = None
    image: Text | None = None
    host: Text | None = None
    node: Text | None = None
    user_id: Text | None = None
    reservation_id: Text | None = None
    key_name: Text | None = None
    locked: Text | UnsetType = UNSET
    tags: str | UnsetType = UNSET
    tags_any: str | UnsetType = field(default=UNSET, name="tags-any")
    not_tags: str | UnsetType = field(default=UNSET, name="not-tags")
    not_tags_any: str | UnsetType = field(default=UNSET, name="not-tags-any")
    changes_since: Text | None = field(default=None, name="changes-since")
    changes_before: Text | UnsetType = field(default=UNSET, name="changes-before")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/servers", list_brief, Access.READER, takes=None)
    routes.add("GET", "/servers/detail", list_detail, Access.READER, takes=None)


async def list_brief(call: Call) -> Response:
    return await _list(call, is_detailed=False)


async def list_detail(call: Call) -> Response:
    return await _list(call, is_detailed=True)


async def _list(call: Call, is_detailed: bool) -> Response:
    request, caller, asked = call.request, call.request.caller, _understand(call)
    style = server_rows.style_name(is_detailed, call.version, caller.is_admin)
    with_hosts = is_detailed and host_statuses.is_shown(call)
    showing = Showing("" if with_hosts else style, asked.wants_ages, server_rows.STYLES)
    servers = call.services.listing.fleet(caller, asked.complete, showing).query(Server)
    own = {"project_id": caller.project_id}
    servers = servers.where(**own | asked.conditions).order_by(*asked.order)
    servers = servers.with_deleted() if asked.with_deleted else servers
    if asked.server_id:
        asked, servers = _at_its_site(call, asked, servers)
    if asked.wants_plan:
        return json_response({"plan": servers.explain()})
    reading = _only(asked, servers) if asked.server_id else servers.page(asked.limit, asked.marker)
    if with_hosts:
        statuses, page = await host_statuses.beside(call, reading, asked.conditions.get("site"))
    else:
        statuses, page = None, await reading
    if asked.flaw and not (page.rows or page.cursor or asked.marker):
        raise Invalid(asked.flaw)
    members: dict[str, object] = {}
    rows, cursor = server_rows.rows_of(page, style, statuses)
    if rows and asked.has_limit:
        # With no link, openstacksdk goes on from the last id, which is refused if that has moved.
        cursor = cursor or page.end
    if cursor:
        members["servers_links"] = next_link(request, cursor)
    if is_detailed and page.freshness.unavailable_sites:
        request.reply_headers |= call.services.shown_names.headers_for_a_list(caller.project_id)

    def render(moment: float) -> Response:
        aged = held_up(page, moment)
        if asked.wants_ages:
            members["freshness"] = stated(aged.freshness)
        shown = server_rows.with_ages(rows, aged, asked.wants_ages)
        headers = age_headers(aged.freshness)
        if page.wall is not None:
            headers["Date"] = formatdate(page.wall // 1, usegmt=True)
        return Response(200, server_rows.body_of(shown, members, request.base_url), headers)

    return dated_reply(call.services, render, max(RENDER_S, FINISH_A_ROW_S * len(rows)))


def _at_its_site(
    call: Call, asked: _Asked, servers: FleetQuery[Server]
) -> tuple[_Asked, FleetQuery[Server]]:
    """An id names its site. With one row at most, the order that was asked for decides nothing."""
    if asked.marker not in (None, asked.server_id):
        raise Invalid("A list that is filtered by uuid has no other server to be its marker.")
    site = model.site_of_id(call.services.homes.topology, asked.server_id or "")
    if asked.marker or site is None or asked.conditions.get("site", site.name) != site.name:
        return asked._replace(limit=0), servers
    asked = asked._replace(conditions=asked.conditions | {"site": site.name})
    return asked, servers.where(site=site.name).order_by("created_at")


async def _only(asked: _Asked, servers: FleetQuery[Server]) -> AgedPage[Server]:
    """If it passes the other filters, it is the first row after the id that is one lower."""
    before = asked.limit and str(UUID(int=UUID(asked.server_id).int - 1))
    page = await servers.page(min(asked.limit, 1), before or None)
    rows = [row for row in page.rows if row.id == asked.server_id]
    if not rows and (sites := page.freshness.unavailable_sites):
        raise Unavailable(f"Nothing recent is known of {sites[0]}, so the server may exist there.")
    return replace(page, rows=rows, cursor=None, end=None)


def _understand(call: Call) -> _Asked:
    """Most tenants send the same few query strings."""
    query_string = call.request.query
    parse = _parse_usual if len(query_string) <= MAX_UNDERSTOOD_CHARS else _parse
    return parse(query_string, call.version, call.request.caller.is_admin)


def _parse(query_string: str, version: int, is_admin: bool) -> _Asked:
    """It sees no caller, so what it returns is good for whoever passes the same arguments."""
    request = Request("GET", "", query_string)
    sent = query(request, _Filters)
    check_fields(version, sent, _SINCE)
    if switch(sent.deleted, "deleted"):
        raise Invalid(
            "Leave out deleted=true. Deleted servers are listed only by changes-since or "
            "changes-before, beside the others that changed."
        )
    host, order = sent.host or sent.node, _order(request)
    if (host or "host" in order or "-host" in order) and not is_admin:
        raise Forbidden("Only an admin may filter or sort servers by host.")
    since_ms, before_ms = time_window_ms(sent.changes_since, sent.changes_before, shown_to_ms=1000)
    flaw = _flaw_as_pattern(sent.name or "")
    conditions = {
        "site": sent.availability_zone or None,
        "name__contains" if flaw else "name__matches": sent.name or None,
        "addresses__any_matches": sent.ip or None,
        "status__in": _statuses(request, version),
        "flavor__id": reference(sent.flavor) if sent.flavor else None,
        "image_id": reference(sent.image) if sent.image else None,
        "host": host,
        "user_id": sent.user_id,
        "reservation_id": sent.reservation_id,
        "key_name": sent.key_name,
        "locked": None if sent.locked is UNSET else flag(sent.locked, "locked"),
        "tags__has_all": _tags(request, "tags"),
        "tags__has_any": _tags(request, "tags-any"),
        "tags__lacks_any": _tags(request, "not-tags"),
        "tags__lacks_all": _tags(request, "not-tags-any"),
        "updated_at__gte": since_ms,
        "updated_at__lte": before_ms,
    }
    conditions = {name: value for name, value in conditions.items() if value not in (None, ())}
    # As in Nova, a project that is named without `all_tenants` is ignored.
    if switch(sent.all_tenants, "all_tenants"):
        if not is_admin:
            raise Forbidden("Only an admin may list every project's servers (all_tenants).")
        conditions["project_id"] = sent.tenant_id or sent.project_id or None
    return _Asked(
        conditions,
        order,
        # As in Nova, which ignores a tenant's `deleted`. The stock client always sends it.
        (since_ms, before_ms) != (None, None) and not (is_admin and sent.deleted is not None),
        switch(sent.complete, "complete"),
        switch(sent.freshness, "freshness"),
        switch(sent.explain, "explain"),
        # A host is its own only node.
        min(sent.limit, MAX_PAGE_ROWS) if host == (sent.node or host) else 0,
        sent.marker,
        flaw,
        sent.uuid or None,
        "limit" in request.args,
    )


_parse_usual = lru_cache(MAX_UNDERSTOOD)(_parse)


def _flaw_as_pattern(name: str) -> str | None:
    """Clients send a server's name unescaped, so one like "*.example.com" is sought as text."""
    try:
        Pattern(name, "name")
    except Invalid as error:
        if len(name) > MAX_PATTERN_CHARS:
            raise
        return error.message
    return None


def _order(request: Request) -> list[str]:
    """As in Nova, a key without a direction of its own takes the first."""
    keys = values_of(request, "sort_key") or ["created_at"]
    ways = values_of(request, "sort_dir") or ["desc"]
    if not _SORT_KEYS.keys() >= set(keys):
        raise Invalid(f"Servers sort by any of {', '.join(_SORT_KEYS)}.")
    if len(ways) > len(keys) or not {"asc", "desc"}.issuperset(ways):
        raise Invalid("A sort_dir is asc or desc, and there is at most one for each sort_key.")
    ways += ways[:1] * (len(keys) - len(ways))
    return ["-" * (way == "desc") + _SORT_KEYS[key] for key, way in zip(keys, ways, strict=True)]


def _statuses(request: Request, version: int) -> tuple[str, ...]:
    statuses = tuple(status.upper() for status in values_of(request, "status") if status)
    if "UNKNOWN" in statuses or "DELETED" in statuses:
        raise Invalid(
            "Filters see the last known status of servers that exist, "
            "so UNKNOWN and DELETED cannot be asked for."
        )
    if version >= 38 and not _STATUSES.issuperset(statuses):
        raise Invalid(f"A status is one of {', '.join(sorted(_STATUSES))}.")
    return statuses


def _tags(request: Request, name: str) -> tuple[str, ...]:
    return tuple(tag for value in values_of(request, name) for tag in value.split(",") if tag)
