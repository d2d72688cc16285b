"""/volumes and their metadata."""

import ast
import asyncio
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec import UNSET, UnsetType, field

from skerry.api import odd_labels
from skerry.api.compute.ages import aged_response
from skerry.api.compute.fields import (
    Count,
    Fields,
    Flag,
    Metadata,
    Numeral,
    Text,
    convert,
    flag,
    item_in,
    metadata_in,
    number,
    query,
    show_exact_time,
    switch,
    unsupported,
)
from skerry.api.messages import Request, Response, json_response
from skerry.api.network import sites as pages
from skerry.api.network.canvass import Canvass
from skerry.api.network.selection import Row, next_link
from skerry.api.services import Services
from skerry.api.volume import sites
from skerry.compute.attachments.volumes import orders
from skerry.compute.attachments.volumes.orders import Edit, Scan
from skerry.compute.site.admin_calls import known_site
from skerry.mapper import replace
from skerry.models.labels import require_removable
from skerry.models.volumes import TYPES, Volume
from skerry.runtime.errors import Invalid, NotFound

ROOT = "/volume/v3"
_TYPE_OF = {copies: name for name, copies in TYPES.items()}
# Clients send these fields empty when they do not want what each asks for.
_LACKED = {
    "snapshot_id": "snapshots of volumes",
    "backup_id": "backups of volumes",
    "multiattach": "multi-attach",
    "source_volid": "cloning a volume",
    "source_replica": "cloning a volume",
    "consistencygroup_id": "groups of volumes",
    "group_id": "groups of volumes",
}
_IGNORED = ("user_id", "project_id", "status", "attach_status")
_LACKED_ACTIONS = {
    "revert": "snapshots of volumes",
    "os-volume_upload_image": "making an image of a volume",
    "os-retype": "changing a volume's type",
}


class _New(Fields):
    size: Numeral
    name: Text | None = None
    description: Text | None = None
    display_name: Text | None = None
    display_description: Text | None = None
    metadata: Metadata | None = None
    availability_zone: Text | None = None
    volume_type: Text | None = None
    image: Text | None = field(default=None, name="imageRef")


class _Create(Fields):
    volume: dict[str, Any]
    hints: dict[str, Any] | None = field(default=None, name="OS-SCH-HNT:scheduler_hints")


class _Changes(Fields):
    name: Text | UnsetType | None = UNSET
    description: Text | UnsetType | None = UNSET
    metadata: Metadata | UnsetType = UNSET


class _Update(Fields):
    volume: _Changes


class _Extend(Fields):
    new_size: Numeral


class _Bootable(Fields):
    bootable: Flag


class _Search(Fields):
    name: Text | None = None
    status: Text | None = None
    size: Count | None = None
    bootable: Text | None = None
    availability_zone: Text | None = None
    metadata: str = "{}"
    all_tenants: Text | None = None
    project_id: Text | None = None
    # `pages` reads these.
    limit: Text = ""
    marker: Text = ""
    sort_key: Text = ""
    sort_dir: Text = ""


async def create(services: Services, request: Request) -> Response:
    body, caller, homes = request.json(_Create), request.caller, services.homes
    if body.hints:
        raise unsupported("scheduler hints for volumes")
    for name, feature in _LACKED.items():
        if body.volume.pop(name, None):
            raise unsupported(feature)
    sent = convert({k: v for k, v in body.volume.items() if k not in _IGNORED}, _New, "volume")
    require_removable(sent.metadata or {})
    sites.require_upgraded(services)
    new = sites.described(number(sent.size, "size", 1), sent.volume_type, sent.image)
    await sites.check_image(services, request, new)
    new = replace(new, name=sent.display_name or sent.name, metadata=sent.metadata or {})
    new = replace(new, description=sent.display_description or sent.description)
    if (zone := sent.availability_zone) and homes.topology.find(zone) is None:
        await services.tokens.copy.catch_up_everywhere()  # It may have joined a moment ago.
    site = known_site(homes, zone) if zone else homes.site
    attempt = partial(homes.write, site, orders.MAKE, orders.Make(caller.token, new, bool(zone)))
    volume = await services.networks.when_ready(caller, site, attempt)
    request.made = (volume.id,)
    await pages.learn_of_ports(services, caller.project_id)
    return json_response({"volume": _plain_row(request, volume)}, 202)


async def show(services: Services, request: Request) -> Response:
    volume = await sites.show(services, request, request.params["id"])
    return json_response({"volume": _row(request, volume)})


async def update(services: Services, request: Request) -> Response:
    sent = request.json(_Update).volume
    require_removable(sent.metadata or {})
    volume = await _change(
        services, request, Edit(sent.name, sent.description, UNSET, sent.metadata)
    )
    return json_response({"volume": _plain_row(request, volume)})


async def delete(services: Services, request: Request) -> Response:
    await _change(services, request, orders.Delete())
    return Response(202)


async def act(services: Services, request: Request) -> Response:
    match list(request.json(dict[str, Any]).items()):
        case [("os-extend", sent)]:
            size_gb = number(convert(sent, _Extend, "action").new_size, "new_size", 1)
            sites.require_size(size_gb)
            await _change(services, request, orders.Extend(size_gb))
            return Response(202)
        case [("os-set_bootable", sent)]:
            is_bootable = flag(convert(sent, _Bootable, "action").bootable, "bootable")
            await _change(services, request, Edit(is_bootable=is_bootable))
            return Response(200)
        case [("os-force_delete", _)]:
            return await delete(services, request)
        case [(name, _)]:
            raise unsupported(_LACKED_ACTIONS.get(name, f"the action {name[:60]!r} on a volume"))
    raise Invalid("The body must name one action.")


async def all_metadata(services: Services, request: Request) -> Response:
    if request.method in ("GET", "HEAD"):
        volume = await sites.show(services, request, request.params["id"])
    else:
        require_removable(sent := metadata_in(request))
        edit = Edit(metadata=sent) if request.method == "PUT" else Edit(merge_metadata=sent)
        volume = await _change(services, request, edit)
    return json_response({"metadata": volume.metadata})


async def metadata_item(services: Services, request: Request) -> Response:
    key = request.params["key"]
    if request.method == "DELETE":
        if odd_labels.may_be_mistaken(request):
            volume = await sites.show(services, request, request.params["id"])
            odd_labels.require_unmistakable(request, key, volume.metadata)
        await _change(services, request, Edit(remove_metadata=key))
        return Response(200)
    if request.method == "PUT":
        require_removable(sent := item_in(request))
        volume = await _change(services, request, Edit(merge_metadata=sent))
    elif key not in (volume := await sites.show(services, request, request.params["id"])).metadata:
        raise NotFound("The volume has no such metadata item.")
    return json_response({"meta": {key: volume.metadata[key]}})


async def list_all(is_detailed: bool, services: Services, request: Request) -> Response:
    """It asks the sites themselves, as a client that finds no volume of a name makes another."""
    _spell_order_as_neutron(request)
    sent, caller = query(request, _Search), request.caller
    is_all = caller.is_admin and switch(sent.all_tenants, "all_tenants")
    bootable = None if sent.bootable is None else flag(sent.bootable, "bootable")
    fields = {
        "name": sent.name,
        "status": sent.status,
        "size_gb": sent.size,
        "is_bootable": bootable,
    }
    fields["site"] = sent.availability_zone
    scan = Scan(
        caller.token,
        sent.project_id if is_all else caller.project_id,
        {name: value for name, value in fields.items() if value is not None},
        _metadata_filter(sent.metadata),
        is_descending=pages.is_descending(request),
    )
    canvass = sites.canvass_for(services, request)
    if zone := sent.availability_zone:
        asked = [site.name for site in services.homes.topology.served_sites() if site.name == zone]
    else:
        if sent.name is not None and scan.project_id:
            await canvass.require_region(scan.project_id)
        asked = await canvass.sites_of(scan.project_id)
    rows, marker = await pages.page_of(
        request, partial(_read, services, request, canvass, asked, scan)
    )
    if sent.limit == str(len(rows)) and rows:
        marker = rows[-1]["id"]  # As in Cinder, a full page has a link even at the end.
    if not is_detailed:
        rows = [{name: row[name] for name in ("id", "name", "links")} for row in rows]
    body = {"volumes": rows} | ({"volumes_links": next_link(request, marker)} if marker else {})
    return aged_response(services, request, body, canvass.freshness)


async def _read(
    services: Services,
    request: Request,
    canvass: Canvass,
    asked: list[str],
    scan: Scan,
    marker: str | None,
    limit: int,
) -> pages.Run:
    async def follow(volume_id: str) -> None:
        """It is on its way, or its new site may have answered before it came."""
        with suppress(NotFound):
            if scan.finds(volume := await sites.show(services, request, volume_id)):
                found[volume.id] = volume

    answers = await canvass.ask(asked, orders.SCAN, replace(scan, after=marker, limit=limit + 1))
    every = [each for volumes, _ in answers for each in volumes]
    found = {each.id: each for each in every if not each.goes_to}
    await asyncio.gather(*map(follow, sorted({each.id for each in every} - found.keys())))
    runs = [pages.Run([], reached) for _, reached in answers]
    rows = pages.Run([_row(request, volume) for volume in found.values()])
    return pages.merged([rows, *runs], scan.is_descending, limit)


def _spell_order_as_neutron(request: Request) -> None:
    pairs, args = request.query_pairs, request.args
    order = args.get("sort") or f"{args.get('sort_key', 'id')}:{args.get('sort_dir', '')}"
    pairs[:] = [pair for pair in pairs if not pair[0].startswith("sort")]
    for key, _, way in (each.strip().partition(":") for each in order.split(",")):
        pairs += [("sort_key", key), ("sort_dir", way or "desc")]


def _metadata_filter(text: str) -> dict[str, str]:
    """Clients write it as Python would."""
    try:
        return convert(ast.literal_eval(text[:4096]), Metadata, "metadata")
    except (ValueError, SyntaxError, TypeError, MemoryError, RecursionError):
        raise Invalid("The filter metadata looks like {'key': 'value'}.") from None


async def _change(services: Services, request: Request, action: orders.Action) -> Volume:
    return await sites.change(services, request, request.params["id"], action)


def _row(request: Request, volume: Volume) -> Row:
    row = _plain_row(request, volume) | {"os-vol-tenant-attr:tenant_id": volume.project_id}
    if volume.image_id:
        row["volume_image_metadata"] = {"image_id": volume.image_id}
    if request.caller.is_admin:
        hosts = ",".join(volume.current)
        row["os-vol-host-attr:host"] = f"{volume.site}@skerry#{hosts}" if hosts else None
    return row


def _plain_row(request: Request, volume: Volume) -> Row:
    """As the reply to a change has it."""
    attachment = {
        **dict.fromkeys(("id", "attachment_id", "volume_id"), volume.id),
        "server_id": volume.server_id,
        "host_name": None,
        "device": f"/dev/{volume.device}",
        "attached_at": show_exact_time(volume.attached_at),
    }
    return {
        "id": volume.id,
        "name": volume.name,
        "description": volume.description,
        "status": volume.status,
        "size": volume.size_gb,
        "availability_zone": volume.site,
        "volume_type": _TYPE_OF[volume.copies],
        "bootable": str(volume.is_bootable).lower(),
        "metadata": volume.metadata,
        "attachments": [attachment] if volume.server_id and volume.task != "attaching" else [],
        "created_at": show_exact_time(volume.created_at),
        "updated_at": show_exact_time(volume.updated_at),
        "user_id": volume.user_id,
        "links": [{"rel": "self", "href": f"{request.base_url}{ROOT}/volumes/{volume.id}"}],
        **dict.fromkeys(("encrypted", "multiattach"), False),
        **dict.fromkeys(
            ("snapshot_id", "source_volid", "consistencygroup_id", "replication_status")
        ),
    }
