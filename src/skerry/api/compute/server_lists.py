"""GET /servers and /servers/detail: Nova's filters, sorting and paging as a mapper query."""

from typing import Any, NamedTuple, get_args

from msgspec import UNSET, UnsetType, field

from skerry.api.compute import server_rows
from skerry.api.compute.calls import Call, ComputeRoutes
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
from skerry.api.compute.server_view import age_headers
from skerry.api.messages import Response, json_response
from skerry.api.network.selection import next_link, values_of
from skerry.api.routing import Access
from skerry.listing.query import Showing
from skerry.mapper.selection import MAX_PAGE_ROWS
from skerry.models.servers import Server, Status
from skerry.runtime.errors import Forbidden, Invalid

MAX_UNDERSTOOD = 128
# Too short to hold a marker, which is seldom sent twice.
MAX_UNDERSTOOD_CHARS = 40

_SORT_KEYS = {
    "created_at": "created_at",
    "updated_at": "updated_at",
    "display_name": "name",
    "uuid": "id",
    "availability_zone": "site",
    "host": "host",
    "node": "host",
    "vm_state": "status",
}
# Nova's other statuses are valid filters too, although no server here is ever in them.
_STATUSES = {
    *get_args(Status),
    *("MIGRATING", "PASSWORD", "RESCUE", "SHELVED", "SHELVED_OFFLOADED", "SOFT_DELETED"),
}


class _Asked(NamedTuple):
    conditions: dict[str, Any]
    order: list[str]
    with_deleted: bool
    complete: bool
    wants_ages: bool
    wants_plan: bool
    limit: int
    marker: str | None


_understood: dict[tuple[str, int], _Asked] = {}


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
    request, (asked, project_id) = call.request, _understand(call)
    style = server_rows.style_name(is_detailed, call.version, request.caller.is_admin)
    showing = Showing(style, asked.wants_ages, server_rows.STYLES)
    servers = call.services.listing.fleet(request.caller, asked.complete, showing).query(Server)
    servers = servers.where(project_id=project_id, **asked.conditions).order_by(*asked.order)
    servers = servers.with_deleted() if asked.with_deleted else servers
    if asked.wants_plan:
        return json_response({"plan": servers.explain()})
    page = await servers.page(asked.limit, asked.marker)
    members: dict[str, object] = {}
    if page.cursor:
        members["servers_links"] = next_link(request, page.cursor)
    if asked.wants_ages:
        members["freshness"] = page.freshness
    rows = server_rows.rows_of(page, style, asked.wants_ages)
    body = server_rows.body_of(rows, members, request.base_url)
    return Response(200, body, age_headers(page.freshness))


def _understand(call: Call) -> tuple[_Asked, str | None]:
    """What is asked, and of which project. Most tenants send the same few query strings."""
    request, caller = call.request, call.request.caller
    if known := _understood.get((request.query, call.version)):
        return known, caller.project_id
    sent = query(request, _Filters)
    project_id, named = _project(call, sent), sent.project_id or sent.tenant_id
    asked = _ask(call, sent, 0 if named and named != project_id else min(sent.limit, MAX_PAGE_ROWS))
    # Anybody may ask what a plain tenant may, and gets the same for its own project.
    if not (caller.is_admin or named) and len(request.query) <= MAX_UNDERSTOOD_CHARS:
        if len(_understood) >= MAX_UNDERSTOOD:
            _understood.clear()
        _understood[request.query, call.version] = asked
    return asked, project_id


def _ask(call: Call, sent: _Filters, limit: int) -> _Asked:
    call.check_fields(
        sent, tags=26, tags_any=26, not_tags=26, not_tags_any=26, changes_before=66, locked=73
    )
    if switch(sent.deleted, "deleted"):
        raise Invalid("Deleted servers are listed only by changes-since or changes-before.")
    host, order, is_admin = sent.host or sent.node, _order(call), call.request.caller.is_admin
    if (host or "host" in order or "-host" in order) and not is_admin:
        raise Forbidden("Only an admin may filter or sort servers by host.")
    since_ms, before_ms = time_window_ms(sent.changes_since, sent.changes_before, shown_to_ms=1000)
    conditions = {
        "site": sent.availability_zone or None,
        "name__matches": sent.name or None,
        "address__matches": sent.ip or None,
        "status__in": _statuses(call) if sent.status else None,
        "flavor__id": reference(sent.flavor) if sent.flavor else None,
        "image_id": reference(sent.image) if sent.image else None,
        "host": host,
        "user_id": sent.user_id,
        "reservation_id": sent.reservation_id,
        "key_name": sent.key_name,
        "locked": None if sent.locked is UNSET else flag(sent.locked, "locked"),
        "tags__has_all": _tags(call, "tags") if sent.tags else None,
        "tags__has_any": _tags(call, "tags-any") if sent.tags_any else None,
        "tags__lacks_any": _tags(call, "not-tags") if sent.not_tags else None,
        "tags__lacks_all": _tags(call, "not-tags-any") if sent.not_tags_any else None,
        "updated_at__gte": since_ms,
        "updated_at__lte": before_ms,
    }
    return _Asked(
        {name: value for name, value in conditions.items() if value is not None},
        order,
        # As in Nova, which ignores a tenant's `deleted`. The stock client always sends it.
        (since_ms, before_ms) != (None, None) and not (is_admin and sent.deleted is not None),
        switch(sent.complete, "complete"),
        switch(sent.freshness, "freshness"),
        switch(sent.explain, "explain"),
        limit,
        sent.marker,
    )


def _project(call: Call, sent: _Filters) -> str | None:
    """As in Nova, only `all_tenants` widens a listing; another project's name alone finds none."""
    caller = call.request.caller
    if not switch(sent.all_tenants, "all_tenants"):
        return caller.project_id
    caller.require("admin")
    return sent.project_id or sent.tenant_id or None


def _order(call: Call) -> list[str]:
    """As in Nova, a key without a direction of its own takes the first."""
    keys = values_of(call.request, "sort_key") or ["created_at"]
    ways = values_of(call.request, "sort_dir") or ["desc"]
    if not _SORT_KEYS.keys() >= set(keys):
        raise Invalid(f"Servers sort by any of {', '.join(_SORT_KEYS)}.")
    if len(ways) > len(keys) or not {"asc", "desc"}.issuperset(ways):
        raise Invalid("A sort_dir is asc or desc, and there is at most one for each sort_key.")
    ways += ways[:1] * (len(keys) - len(ways))
    return ["-" * (way == "desc") + _SORT_KEYS[key] for key, way in zip(keys, ways, strict=True)]


def _statuses(call: Call) -> tuple[str, ...]:
    statuses = tuple(status.upper() for status in values_of(call.request, "status"))
    if "UNKNOWN" in statuses or "DELETED" in statuses:
        raise Invalid(
            "Filters see the last known status of servers that exist, "
            "so UNKNOWN and DELETED cannot be asked for."
        )
    if call.version >= 38 and not _STATUSES.issuperset(statuses):
        raise Invalid(f"A status is one of {', '.join(sorted(_STATUSES))}.")
    return statuses


def _tags(call: Call, name: str) -> tuple[str, ...]:
    return tuple(tag for value in values_of(call.request, name) for tag in value.split(","))
