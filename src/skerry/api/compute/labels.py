"""A server's metadata and tags. Each change is applied inside one transaction at its home."""

from typing import Literal
from urllib.parse import quote

from skerry.api import odd_labels
from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import Fields, Tag, convert, item_in, metadata_in
from skerry.api.compute.servers import act, fetch
from skerry.api.messages import Response, json_response
from skerry.api.routing import Access
from skerry.compute.orders import Edit
from skerry.runtime.errors import Conflict, NotFound


class _AllTags(Fields):
    tags: list[Tag]


def add_routes(routes: ComputeRoutes) -> None:
    metadata, tags = "/servers/{id}/metadata", "/servers/{id}/tags"
    routes.add("GET", metadata, list_metadata, Access.READER)
    routes.add("PUT", metadata, replace_metadata, Access.MEMBER)
    routes.add("POST", metadata, merge_metadata, Access.MEMBER)
    routes.add("GET", metadata + "/{key}", show_item, Access.READER)
    routes.add("PUT", metadata + "/{key}", set_item, Access.MEMBER)
    routes.add("DELETE", metadata + "/{key}", delete_item, Access.MEMBER)
    routes.add("GET", tags, list_tags, Access.READER, since=26)
    routes.add("PUT", tags, replace_tags, Access.MEMBER, since=26)
    routes.add("DELETE", tags, delete_tags, Access.MEMBER, since=26)
    routes.add("GET", tags + "/{tag}", check_tag, Access.READER, since=26)
    routes.add("PUT", tags + "/{tag}", add_tag, Access.MEMBER, since=26)
    routes.add("DELETE", tags + "/{tag}", delete_tag, Access.MEMBER, since=26)


async def list_metadata(call: Call) -> Response:
    return json_response({"metadata": (await fetch(call)).metadata})


async def replace_metadata(call: Call) -> Response:
    server = await act(call, Edit(metadata=metadata_in(call.request)))
    return json_response({"metadata": server.metadata})


async def merge_metadata(call: Call) -> Response:
    server = await act(call, Edit(merge_metadata=metadata_in(call.request)))
    return json_response({"metadata": server.metadata})


async def show_item(call: Call) -> Response:
    metadata, key = (await fetch(call)).metadata, call.request.params["key"]
    if key not in metadata:
        raise NotFound(f"The server has no metadata item {key[:255]!r}.")
    return json_response({"meta": {key: metadata[key]}})


async def set_item(call: Call) -> Response:
    item = item_in(call.request)
    await act(call, Edit(merge_metadata=item))
    return json_response({"meta": item})


async def delete_item(call: Call) -> Response:
    await _require_unmistakable(call, "metadata", call.request.params["key"])
    await act(call, Edit(remove_metadata=call.request.params["key"]))
    return Response(204)


async def list_tags(call: Call) -> Response:
    return json_response({"tags": (await fetch(call)).tags})


async def replace_tags(call: Call) -> Response:
    server = await act(call, Edit(tags=tuple(dict.fromkeys(call.request.json(_AllTags).tags))))
    return json_response({"tags": server.tags})


async def delete_tags(call: Call) -> Response:
    await act(call, Edit(tags=()))
    return Response(204)


async def check_tag(call: Call) -> Response:
    tag = call.request.params["tag"]
    if tag not in (await fetch(call)).tags:
        raise NotFound(f"The server has no tag {tag[:255]!r}.")
    return Response(204)


async def add_tag(call: Call) -> Response:
    (tag,) = convert([call.request.params["tag"]], list[Tag], "tag")
    try:
        server = await act(call, Edit(add_tag=tag))
    except Conflict as conflict:
        if "has_tag" in conflict.details:
            return Response(204)
        raise
    location = f"{call.root_url}/servers/{server.id}/tags/{quote(tag)}"
    return Response(201, headers={"Location": location})


async def delete_tag(call: Call) -> Response:
    await _require_unmistakable(call, "tags", call.request.params["tag"])
    await act(call, Edit(remove_tag=call.request.params["tag"]))
    return Response(204)


async def _require_unmistakable(call: Call, kind: Literal["metadata", "tags"], sent: str) -> None:
    if odd_labels.may_be_mistaken(call.request):
        odd_labels.require_unmistakable(call.request, sent, getattr(await fetch(call), kind))
