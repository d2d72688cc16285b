"""Nova's read-only view of the image catalog. It ended with 2.35, but older clients use it."""

from collections.abc import Callable
from functools import partial
from typing import Any
from urllib.parse import quote

from msgspec import UNSET, field

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Count, Text, query, show_time, time_window_ms, unsupported
from skerry.api.compute.paging import Paged, rendered_page
from skerry.api.image.listing import Descending
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.models.directory import Image
from skerry.runtime.errors import NotFound

LAST_VERSION = 35
LAST_WITH_METADATA = 38


class _Filters(Paged):
    name: Text | None = None
    status: Text | None = None
    min_ram: Count = field(default=0, name="minRam")
    min_disk: Count = field(default=0, name="minDisk")
    changes_since: Text | None = field(default=None, name="changes-since")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/images", list_brief, Access.READER, until=LAST_VERSION, takes=None)
    routes.add("GET", "/images/detail", list_detail, Access.READER, until=LAST_VERSION, takes=None)
    routes.add("GET", "/images/{image}", show, Access.READER, until=LAST_VERSION)
    metadata = "/images/{image}/metadata"
    routes.add("GET", metadata, list_metadata, Access.READER, until=LAST_WITH_METADATA)
    item = metadata + "/{key}"
    routes.add("GET", item, show_item, Access.READER, until=LAST_WITH_METADATA)
    for method, path in (("POST", metadata), ("PUT", metadata), ("PUT", item), ("DELETE", item)):
        routes.add(method, path, refuse_change, Access.READER, until=LAST_WITH_METADATA)


async def list_brief(call: Call) -> Response:
    return await _list(call, _brief)


async def list_detail(call: Call) -> Response:
    return await _list(call, _detail)


async def show(call: Call) -> Response:
    return json_response({"image": _detail(call, await _fetch(call))})


async def list_metadata(call: Call) -> Response:
    return json_response({"metadata": (await _fetch(call)).properties})


async def show_item(call: Call) -> Response:
    properties, key = (await _fetch(call)).properties, call.request.params["key"]
    if key not in properties:
        raise NotFound(f"The image has no metadata item {key[:255]!r}.")
    return json_response({"meta": {key: properties[key]}})


async def refuse_change(call: Call) -> Response:
    await _fetch(call)
    raise unsupported("changing an image through Nova; use the image API")


async def _fetch(call: Call) -> Image:
    request = call.request
    return await call.services.directory.images.get(request.caller, request.params["image"])


async def _list(call: Call, render: Callable[[Call, Image], dict[str, Any]]) -> Response:
    wanted = query(call.request, _Filters)
    since_ms, _ = time_window_ms(wanted.changes_since, UNSET)

    def is_wanted(image: Image) -> bool:
        return (
            not image.hidden
            and wanted.name in (None, image.name)
            and (wanted.status is None or wanted.status.upper() == _status(image))
            and image.min_ram_mb >= wanted.min_ram
            and image.min_disk_gb >= wanted.min_disk
            and (since_ms is None or image.updated_at >= since_ms)
        )

    marker, wanted.marker = wanted.marker, None
    images = await call.services.directory.images.page(
        call.request.caller,
        is_wanted,
        lambda image: (-image.created_at, Descending(image.id)),
        marker,
        min(wanted.limit, MAX_PAGE_ROWS) + 1,
    )
    return rendered_page(call.request, wanted, images, partial(render, call), "images")


def _status(image: Image) -> str:
    """Nova has no word for a deactivated image."""
    return "ACTIVE" if image.status == "active" else "UNKNOWN"


def _brief(call: Call, image: Image) -> dict[str, Any]:
    link = {"rel": "self", "href": f"{call.root_url}/images/{quote(image.id)}"}
    return {"id": image.id, "name": image.name, "links": [link]}


def _detail(call: Call, image: Image) -> dict[str, Any]:
    return _brief(call, image) | {
        "status": _status(image),
        "progress": 100 if image.status == "active" else 0,
        "minRam": image.min_ram_mb,
        "minDisk": image.min_disk_gb,
        "metadata": image.properties,
        "created": show_time(image.created_at),
        "updated": show_time(image.updated_at),
    }
