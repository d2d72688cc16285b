"""GET /servers and /servers/detail: Nova's filters, sorting and paging over the listing index."""

from typing import Literal, get_args

from msgspec import UNSET, UnsetType, field
from msgspec.structs import replace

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
from skerry.api.messages import Response
from skerry.api.network.selection import next_link
from skerry.api.routing import Access
from skerry.listing.query import (
    MAX_PAGE_ROWS,
    Freshness,
    ListQuery,
    Page,
    Rendered,
    Showing,
    SortKey,
)
from skerry.models.servers import Server, Status
from skerry.runtime.errors import Forbidden, Invalid

MAX_UNDERSTOOD = 128
# Too short to hold a marker, which is seldom sent twice.
MAX_UNDERSTOOD_CHARS = 40

_understood: dict[tuple[str, int], tuple[ListQuery, bool]] = {}
_SORT_KEYS: dict[str, SortKey] = {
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
_NOTHING: Page[Server] = Page((), Freshness(), None)


class _Filters(Fields):
    limit: Count = MAX_PAGE_ROWS
    marker: str | None = None
    sort_key: Text = "created_at"
    sort_dir: Literal["asc", "desc"] = "desc"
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
    request = call.request
    wanted, wants_ages = _understand(call)
    style = server_rows.style_name(is_detailed, call.version, request.caller.is_admin)
    page: Page[Server | Rendered] = _NOTHING
    if wanted.limit:
        showing = Showing(style, wants_ages, server_rows.STYLES)
        page = await call.services.listing.page_to_show(request.caller, wanted, showing)
    members: dict[str, object] = {}
    if page.next_marker:
        members["servers_links"] = next_link(request, page.next_marker)
    if wants_ages:
        members["freshness"] = page.freshness
    rows = server_rows.rows_of(page, style, wants_ages)
    body = server_rows.body_of(rows, members, request.base_url)
    return Response(200, body, age_headers(page.freshness))


def _understand(call: Call) -> tuple[ListQuery, bool]:
    """The query, and whether it asks for ages. Most tenants send the same few query strings."""
    request, caller = call.request, call.request.caller
    if known := _understood.get((request.query, call.version)):
        return replace(known[0], project_id=caller.project_id), known[1]
    sent = query(request, _Filters)
    wants_ages = switch(sent.freshness, "freshness")
    wanted = _list_query(call, sent)
    # Anybody may ask what a plain tenant may, and gets the same for its own project.
    is_anybodys = not (caller.is_admin or sent.project_id or sent.tenant_id)
    if is_anybodys and len(request.query) <= MAX_UNDERSTOOD_CHARS:
        if len(_understood) >= MAX_UNDERSTOOD:
            _understood.clear()
        _understood[request.query, call.version] = wanted, wants_ages
    return wanted, wants_ages


def _list_query(call: Call, sent: _Filters) -> ListQuery:
    call.check_fields(
        sent, tags=26, tags_any=26, not_tags=26, not_tags_any=26, changes_before=66, locked=73
    )
    if switch(sent.deleted, "deleted"):
        raise Invalid("Deleted servers are listed only by changes-since or changes-before.")
    host, sort = sent.host or sent.node, _sort_key(call, sent)
    if (host or sort == "host") and not call.request.caller.is_admin:
        raise Forbidden("Only an admin may filter or sort servers by host.")
    since_ms, before_ms = time_window_ms(sent.changes_since, sent.changes_before, shown_to_ms=1000)
    project_id, named = _project(call, sent), sent.project_id or sent.tenant_id
    return ListQuery(
        project_id=project_id,
        site=sent.availability_zone or None,
        name=sent.name or None,
        ip=sent.ip or None,
        statuses=_statuses(call) if sent.status else (),
        flavor_id=reference(sent.flavor) if sent.flavor else None,
        image_id=reference(sent.image) if sent.image else None,
        host=host,
        user_id=sent.user_id,
        reservation_id=sent.reservation_id,
        key_name=sent.key_name,
        locked=None if sent.locked is UNSET else flag(sent.locked, "locked"),
        tags=_tags(call, "tags") if sent.tags else (),
        tags_any=_tags(call, "tags-any") if sent.tags_any else (),
        not_tags=_tags(call, "not-tags") if sent.not_tags else (),
        not_tags_any=_tags(call, "not-tags-any") if sent.not_tags_any else (),
        changes_since_ms=since_ms,
        changes_before_ms=before_ms,
        # As in Nova, which ignores a tenant's `deleted`. The stock client always sends it.
        with_deleted=(since_ms, before_ms) != (None, None)
        and not (call.request.caller.is_admin and sent.deleted is not None),
        sort=sort,
        descending=sent.sort_dir == "desc",
        limit=0 if named and named != project_id else min(sent.limit, MAX_PAGE_ROWS),
        marker=sent.marker,
        complete=switch(sent.complete, "complete"),
    )


def _project(call: Call, sent: _Filters) -> str | None:
    """As in Nova, only `all_tenants` widens a listing; another project's name alone finds none."""
    caller = call.request.caller
    if not switch(sent.all_tenants, "all_tenants"):
        return caller.project_id
    caller.require("admin")
    return sent.project_id or sent.tenant_id or None


def _sort_key(call: Call, sent: _Filters) -> SortKey:
    if sent.sort_key not in _SORT_KEYS or len(_values(call, "sort_key")) > 1:
        raise Invalid(f"Servers sort by one of {', '.join(_SORT_KEYS)}.")
    return _SORT_KEYS[sent.sort_key]


def _statuses(call: Call) -> tuple[str, ...]:
    statuses = tuple(status.upper() for status in _values(call, "status"))
    if "UNKNOWN" in statuses or "DELETED" in statuses:
        raise Invalid(
            "Filters see the last known status of servers that exist, "
            "so UNKNOWN and DELETED cannot be asked for."
        )
    if call.version >= 38 and not _STATUSES.issuperset(statuses):
        raise Invalid(f"A status is one of {', '.join(sorted(_STATUSES))}.")
    return statuses


def _tags(call: Call, name: str) -> tuple[str, ...]:
    return tuple(tag for value in _values(call, name) for tag in value.split(","))


def _values(call: Call, name: str) -> list[str]:
    return [value for key, value in call.request.query_pairs if key == name]
