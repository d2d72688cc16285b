"""Nova's `createImage`: a new image, which the server's host then fills with its root disk."""

from contextlib import suppress

from skerry.api.compute.calls import Call
from skerry.api.compute.fields import Fields, Metadata, Name
from skerry.api.compute.servers import act
from skerry.api.image import document
from skerry.api.image.routes import IMAGES
from skerry.api.messages import Response, json_response
from skerry.compute.orders import Snapshot
from skerry.compute.servers.lifecycle import allowed_step
from skerry.directory import ticks
from skerry.models.directory import Image
from skerry.runtime.errors import Refused, SkerryError, Unavailable


class NewSnapshot(Fields):
    name: Name
    metadata: Metadata = {}  # noqa: RUF012 (msgspec copies it)


async def create(call: Call, sent: NewSnapshot) -> Response:
    services, caller = call.services, call.request.caller
    server = await services.compute.show(caller, call.request.params["id"])
    allowed_step(server, "snapshot")
    if not ticks.has_begun(services.homes.local):
        raise Unavailable(
            "Some nodes are not upgraded yet, and cannot take a snapshot. Nothing was done. "
            "Finish the upgrade, and try again."
        )
    services.image_data.check_room(caller.project_id, 1)
    base = services.homes.local.get(Image, server.image_id)
    origin = {"instance_uuid": server.id, "base_image_ref": server.image_id}
    origin |= {"image_type": "snapshot", "user_id": caller.user_id}
    inherited = base.properties.items() if base else ()
    # The clients' checksums of the base image are under this prefix.
    properties = {k: v for k, v in inherited if not k.startswith("owner_specified.")}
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
    draft = document.with_properties(draft, properties | origin | sent.metadata)
    with services.image_data.asking_for_snapshot(server.id):
        image = await services.directory.images.create(caller, draft)
        try:
            await act(call, Snapshot(image.id))
        except Refused:
            with suppress(SkerryError):  # Its site then deletes it a little later.
                await services.directory.images.delete(caller, image.id)
            raise
    if call.version >= 45:
        return json_response({"image_id": image.id}, 202)
    return Response(202, headers={"Location": f"{call.request.base_url}{IMAGES}/{image.id}"})
