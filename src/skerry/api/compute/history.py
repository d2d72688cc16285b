"""A server's action history."""

import uuid
from typing import Any

from msgspec import UNSET, UnsetType, field
from msgspec.structs import replace

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Text, query, show_exact_time, time_window_ms
from skerry.api.compute.paging import Paged, page_of
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.models.servers import PastAction
from skerry.runtime.errors import NotFound


class _Filters(Paged):
    changes_since: Text | UnsetType = field(default=UNSET, name="changes-since")
    changes_before: Text | UnsetType = field(default=UNSET, name="changes-before")


def add_routes(routes: ComputeRoutes) -> None:
    path = "/servers/{id}/os-instance-actions"
    routes.add("GET", path, list_actions, Access.READER, takes=None)
    routes.add("GET", path + "/{request_id}", show_action, Access.READER)


async def list_actions(call: Call) -> Response:
    filters = query(call.request, _Filters)
    call.check_fields(filters, changes_since=58, changes_before=66)
    since_ms, before_ms = time_window_ms(filters.changes_since, filters.changes_before)
    actions = await _history(call)
    if since_ms is not None:
        actions = [action for action in actions if action.started_at >= since_ms]
    if before_ms is not None:
        actions = [action for action in actions if action.started_at <= before_ms]
    page, links = page_of(call.request, filters, actions, lambda a: a.request_id, "links")
    return json_response({"instanceActions": [_render(call, action) for action in page]} | links)


async def show_action(call: Call) -> Response:
    request_id = call.request.params["request_id"]
    for action in await _history(call):
        if action.request_id == request_id:
            return json_response({"instanceAction": _render(call, action) | {"events": []}})
    raise NotFound(f"The server's history has no request {request_id[:255]}.")


async def _history(call: Call) -> list[PastAction]:
    server_id = call.request.params["id"]
    actions = await call.services.compute.history(call.request.caller, server_id)
    return [each if each.request_id else _with_id(each, server_id) for each in actions]


def _with_id(action: PastAction, server_id: str) -> PastAction:
    """A drain or a timer has no request, but clients fetch an action and page by its id."""
    derived = uuid.uuid5(uuid.UUID(server_id), f"{action.action} {action.started_at}")
    return replace(action, request_id=f"req-{derived}")


def _render(call: Call, action: PastAction) -> dict[str, Any]:
    started = show_exact_time(action.started_at)
    return {
        "action": action.action,
        "instance_uuid": call.request.params["id"],
        "request_id": action.request_id,
        "user_id": action.user_id,
        "project_id": action.project_id,
        "start_time": started,
        "message": action.error,
    } | ({"updated_at": started} if call.version >= 58 else {})
