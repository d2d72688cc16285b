"""A server's volumes, as Nova launches with them, shows, attaches and detaches them."""

from collections.abc import Sequence

from msgspec import UNSET, UnsetType, field

from skerry.api.compute.calls import Call, ComputeRoutes
from skerry.api.compute.fields import (
    Fields,
    Flag,
    Key,
    Numeral,
    Text,
    flag,
    given,
    number,
    unsupported,
)
from skerry.api.compute.servers import fetch
from skerry.api.messages import Response, json_response
from skerry.api.network import model
from skerry.api.network.selection import Row
from skerry.api.routing import Access
from skerry.api.volume import sites
from skerry.compute.attachments.volumes.orders import About, Attach, Detach
from skerry.compute.launching.resolving import named_in_request
from skerry.compute.orders import Launched, LaunchOrder
from skerry.mapper import replace
from skerry.models.servers import Server
from skerry.models.volumes import DiskOrder
from skerry.runtime.errors import Invalid, NotFound, Unavailable

_PATH = "/servers/{id}/os-volume_attachments"


class Disk(Fields):
    source_type: Text = ""
    destination_type: Text = ""
    uuid: Text | None = ""
    boot_index: Numeral | None = None
    delete_on_termination: Flag = False
    volume_size: Numeral | None = None
    volume_type: Text | None = None
    tag: Text | None = None
    # As in Nova, the host chooses a volume's name.
    device_name: Text | None = None
    device_type: Text | None = None
    disk_bus: Text | None = None
    guest_format: Text | None = None
    no_device: Flag | None = None

    @property
    def is_volume(self) -> bool:
        return self.destination_type == "volume" or self.source_type in ("volume", "snapshot")

    @property
    def is_root(self) -> bool:
        return str(self.boot_index) == "0"


class _Attachment(Fields):
    volume_id: Key = field(name="volumeId")
    device: Text | None = None
    tag: Text | UnsetType = UNSET
    delete_on_termination: Flag | UnsetType = UNSET


class _Attach(Fields):
    attachment: _Attachment = field(name="volumeAttachment")


def add_routes(routes: ComputeRoutes) -> None:
    routes.add("GET", _PATH, list_all, Access.READER)
    routes.add("GET", _PATH + "/{item}", show, Access.READER)
    routes.add("POST", _PATH, attach, Access.MEMBER)
    routes.add("DELETE", _PATH + "/{item}", detach, Access.MEMBER)


async def list_all(call: Call) -> Response:
    return json_response({"volumeAttachments": list(_rows(call, await fetch(call)).values())})


async def show(call: Call) -> Response:
    if (
        row := _rows(call, await fetch(call)).get(volume_id := call.request.params["item"])
    ) is None:
        raise NotFound(f"The server has no volume with the id {volume_id[:255]}.")
    return json_response({"volumeAttachment": row})


async def attach(call: Call) -> Response:
    services, request = call.services, call.request
    sent, server_id = request.json(_Attach).attachment, request.params["id"]
    call.check_fields(sent, tag=49, delete_on_termination=79)
    sites.require_upgraded(services)
    ends = flag(given(sent.delete_on_termination, False), "delete_on_termination")
    order = Attach(server_id, DiskOrder(ends_with_server=ends, tag=sent.tag or None))
    site, about = (
        await services.compute.site_of(server_id),
        About(request.caller.token, sent.volume_id),
    )
    try:
        _, server = await sites.send(services, request, order, site, about)
    except (NotFound, Invalid) as refusal:
        if not {"lacks_volume", "goes_to"} & refusal.details.keys():
            raise
        await sites.bring(services, request, sent.volume_id, site)
        _, server = await sites.send(services, request, order, site, about)
    assert server is not None
    return json_response({"volumeAttachment": _rows(call, server)[sent.volume_id]})


async def detach(call: Call) -> Response:
    services, request, server_id = call.services, call.request, call.request.params["id"]
    sites.require_upgraded(services)
    about = About(request.caller.token, request.params["item"])
    await sites.send(
        services, request, Detach(server_id), await services.compute.site_of(server_id), about
    )
    return Response(202)


async def with_volumes(
    call: Call, order: LaunchOrder, sent: Sequence[Disk], site: str | None
) -> LaunchOrder | Launched:
    """With no `site`, the order gets that of its existing volumes. A repeat may get its answer."""
    services, request = call.services, call.request
    sites.require_upgraded(services)
    disks = tuple(map(_disk_order, sent))
    ids = [disk.volume_id for disk in disks if disk.volume_id]
    if sum(disk.is_root for disk in disks) > 1:
        raise Invalid("Only one disk can have the boot_index 0. Nothing was done.")
    if len(set(ids)) < len(ids) or (ids and order.max_count > 1):
        raise Invalid("A volume is attached once, as Skerry has no multi-attach. Nothing was done.")
    order = replace(order, disks=disks, disks_of=request.caller.project_id)
    try:
        there = await _gathered(call, order, site)
    except (Invalid, Unavailable):
        # A repeat gets its first answer, though a volume or an image that it names has gone since.
        homes = [await model.home_of_id(services, each) for each in ids if not site]
        tried: list[str | None] = [home.name for home in homes if home]
        for name in tried or [site]:
            if first := await services.compute.first_answer(
                request.caller, replace(order, site=name)
            ):
                return first
        raise
    return order if site else replace(order, site=there)


async def _gathered(call: Call, order: LaunchOrder, site: str | None) -> str | None:
    """The site at which its existing volumes now are. Those with no copies come to `site`."""
    asking, found = (call.services, call.request), []
    for disk in order.disks:
        if disk.new:
            await sites.check_image(*asking, disk.new)
        else:
            found.append(volume := await named_in_request(sites.show(*asking, disk.volume_id)))
            if volume.project_id != order.disks_of:
                raise Invalid(f"Volume {volume.id} belongs to another project. Nothing was done.")
    for volume in sorted(found, key=lambda volume: not volume.current):
        site = site or volume.site
        if volume.site != site or not volume.current:
            await sites.bring(*asking, volume.id, site)
    return site


def _disk_order(disk: Disk) -> DiskOrder:
    if disk.source_type == "snapshot":
        raise unsupported("snapshots of volumes")
    is_plain = disk.device_type in (None, "", "disk") and disk.disk_bus in (None, "", "virtio")
    if not is_plain or disk.guest_format or disk.no_device:
        raise Invalid("A volume is a virtio disk with no format. Nothing was done.")
    if disk.destination_type not in ("", "volume"):
        raise Invalid("A volume's destination_type is volume. Nothing was done.")
    if disk.source_type not in ("volume", "image", "blank") or bool(disk.uuid) == (
        disk.source_type == "blank"
    ):
        raise Invalid("A volume's source is blank, or is a volume or an image with its uuid.")
    if disk.is_root and not disk.uuid:
        raise Invalid("A blank volume cannot boot. Give it no boot_index. Nothing was done.")
    ends = flag(disk.delete_on_termination, "delete_on_termination")
    order = DiskOrder(is_root=disk.is_root, ends_with_server=ends, tag=disk.tag)
    if disk.source_type == "volume":
        return replace(order, volume_id=disk.uuid or "")
    size_gb = number(disk.volume_size or 0, "volume_size", 1)
    try:
        return replace(order, new=sites.described(size_gb, disk.volume_type, disk.uuid))
    except NotFound as lack:
        raise Invalid(lack.message) from None


def _rows(call: Call, server: Server) -> dict[str, Row]:
    rows: dict[str, Row] = {}
    for mount in server.volumes:
        row = rows[mount.volume_id] = dict.fromkeys(("id", "volumeId"), mount.volume_id)
        row |= {"serverId": server.id, "device": f"/dev/{mount.device}"}
        if call.version >= 70:
            row["tag"] = mount.tag
        if call.version >= 79:
            row["delete_on_termination"] = mount.ends_with_server
    return rows
