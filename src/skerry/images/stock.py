"""What an operator asks before it retires a site: which images name it, and who else has them."""

from collections.abc import Callable
from functools import partial

import msgspec

from skerry.directory import log
from skerry.images.protocol import PIECE_BLOCKS, POLL_S, Range
from skerry.images.shelf import Shelf, blocks_in
from skerry.mapper import Homes, Procedure, Reader
from skerry.models.directory import Image
from skerry.models.images import FileName, ImageFile, image_id_of, stem_of
from skerry.net.rpc import Method, operators
from skerry.net.topology import Identity

IMAGES_A_PAGE = 200


class Kept(msgspec.Struct, frozen=True, array_like=True):
    id: str
    owner: str
    file: ImageFile
    keepers: tuple[str, ...]
    staged_at: tuple[str, ...]


class KeptPage(msgspec.Struct, frozen=True, array_like=True):
    images: list[Kept]
    cursor: str | None
    # Its region then lacks some of its own records.
    is_restoring: bool
    # Whether any of the page's images is `saving` at that site.
    has_uploads: bool = False


class Stock(msgspec.Struct, frozen=True, array_like=True):
    whole: set[str]
    room_bytes: float
    # Its whole files of images that are `saving` at its site. No record names them yet.
    unfinished: tuple[ImageFile, ...] = ()
    # For some of the images that its site keeps and it cannot copy, why not.
    stuck: dict[str, str] = {}


# Takes a site and a cursor. Any group answers, from its own copy of the directory.
KEPT_AT = Procedure[tuple[str, str | None], KeptPage](
    "images.kept_at", tuple[str, str | None], KeptPage
)
# Which of those files one node has.
STOCK = Method[list[FileName], Stock]("images.stock", list[FileName], Stock)
# Has a node read a file for a while, from that block. Gives the next, or None if one is bad.
READ_BACK = Method[Range, int | None]("images.read_back", Range, int | None)


def serve_catalog(homes: Homes) -> None:
    homes.serve_read(KEPT_AT, partial(_kept_at, homes.rpc.identity.role == "region"), operators)


def serve_stock(homes: Homes, shelf: Shelf, stuck: Callable[[], dict[str, str]]) -> None:
    def is_unfinished(file: ImageFile) -> bool:
        image = homes.local.get(Image, image_id_of(file.name))
        return image is not None and _upload_at(homes.site, image) == stem_of(file.name)

    async def stock(_: Identity, names: list[str]) -> Stock:
        shelf.require_open()
        others = [file for file in shelf.files.values() if file and is_unfinished(file)]
        unfinished = tuple([file for file in others if await shelf.still_has(file.name)])
        whole = {name for name in names if await shelf.still_has(name)}
        whole |= {file.name for file in unfinished}
        causes = dict(sorted(stuck().items())[:IMAGES_A_PAGE])
        return Stock(whole, shelf.room_bytes(), unfinished, causes)

    async def read_back(_: Identity, wanted: Range) -> int | None:
        now, file, first = homes.runtime.clock.monotonic, wanted.file, wanted.first
        until = now() + POLL_S
        while data := await shelf.read(file, first, PIECE_BLOCKS):
            first += blocks_in(len(data))
            if first >= blocks_in(file.size) or now() >= until:
                return first
        return None

    homes.rpc.serve(STOCK, stock, operators)
    homes.rpc.serve(READ_BACK, read_back, operators)


def _kept_at(is_region: bool, reader: Reader, wanted: tuple[str, str | None]) -> KeptPage:
    site, after = wanted
    rows, cursor = reader.query(Image).page(IMAGES_A_PAGE, after)
    images = [
        Kept(image.id, image.owner, image.file, image.keepers, image.staged_at)
        for image in rows
        if image.file and site in image.sites
    ]
    has_uploads = any(_upload_at(site, image) for image in rows)
    return KeptPage(images, cursor, is_region and log.is_restoring(reader), has_uploads)


def _upload_at(site: str, image: Image) -> str:
    return image.upload_stem if image.upload and image.upload.site == site else ""
