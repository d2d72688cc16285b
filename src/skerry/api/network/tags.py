"""The tags of any resource that has them."""

from typing import Any

from skerry.api import odd_labels
from skerry.api.compute.fields import Fields, convert
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import floating, networks, port_changes, requests, security_groups
from skerry.api.services import Services
from skerry.compute.attachments.ports.orders import FloatingFields, PortFields
from skerry.models.formats import V0_9, fleet_uses
from skerry.models.labels import leads_out, require_removable
from skerry.models.plans import Group, Item, Network, Plan, Router, Subnet, Tags
from skerry.networks import edits
from skerry.runtime.errors import Conflict, Invalid

_ITEMS: dict[str, type[Item]] = {kind.kind(): kind for kind in (Network, Subnet, Router)}
KINDS = (*_ITEMS, Group.kind(), "port", floating.KIND)
MOST_TRIES = 10


class _Body(Fields):
    tags: Tags


async def list_all(kind: str, services: Services, request: Request) -> Response:
    return json_response({"tags": await _read(kind, services, request)})


async def replace_all(kind: str, services: Services, request: Request) -> Response:
    if len(set(tags := request.json(_Body).tags)) < len(tags):
        raise Invalid("A tag is given twice. Nothing was done.")
    await _require_removable(kind, services, request, tags)
    await _write(kind, services, request, tags=tags)
    return json_response({"tags": tags})


async def delete_all(kind: str, services: Services, request: Request) -> Response:
    await _write(kind, services, request, tags=())
    return Response(204)


async def check(kind: str, services: Services, request: Request) -> Response:
    await _read_with(request.params["tag"], kind, services, request)
    return Response(204)


async def add_or_remove(kind: str, services: Services, request: Request) -> Response:
    shape: Any = Tags
    tag, is_added = request.params["tag"], request.method == "PUT"
    if is_added:
        await _require_removable(kind, services, request, convert([tag], shape, "tags"))
    else:
        odd_labels.require_unmistakable(
            request, tag, await _read_with(tag, kind, services, request)
        )
    change = {"added_tag" if is_added else "removed_tag": tag}
    if fleet_uses(services.homes.local, V0_9):
        await _write(kind, services, request, **change)
    else:
        await _swap(kind, services, request, change)
    return Response(201 if is_added else 204)


async def _swap(kind: str, services: Services, request: Request, change: dict[str, Any]) -> None:
    """A home of 0.8.0 takes only all the tags, and refuses if they have changed meanwhile."""
    for tries_left in reversed(range(MOST_TRIES)):
        old = await _read(kind, services, request)
        try:
            new = edits.retagged(old, **change)
            return await _write(kind, services, request, tags=new, old_tags=old)
        except Conflict as conflict:
            if not (tries_left and conflict.details.get("has_other_tags")):
                raise


async def _read_with(tag: str, kind: str, services: Services, request: Request) -> tuple[str, ...]:
    """Only the item's home can say that it lacks the tag."""
    tags = await _read(kind, services, request)
    if tag not in tags and (found := await _in_plan(kind, services, request)):
        await services.networks.latest_plan(request.caller, found[0])
        tags = await _read(kind, services, request)
    if tag not in tags:
        raise edits.lacks_tag(tag)
    return tags


async def _in_plan(
    kind: str, services: Services, request: Request
) -> tuple[str, Plan, Item] | None:
    if kind in _ITEMS:
        networks.require_own(services, request.params["id"])
        return await requests.find_item(services, request, _ITEMS[kind])
    return await security_groups.find(services, request, Group) if kind == Group.kind() else None


async def _read(kind: str, services: Services, request: Request) -> tuple[str, ...]:
    if found := await _in_plan(kind, services, request):
        return found[2].tags
    current = floating.current if kind == floating.KIND else port_changes.current
    return tuple((await current(services, request))["tags"])


async def _require_removable(
    kind: str, services: Services, request: Request, tags: tuple[str, ...]
) -> None:
    if any(map(leads_out, tags)):
        require_removable(tags, await _read(kind, services, request))


async def _write(kind: str, services: Services, request: Request, **fields: Any) -> None:
    if kind in _ITEMS:
        networks.require_own(services, request.params["id"])
        project_id, _, item = await requests.find_item(services, request, _ITEMS[kind])
        await requests.change(services, request, project_id, patch={item.id: fields})
    elif kind == Group.kind():
        await security_groups.patch_group(services, request, fields)
    elif kind == floating.KIND:
        await floating.edit(services, request, FloatingFields(**fields))
    else:
        port = await port_changes.current(services, request)
        await port_changes.edit(services, request, port, PortFields(**fields))
