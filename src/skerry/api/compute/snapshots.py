"""Nova's `createImage`: a new image, which the server's host then fills with its root disk."""

import asyncio

from skerry.api.compute.calls import Call
from skerry.api.compute.fields import Fields, Metadata, Name
from skerry.api.compute.servers import act
from skerry.api.image import document
from skerry.api.image.routes import IMAGES
from skerry.api.messages import Response, json_response
from skerry.compute.orders import Snapshot
from skerry.compute.servers.actions import IMAGE_PROPERTIES, About
from skerry.compute.servers.image_properties import inherited_from
from skerry.compute.servers.lifecycle import allowed_step
from skerry.directory.catalog import is_image_for
from skerry.models.directory import Image
from skerry.models.labels import require_filterable, require_removable, with_safe_keys
from skerry.runtime.errors import NotFound, OutcomeUnknown, Refused, SkerryError


class NewSnapshot(Fields):
    name: Name
    metadata: Metadata = {}  # noqa: RUF012 (msgspec copies it)


async def create(call: Call, sent: NewSnapshot) -> Response:
    services, caller = call.services, call.request.caller
    server_id = call.request.params["id"]
    require_removable(sent.metadata)
    require_filterable(sent.metadata)
    server, kept = await asyncio.gather(
        services.compute.show(caller, server_id), _kept_by(call, server_id)
    )
    allowed_step(server, "snapshot")
    services.image_data.check_room(caller.project_id, 1)
    base = services.homes.local.get(Image, server.image_id)
    origin = {"instance_uuid": server.id, "base_image_ref": server.image_id}
    origin |= {"image_type": "snapshot", "user_id": caller.user_id}
    may_see = base and (caller.is_admin or is_image_for(caller.project_id, base))
    properties = kept or (inherited_from(base) if base and may_see else {})
    draft = Image(
        id="",
        name=sent.name,
        owner=caller.project_id,
        visibility="private",
        disk_format="qcow2",
        container_format="bare",
        min_disk_gb=server.flavor.disk_gb,
        min_ram_mb=server.image_minimum.ram_mb if server.image_minimum else 0,
        awaits_data=True,
        upload=services.image_data.new_upload(server.site, server.id),
    )
    draft = document.with_properties(draft, with_safe_keys(properties) | origin | sent.metadata)
    with services.image_data.asking_for_snapshot(server.id):
        image = await services.directory.images.create(caller, draft)
        try:
            await act(call, Snapshot(image.id))
        except Refused as refusal:
            try:
                await services.directory.images.delete(caller, image.id)
            except NotFound:
                pass
            except SkerryError:
                raise OutcomeUnknown(
                    f"No snapshot was begun: {refusal} Its image {image.id} stays until the "
                    "server's site deletes it."
                ) from None
            raise
    call.request.made = (image.id,)
    if call.version >= 45:
        return json_response({"image_id": image.id}, 202)
    return Response(202, headers={"Location": f"{call.request.base_url}{IMAGES}/{image.id}"})


async def _kept_by(call: Call, server_id: str) -> dict[str, str] | None:
    homes, about = call.services.homes, About(call.request.caller.token, server_id)
    return await homes.read(await call.services.compute.site_of(server_id), IMAGE_PROPERTIES, about)
