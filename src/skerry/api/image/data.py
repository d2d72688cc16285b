"""Uploading and downloading an image's data, staging it at sites, and the quota of its bytes."""

import asyncio
import re
from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated

from msgspec import Meta, Struct

from skerry.api.errors import HttpRefusal
from skerry.api.fleet.resources import ROOT
from skerry.api.messages import Request, Response, json_response
from skerry.api.routing import Access, Routes
from skerry.api.services import Services
from skerry.api.streams import Outflow, Unhurried
from skerry.directory import image_rules
from skerry.directory.rules import MAX_IMAGES_PER_PROJECT
from skerry.images.formats import HEAD_BYTES
from skerry.mapper import replace
from skerry.models.directory import Image, Project
from skerry.runtime.errors import Conflict, Forbidden, Invalid, NotFound

BYTES = "application/octet-stream"
# openstacksdk's `create_image` sets this property, and checks its upload's status.
MADE_BY_CREATE_IMAGE = "owner_specified.openstack.object"


class _Limit(Struct, forbid_unknown_fields=True):
    limit_mb: Annotated[int, Meta(ge=-1, lt=2**40)]


class _Quota(Struct, forbid_unknown_fields=True):
    images: _Limit


class DataRoutes:
    def __init__(self, services: Services) -> None:
        self._homes, self._data = services.homes, services.image_data
        self._tokens, self._copy = services.tokens, services.tokens.copy
        self._images, self._accounts = services.directory.images, services.identity.accounts

    def add_to(self, routes: Routes) -> None:
        file, sites = "/image/v2/images/{id}/file", f"{ROOT}/images/{{id}}/sites"
        quota = f"{ROOT}/quotas/{{project_id}}/images"
        for method, path, handler, access in (
            ("GET", file, self._download, Access.READER),
            ("PUT", file, self._upload, Access.MEMBER),
            ("GET", sites, self._list_sites, Access.READER),
            ("GET", sites + "/{site}", self._show_site, Access.READER),
            ("PUT", sites + "/{site}", self._stage, Access.MEMBER),
            ("DELETE", sites + "/{site}", self._unstage, Access.MEMBER),
            ("GET", "/image/v2/info/usage", self._usage, Access.READER),
            ("GET", quota, self._show_quota, Access.READER),
            ("PUT", quota, self._set_quota, Access.ADMIN),
        ):
            routes.add(method, path, handler, access)

    async def _download(self, request: Request) -> Response:
        image = await self._fetch(request)
        if image.location:
            raise Conflict("Skerry has no copy of this image's data, which is at skerry_location.")
        if image.status == "deactivated" and not request.caller.is_admin:
            raise Forbidden("The image is deactivated, so only an admin may download it.")
        if (file := image.file) is None:
            return Response(204)

        pieces = self._data.download(request.caller, file)
        # As in Glance, this is hexadecimal.
        headers = {"Content-MD5": file.md5}
        return Outflow(200, await anext(pieces), headers, BYTES, length=file.size, rest=pieces)

    async def _upload(self, request: Request) -> Response:
        request.take_only()
        image = await self._images.get(request.caller, request.params["id"])
        request.is_status_read = MADE_BY_CREATE_IMAGE in image.properties
        request.caller.require("member", image.owner)
        return Unhurried(204, finish=partial(self._take_data, request, await self._fetch(request)))

    async def _take_data(self, request: Request, image: Image) -> Response:
        caller, head = request.caller, request.body
        inflow, stated = request.inflow, _stated_size(request)
        while inflow and len(head) < HEAD_BYTES and (part := await anext(inflow, b"")):
            head += part

        async def parts() -> AsyncIterator[bytes]:
            """The file is sealed only once this has ended without an error."""
            size = len(head)
            yield head
            while inflow and (part := await anext(inflow, b"")):
                await self._tokens.require_not_ended(caller)
                size += len(part)
                yield part
            await self._tokens.require_not_ended(caller)
            _require_size(stated, size)

        if not head:
            _require_size(stated, 0)
            await self._data.upload_nothing(caller, image.id, request.may_be_a_tail)
        elif request.headers.get("content-type", BYTES).partition(";")[0].lower() != BYTES:
            raise HttpRefusal(415, f"An image's data needs the Content-Type {BYTES}.")
        else:
            least_size = int(request.headers.get("content-length", stated or len(head)))
            _require_size(stated, least_size)
            await self._data.upload(
                caller, image.id, head, parts(), least_size, request.may_be_a_tail
            )
        return Response(204)

    async def _list_sites(self, request: Request) -> Response:
        image = await self._fetch(request)
        holdings = await asyncio.gather(*(self._data.holding(image, site) for site in image.sites))
        return json_response({"sites": holdings})

    async def _show_site(self, request: Request) -> Response:
        site = request.params["site"]

        async def look() -> Image:
            if site not in (image := await self._fetch(request)).sites:
                raise NotFound(f"The image is not kept or staged at {site[:100]!r}.")
            return image

        image = await self._copy.without_false_404(Image, (request.params["id"],), look)
        return json_response({"site": await self._data.holding(image, site)})

    async def _stage(self, request: Request) -> Response:
        await self._data.stage(request.caller, request.params["id"], request.params["site"])
        return Response(202)

    async def _unstage(self, request: Request) -> Response:
        await self._data.unstage(request.caller, request.params["id"], request.params["site"])
        return Response(204)

    async def _usage(self, request: Request) -> Response:
        request.take_only()
        quota = self._quota_of(project_id := request.caller.project_id)
        count = self._copy.local.query(Image).where(owner=project_id).count()
        usage = {
            "image_size_total": {"limit": quota["limit_mb"], "usage": quota["used_mb"]},
            "image_count_total": {"limit": MAX_IMAGES_PER_PROJECT, "usage": count},
        }
        return json_response({"usage": usage})

    async def _show_quota(self, request: Request) -> Response:
        request.take_only()
        request.caller.require("reader", project_id := request.params["project_id"])
        await self._accounts.get(Project, project_id)
        return json_response({"images": self._quota_of(project_id)})

    async def _set_quota(self, request: Request) -> Response:
        project_id, limit_mb = request.params["project_id"], request.json(_Quota).images.limit_mb
        await self._accounts.update(
            request.caller, Project, project_id, lambda old: replace(old, image_limit_mb=limit_mb)
        )
        return json_response({"images": self._quota_of(project_id)})

    def _quota_of(self, project_id: str) -> dict[str, int]:
        local = self._copy.local
        used_mb = -(-image_rules.used_bytes(local, project_id) >> 20)
        return {"limit_mb": image_rules.limit_mb(local, project_id), "used_mb": used_mb}

    async def _fetch(self, request: Request) -> Image:
        request.take_only()
        return await self._data.current(request.caller, request.params["id"])


def _stated_size(request: Request) -> int | None:
    if (text := request.headers.get("x-openstack-image-size")) is None:
        return None
    if not re.fullmatch(r"[0-9]{1,20}", text.strip()):
        raise Invalid("X-OpenStack-Image-Size must be a number of bytes. Nothing was stored.")
    return int(text)


def _require_size(stated: int | None, size: int) -> None:
    """A stock client that repeats an upload by itself sends only what it had not yet read."""
    if stated not in (None, size):
        raise Invalid(
            f"X-OpenStack-Image-Size states {stated} bytes, but the body has {size}. "
            "Nothing was stored. Upload the whole file again."
        )
