"""Nova's os-migrations."""

import uuid
from typing import Any, Literal

from msgspec import UNSET, UnsetType, field

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Text, query, show_exact_time, time_window_ms
from skerry.api.compute.paging import Paged, page_of
from skerry.api.compute.silent_sites import note_silent_sites
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.servers.migrations import TYPES, Migration


class _Filters(Paged):
    instance_uuid: Text | None = None
    host: Text | None = None
    source_compute: Text | None = None
    status: Text | None = None
    migration_type: Literal["evacuation", "live-migration", "migration", "resize"] | None = None
    # These change nothing.
    hidden: Text | None = None
    partial: Text | None = None
    changes_since: Text | UnsetType = field(default=UNSET, name="changes-since")
    changes_before: Text | UnsetType = field(default=UNSET, name="changes-before")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/os-migrations", list_migrations, Access.ADMIN, takes=None)


async def list_migrations(call: Call) -> Response:
    request, wanted = call.request, query(call.request, _Filters)
    call.check_fields(wanted, changes_since=59, changes_before=66)
    since_ms, before_ms = time_window_ms(wanted.changes_since, wanted.changes_before)
    found, silent = list[Migration](), list[str]()
    if (server_id := wanted.instance_uuid) is None:
        found, silent = await call.services.compute.hosts.migrations(request.caller)
    else:
        found = await call.services.compute.hosts.migrations_of(request.caller, server_id)
    note_silent_sites(request, silent, silent)

    def is_wanted(each: Migration) -> bool:
        at_ms, ends = each.action.started_at, each.action.ends or (None, None)
        return (
            (since_ms or 0) <= at_ms <= (at_ms if before_ms is None else before_ms)
            and wanted.host in (None, *ends)
            and wanted.source_compute in (None, ends[0])
            and wanted.status in (None, each.status)
            and wanted.migration_type in (None, TYPES[each.action.action])
        )

    rows = sorted(filter(is_wanted, found), key=lambda m: (-m.action.started_at, m.server_id))
    page, links = page_of(request, wanted, rows, lambda m: str(_id_of(m)), "migrations_links")
    return json_response({"migrations": [_render(call, each) for each in page]} | links)


def _id_of(migration: Migration) -> uuid.UUID:
    action = migration.action
    return uuid.uuid5(uuid.UUID(migration.server_id), f"{action.request_id} {action.started_at}")


def _render(call: Call, migration: Migration) -> dict[str, Any]:
    action, own_id = migration.action, _id_of(migration)
    (source, target), at = action.ends or (None, None), show_exact_time(action.started_at)
    row = {"id": own_id.int >> 97, "instance_uuid": migration.server_id, "status": migration.status}
    row |= {"source_compute": source, "source_node": source, "created_at": at, "updated_at": at}
    row |= {"dest_compute": target, "dest_node": target, "dest_host": None}
    row |= {"old_instance_type_id": None, "new_instance_type_id": None}
    row |= {"migration_type": TYPES[action.action]} if call.version >= 23 else {}
    return row | ({"uuid": str(own_id)} if call.version >= 59 else {})
