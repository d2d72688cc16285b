"""The image catalog's routes."""

from collections.abc import Callable
from functools import partial
from typing import Any

from skerry.api import odd_labels
from skerry.api.errors import NO_IMPORT, HttpRefusal
from skerry.api.image import definitions, document, listing
from skerry.api.image.data import MADE_BY_CREATE_IMAGE
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.directory.catalog import Images
from skerry.directory.placement import UUID_ID
from skerry.mapper import Homes, replace
from skerry.models.directory import Image
from skerry.quota.lookout import Lookout
from skerry.quota.warnings import Sign
from skerry.runtime.errors import Forbidden, Invalid, NotFound

IMAGES = "/image/v2/images"
# `create_image` deletes its new image after a refused import, but only if it got as far as asking.
_TRY_TO_IMPORT = {"OpenStack-image-import-methods": "glance-direct,web-download,glance-download"}


class ImageRoutes:
    def __init__(self, homes: Homes, images: Images, lookout: Lookout) -> None:
        self._homes, self._images, self._lookout = homes, images, lookout
        self._long_work = homes.runtime.long_work

    def add_to(self, routes: Routes) -> None:
        one = f"{IMAGES}/{{id}}"
        for method, path, handler, access in (
            ("GET", "/image", _versions, Access.PUBLIC),
            ("GET", "/image/versions", _versions, Access.PUBLIC),
            ("GET", "/image/v2/info/import", _import_methods, Access.READER),
            ("GET", IMAGES, self._list, Access.READER),
            ("POST", IMAGES, self._create, Access.MEMBER),
            ("GET", one, self._show, Access.READER),
            ("PATCH", one, self._patch, Access.MEMBER),
            ("DELETE", one, self._delete, Access.MEMBER),
            ("PUT", f"{one}/tags/{{tag}}", self._add_tag, Access.MEMBER),
            ("DELETE", f"{one}/tags/{{tag}}", self._remove_tag, Access.MEMBER),
            ("POST", f"{one}/actions/deactivate", self._deactivate, Access.MEMBER),
            ("POST", f"{one}/actions/reactivate", self._reactivate, Access.MEMBER),
            ("PUT", f"{one}/stage", _no_import, Access.MEMBER),
            ("POST", f"{one}/import", _no_import, Access.MEMBER),
            ("GET", f"{one}/tasks", self._list_tasks, Access.READER),
            ("GET", f"{one}/members", self._list_members, Access.READER),
            ("POST", f"{one}/members", _no_members, Access.MEMBER),
        ):
            routes.add(method, path, handler, access)
        for noun, item in (("image", document.schema), ("member", _member_schema)):
            for name in (noun, noun + "s"):
                show = partial(_schema, name, item)
                routes.add("GET", f"/image/v2/schemas/{name}", show, Access.READER)
        definitions.add_routes(routes)
        for name in ("namespace", "resource_type"):
            show = partial(_schema, name, partial(dict, name=name, properties={}))
            routes.add("GET", f"/image/v2/schemas/metadefs/{name}", show, Access.READER)

    async def _list(self, request: Request) -> Response:
        query, own = request.query_pairs, list(request.age_args.items())
        body = await listing.page(self._images, self._long_work, request.caller, query, own)
        return json_response(body)

    async def _create(self, request: Request) -> Response:
        members = {"owner": request.caller.project_id} | request.json(dict[str, Any])
        image_id = members.pop("id", "")
        if image_id != "" and not (isinstance(image_id, str) and UUID_ID.fullmatch(image_id)):
            raise Invalid("An image's id must be a UUID in lower case.")
        draft = document.filled(Image(id=image_id, owner=""), members)
        # A public image with no location, or any with no format, is a name for fake hosts to boot.
        awaits_data = bool(draft.disk_format) and not (
            draft.location or draft.visibility == "public"
        )
        draft, headers = replace(draft, awaits_data=awaits_data), {}
        if request.never_rewinds and MADE_BY_CREATE_IMAGE in draft.properties:
            headers = _TRY_TO_IMPORT
        image = await self._images.create(request.caller, draft)
        location = {"Location": f"{request.base_url}{IMAGES}/{image.id}"}
        return json_response(document.view(image), 201, headers | location)

    async def _show(self, request: Request) -> Response:
        self._lookout.warn(request.caller, Sign.IMAGE)
        request.take_only()
        image = await self._images.get(request.caller, request.params["id"])
        return json_response(document.view(image))

    async def _patch(self, request: Request) -> Response:
        operations = document.read_patch(request.json(list[dict[str, Any]]))
        image = await self._update(request, lambda old: document.patched(old, operations))
        return json_response(document.view(image))

    async def _delete(self, request: Request) -> Response:
        await self._images.delete(request.caller, request.params["id"])
        return Response(204)

    async def _add_tag(self, request: Request) -> Response:
        tag = request.params["tag"]
        await self._update(request, lambda old: _with_tags(old, [*old.tags, tag]))
        return Response(204)

    async def _remove_tag(self, request: Request) -> Response:
        def remove(image: Image) -> Image:
            odd_labels.require_unmistakable(request, request.params["tag"], image.tags)
            if request.params["tag"] not in image.tags:
                raise NotFound("The image has no such tag.")
            return _with_tags(image, [tag for tag in image.tags if tag != request.params["tag"]])

        await self._update(request, remove)
        return Response(204)

    async def _deactivate(self, request: Request) -> Response:
        await self._update(request, partial(_with_status, "deactivated"))
        return Response(204)

    async def _reactivate(self, request: Request) -> Response:
        await self._update(request, partial(_with_status, "active"))
        return Response(204)

    async def _list_tasks(self, request: Request) -> Response:
        """Only an import has one."""
        request.take_only()
        await self._images.get(request.caller, request.params["id"])
        return json_response({"tasks": []})

    async def _list_members(self, request: Request) -> Response:
        request.take_only()
        image = await self._images.get(request.caller, request.params["id"])
        if image.visibility != "shared":
            raise Forbidden("Only an image whose visibility is shared has members.")
        return json_response({"members": [], "schema": "/v2/schemas/members"})

    async def _update(self, request: Request, change: Callable[[Image], Image]) -> Image:
        return await self._images.update(request.caller, request.params["id"], change)


def _with_status(status: str, image: Image) -> Image:
    if image.shown_status != image.status:
        raise Forbidden(f"An image that is {image.shown_status} cannot be made {status}.")
    return replace(image, status=status)


def _with_tags(image: Image, tags: list[str]) -> Image:
    return document.patched(image, [document.Operation("replace", "/tags", tags)])


async def _versions(request: Request) -> Response:
    links = [{"rel": "self", "href": f"{request.base_url}/image/v2/"}]
    versions = [{"id": "v2.7", "status": "CURRENT", "links": links}]
    return json_response({"versions": versions}, 200 if "versions" in request.path else 300)


def _member_schema() -> document.Json:
    names = ("member_id", "image_id", "status", "created_at", "updated_at", "schema")
    return {"name": "member", "properties": {name: {"type": "string"} for name in names}}


async def _schema(name: str, item: Callable[[], document.Json], request: Request) -> Response:
    """Of one item, or if the name is its plural, of a list."""
    schema = item()
    if name != schema["name"]:
        links = {link: {"type": "string"} for link in ("first", "next", "schema")}
        schema = {"name": name, "properties": {name: {"type": "array", "items": schema}} | links}
    return json_response(schema)


async def _import_methods(request: Request) -> Response:
    methods = {"description": "Skerry takes only direct uploads.", "type": "array", "value": []}
    return json_response({"import-methods": methods})


async def _no_import(request: Request) -> Response:
    raise HttpRefusal(400, NO_IMPORT)


async def _no_members(request: Request) -> Response:
    raise HttpRefusal(400, "Skerry does not support image members. Ask an admin to publish it.")
