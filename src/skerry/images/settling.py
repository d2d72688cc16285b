"""The changes to an image's record that a site makes by itself, with no user's token.

It ends an upload that the record says is at that site, and it replaces a keeper that has retired.
An operator adds keepers before it retires one, and the region ends a retired site's uploads.
"""

import asyncio
from contextlib import suppress
from functools import partial

import msgspec

from skerry.directory import image_rules, log
from skerry.directory.catalog import is_shared
from skerry.directory.home import require_restored
from skerry.directory.placement import home_of
from skerry.images.intake import REPLACED
from skerry.images.protocol import site_nodes
from skerry.mapper import Homes, Procedure, Transaction, replace
from skerry.mapper.large_tables import LocalIndex
from skerry.models.directory import Image
from skerry.models.images import ImageFile, Ticket, stem_of
from skerry.net.rpc import operators
from skerry.net.topology import Topology
from skerry.recovery import tenure
from skerry.runtime.errors import Conflict, PackedError, SkerryError, TooLarge, Unavailable

# One site may be cut or lost, and the image still boots everywhere else.
KEEPING_SITES = 2
SWEEP_EVERY_S = 10.0


class Ending(msgspec.Struct, frozen=True, array_like=True):
    image_id: str
    ticket: Ticket
    # None if the upload has failed.
    file: ImageFile | None
    # As in `Spare.site`.
    spare: str | None
    # A snapshot whose file is refused stays, until its site has recorded why and ends it again.
    keeps_refused: bool = False


# A file that is refused ends its upload too, so that refusal is a result.
_END = Procedure[Ending, PackedError | None]("images.end_upload", Ending, PackedError | None)
_KEEP = Procedure[str, None]("images.choose_keepers", str, None)
_LEAVE = Procedure[str, None]("images.leave_keepers", str, None)
ADD_KEEPERS = Procedure[tuple[str, list[str]], None](
    "images.add_keepers", tuple[str, list[str]], None
)
# A node of 0.8.0 asks this before each upload.
_CAN_END = Procedure[None, None]("images.can_end_uploads", None, None)


async def end_upload(homes: Homes, image: Image, file: ImageFile | None, spare: str | None) -> None:
    assert image.upload is not None
    ending = Ending(image.id, image.upload.ticket, file, spare, keeps_refused=True)
    if refusal := await homes.write(home_of(homes.topology, image.id).name, _END, ending):
        raise refusal.unpack()


def may_keep_alone(topology: Topology, site: str) -> bool:
    return all(other.name == site for other in topology.served_sites())


async def choose_keepers(homes: Homes, image: Image) -> None:
    await homes.write(home_of(homes.topology, image.id).name, _KEEP, image.id)


async def leave_keepers(homes: Homes, image: Image) -> None:
    """For a hub that has seen the file at each of `keepers_for`."""
    await homes.write(home_of(homes.topology, image.id).name, _LEAVE, image.id)


def living_sites(topology: Topology, image: Image) -> list[str]:
    return [name for name in image.sites if not _is_retired(topology, name)]


def _is_retired(topology: Topology, name: str) -> bool:
    return (site := topology.find(name)) is not None and site.retired


def keepers_for(topology: Topology, image: Image) -> tuple[str, ...]:
    """Those that it has and that are not retired, and then the nearest to them.

    A hub comes after all of those, so it is a keeper only in a fleet of one large site.
    """
    living = living_sites(topology, image)
    kept = [name for name in living if not ((site := topology.find(name)) and site.parent)]
    count = max(KEEPING_SITES, len({*kept}.intersection(image.keepers)))
    if living and len(kept) < KEEPING_SITES and topology.find(living[0]):
        others = (site for site in topology.large_sites() if site.name not in kept)
        kept += [site.name for site in topology.nearest(living[0], others)]
    return tuple(dict.fromkeys(kept + living))[:count] or image.keepers


def keepers_for_now(topology: Topology, image: Image) -> tuple[str, ...]:
    """With the hubs that have yet to pass the file on, and may be the only ones that have it."""
    sites = filter(None, map(topology.find, image.keepers))
    hubs = (site.name for site in sites if site.parent and not site.retired)
    return tuple(dict.fromkeys((*keepers_for(topology, image), *hubs)))


def serve_settling(homes: Homes) -> None:
    homes.serve_read(_CAN_END, lambda *_: None, site_nodes)
    homes.serve_write(_END, partial(_end, homes), site_nodes)
    homes.serve_write(_KEEP, partial(_keep, homes), site_nodes)
    homes.serve_write(_LEAVE, partial(_leave, homes), site_nodes)
    homes.serve_write(ADD_KEEPERS, partial(_add_keepers, homes), operators)
    uploads = LocalIndex(homes, Image, lambda image: image.upload.site if image.upload else None)
    homes.while_leading(partial(_end_retired_sites_uploads, homes, uploads))


async def _end_retired_sites_uploads(homes: Homes, uploads: LocalIndex[Image]) -> None:
    """Again and again, as a restore or a move of homes can bring one back."""
    topology = homes.topology
    while True:
        await asyncio.sleep(SWEEP_EVERY_S)
        for site in [group.name for group in topology.groups() if group.retired]:
            with suppress(SkerryError):
                for image in list(await uploads.find(site)):
                    if tenure.holds(homes, homes.local, image.id):
                        with homes.runtime.isolated("end a retired site's upload"):
                            await homes.write_now(partial(_abandon, homes, image.id))


def _abandon(homes: Homes, image_id: str, tx: Transaction) -> None:
    image = own_image(homes, tx, image_id)
    if image and image.upload and _is_retired(homes.topology, image.upload.site):
        ended = replace(image, upload=None, updated_at=tx.now_ms)
        store_image(homes, tx, image.id, None if image.upload.server_id else ended)


def _end(homes: Homes, tx: Transaction, ending: Ending) -> PackedError | None:
    image, file, refusal = own_image(homes, tx, ending.image_id), ending.file, None
    upload = image.upload if image else None
    if not (image and upload and (upload.ticket, upload.site) == (ending.ticket, tx.peer.site)):
        if (
            file
            and image
            and not image.file
            and file.size > image_rules.free_bytes(tx, image.owner)
        ):
            # The site's leader may have been given this refusal first.
            return PackedError.of(image_rules.over_quota(tx, image.owner))
        if file and not (image and image.file == file):
            raise Conflict(REPLACED)
        return None
    ended = replace(image, upload=None, updated_at=tx.now_ms)
    if file and stem_of(file.name) == image.upload_stem:
        spares = [site.name for site in homes.topology.sites() if site.name == ending.spare]
        stored = replace(ended, file=file, awaits_data=False, keepers=(upload.site, *spares))
        try:
            image_rules.check_growth(tx, homes.topology, image, stored)
        except (TooLarge, Conflict) as error:
            refusal = PackedError.of(error)
            if upload.server_id and ending.keeps_refused:
                return refusal
        else:
            if not (spares or (ending.spare == "" and may_keep_alone(homes.topology, upload.site))):
                raise Unavailable("No second site has the data yet.")
            readers = None if is_shared(image) else ()
            keepers = keepers_for_now(homes.topology, stored)
            ended = replace(stored, keepers=keepers, readers=readers)
    store_image(homes, tx, image.id, None if upload.server_id and not ended.file else ended)
    return refusal


def _keep(homes: Homes, tx: Transaction, image_id: str) -> None:
    if (image := own_image(homes, tx, image_id)) is None:
        return
    # A restore can take the record back to keepers that have since handed the file to this site.
    is_orphan = image.file is not None and not living_sites(homes.topology, image)
    held = replace(image, keepers=(tx.peer.site,)) if is_orphan else image
    if (keepers := keepers_for_now(homes.topology, held)) != image.keepers:
        store_image(homes, tx, image.id, replace(image, keepers=keepers))


def _leave(homes: Homes, tx: Transaction, image_id: str) -> None:
    image, site = own_image(homes, tx, image_id), tx.peer.site
    if image and site in image.keepers and site not in keepers_for(homes.topology, image):
        keepers = tuple(name for name in image.keepers if name != site)
        store_image(homes, tx, image.id, replace(image, keepers=keepers))


def _add_keepers(homes: Homes, tx: Transaction, order: tuple[str, list[str]]) -> None:
    image_id, sites = order
    image = own_image(homes, tx, image_id)
    if image and image.file and not {*sites}.issubset(image.keepers):
        keepers = tuple(dict.fromkeys((*image.keepers, *sites)))
        store_image(homes, tx, image.id, replace(image, keepers=keepers))


def own_image(homes: Homes, tx: Transaction, image_id: str) -> Image | None:
    require_restored(tx)
    tenure.require_home(homes, tx, image_id)
    return tx.get(Image, image_id)


def store_image(homes: Homes, tx: Transaction, image_id: str, image: Image | None) -> None:
    log.append(tx, homes.topology.group(homes.group).number, Image, (image_id,), image)
