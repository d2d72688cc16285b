"""Nova's view of the image catalog. It ended with 2.35, but older clients use it."""

from collections.abc import Callable
from functools import partial
from typing import Any
from urllib.parse import quote

from msgspec import UNSET, field

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import (
    Count,
    Metadata,
    Text,
    item_in,
    metadata_in,
    query,
    reference,
    show_time,
    time_window_ms,
)
from skerry.api.compute.paging import Paged, rendered_page
from skerry.api.image.document import with_properties
from skerry.api.image.listing import Descending
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.listing.query import MAX_PAGE_ROWS
from skerry.models.directory import Image
from skerry.runtime.errors import NotFound

LAST_VERSION = 35
LAST_WITH_METADATA = 38
_PROGRESS = {"queued": 25, "saving": 50, "active": 100}


class _Filters(Paged):
    name: Text | None = None
    status: Text | None = None
    server: Text | None = None
    type: Text | None = None
    min_ram: Count = field(default=0, name="minRam")
    min_disk: Count = field(default=0, name="minDisk")
    changes_since: Text | None = field(default=None, name="changes-since")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", "/images", list_brief, Access.READER, until=LAST_VERSION, takes=None)
    routes.add("GET", "/images/detail", list_detail, Access.READER, until=LAST_VERSION, takes=None)
    routes.add("GET", "/images/{image}", show, Access.READER, until=LAST_VERSION)
    routes.add("DELETE", "/images/{image}", delete, Access.MEMBER, until=LAST_VERSION)
    metadata = "/images/{image}/metadata"
    routes.add("GET", metadata, list_metadata, Access.READER, until=LAST_WITH_METADATA)
    item = metadata + "/{key}"
    routes.add("GET", item, show_item, Access.READER, until=LAST_WITH_METADATA)
    for method, path, handler in (
        ("POST", metadata, change_metadata),
        ("PUT", metadata, change_metadata),
        ("PUT", item, set_item),
        ("DELETE", item, delete_item),
    ):
        routes.add(method, path, handler, Access.MEMBER, until=LAST_WITH_METADATA)


async def list_brief(call: Call) -> Response:
    return await _list(call, _brief)


async def list_detail(call: Call) -> Response:
    return await _list(call, _detail)


async def show(call: Call) -> Response:
    return json_response({"image": _detail(call, await _fetch(call))})


async def list_metadata(call: Call) -> Response:
    return json_response({"metadata": (await _fetch(call)).properties})


async def show_item(call: Call) -> Response:
    request, key = call.request, call.request.params["key"]
    value = await call.services.directory.images.part(
        request.caller, request.params["image"], lambda image: _having(image.properties, key)[key]
    )
    return json_response({"meta": {key: value}})


async def delete(call: Call) -> Response:
    await call.services.directory.images.delete(call.request.caller, (await _fetch(call)).id)
    return Response(204)


async def change_metadata(call: Call) -> Response:
    """A POST keeps the items that it does not name."""
    items, keeps = metadata_in(call.request), call.request.method == "POST"
    image = await _change(call, lambda old: old | items if keeps else items)
    return json_response({"metadata": image.properties})


async def set_item(call: Call) -> Response:
    item = item_in(call.request)
    await _change(call, lambda old: old | item)
    return json_response({"meta": item})


async def delete_item(call: Call) -> Response:
    key = call.request.params["key"]
    await _change(call, lambda old: {k: v for k, v in _having(old, key).items() if k != key})
    return Response(204)


def _having(properties: Metadata, key: str) -> Metadata:
    if key not in properties:
        raise NotFound(f"The image has no metadata item {key[:255]!r}.")
    return properties


async def _change(call: Call, change: Callable[[Metadata], Metadata]) -> Image:
    return await call.services.directory.images.update(
        call.request.caller,
        (await _fetch(call)).id,
        lambda old: with_properties(old, change(old.properties)),
    )


async def _fetch(call: Call) -> Image:
    request = call.request
    return await call.services.directory.images.get(request.caller, request.params["image"])


async def _list(call: Call, render: Callable[[Call, Image], dict[str, Any]]) -> Response:
    wanted = query(call.request, _Filters)
    since_ms, _ = time_window_ms(wanted.changes_since, UNSET)
    server_id = None if wanted.server is None else reference(wanted.server)

    def is_wanted(image: Image) -> bool:
        return (
            not image.hidden
            and wanted.name in (None, image.name)
            and (wanted.status is None or wanted.status.upper() == _status(image))
            and server_id in (None, image.properties.get("instance_uuid"))
            and wanted.type in (None, image.properties.get("image_type"))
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
    return {"active": "ACTIVE", "deactivated": "UNKNOWN"}.get(image.shown_status, "SAVING")


def _brief(call: Call, image: Image) -> dict[str, Any]:
    link = {"rel": "self", "href": f"{call.root_url}/images/{quote(image.id)}"}
    return {"id": image.id, "name": image.name, "links": [link]}


def _detail(call: Call, image: Image) -> dict[str, Any]:
    return _brief(call, image) | {
        "status": _status(image),
        "progress": _PROGRESS.get(image.shown_status, 0),
        "OS-EXT-IMG-SIZE:size": image.file.size if image.file else 0,
        "minRam": image.min_ram_mb,
        "minDisk": image.min_disk_gb,
        "metadata": image.properties,
        "created": show_time(image.created_at),
        "updated": show_time(image.updated_at),
    }
