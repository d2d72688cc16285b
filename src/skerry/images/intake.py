"""A node's side of an upload: it checks, stores and seals the file that an image is waiting for."""

import hashlib
from dataclasses import dataclass, field
from functools import partial

from skerry.directory import image_rules
from skerry.directory.copy import Copy
from skerry.directory.placement import home_of
from skerry.images import formats
from skerry.images.protocol import PROGRESS, SEAL, WRITE, Piece, within
from skerry.images.shelf import BLOCK_BYTES, Shelf
from skerry.mapper import Homes, replace
from skerry.models.directory import Image
from skerry.models.images import ImageFile, image_id_of, stem_of
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Unavailable

# An upload that sends no piece for so long is over.
SILENCE_S = 120.0
REPLACED = "The image was deleted, or another upload took this one's place. Nothing was stored."


@dataclass
class _Draft:
    image: Image
    head: bytes
    # What its project's quota had left when it began.
    allowance: float
    heard_at: float
    # The bytes that have come, and those of them that are synced.
    taken: int = 0
    size: int = 0
    sha256: "hashlib._Hash" = field(default_factory=hashlib.sha256)


class Intake:
    def __init__(self, homes: Homes, copy: Copy, shelf: Shelf) -> None:
        self._homes, self._copy, self._shelf = homes, copy, shelf
        self._now = homes.runtime.clock.monotonic
        self._drafts: dict[str, _Draft] = {}
        homes.rpc.serve(WRITE, self._write, within(homes.site))
        homes.rpc.serve(SEAL, self._seal, within(homes.site))
        homes.rpc.serve(PROGRESS, self._progress, homes.rpc.own_group)

    async def _write(self, _: Identity, piece: Piece) -> None:
        name, data = piece.name, piece.data
        if piece.first == 0 and name not in self._shelf.files:
            await self._begin(name, data[: formats.HEAD_BYTES])
        draft = self._draft(name, piece.first * BLOCK_BYTES)
        draft.taken, draft.heard_at = draft.taken + len(data), self._now()
        try:
            owner = draft.image.owner
            arriving = (each.taken for each in self._live().values() if each.image.owner == owner)
            if sum(arriving) > draft.allowance:
                raise image_rules.over_quota(self._homes.local, owner)
            summing = self._homes.runtime.offload(draft.sha256.update, data)
            await self._shelf.write(name, piece.first, data)
            await summing
        except BaseException:
            self._drafts.pop(name, None)
            raise
        finally:
            if piece.first == 0 or not self._awaiting(name):
                self._shelf.on_change()
        draft.size = draft.taken
        self._homes.runtime.counts["image_bytes_received"] += len(data)

    async def _begin(self, name: str, head: bytes) -> None:
        homes = self._homes
        if not self._awaiting(name):
            await homes.sync()
        if not self._awaiting(name):
            await self._copy.catch_up(home_of(homes.topology, image_id_of(name)))
        if (image := self._awaiting(name)) is None:
            raise self._refusal(name)
        formats.check_head(head, image.disk_format or "")
        # A host that restarts begins its snapshot again.
        self._drafts = {n: each for n, each in self._live().items() if stem_of(n) != stem_of(name)}
        allowance = image_rules.free_bytes(homes.local, image.owner)
        self._drafts[name] = _Draft(image, head, allowance, self._now())

    async def _seal(self, _: Identity, file: ImageFile) -> ImageFile:
        if sealed := self._shelf.files.get(file.name):
            return sealed
        draft = self._draft(file.name, file.size)
        try:
            if draft.sha256.hexdigest() != file.sha256:
                raise Unavailable("It received other bytes than were sent.")
            size = formats.virtual_size(draft.head, draft.image.disk_format or "", file.size)
            if draft.image.disk_format == "qcow2":
                read = partial(self._shelf.read_bytes, file)
                await formats.check_qcow2_end(draft.head, file.size, read)
            await self._shelf.seal(file := replace(file, virtual_size=size))
        finally:
            self._drafts.pop(file.name, None)
            self._shelf.on_change()
        return file

    async def _progress(self, _: Identity, stem: str) -> tuple[bool, list[ImageFile]]:
        self._shelf.require_open()
        sealed = filter(None, self._shelf.files.values())
        is_arriving = any(stem_of(name) == stem for name in self._live())
        return is_arriving, [file for file in sealed if stem_of(file.name) == stem]

    def _draft(self, name: str, size: int) -> _Draft:
        """One that has exactly that many bytes, all synced."""
        if not self._awaiting(name):
            raise self._refusal(name)
        draft = self._live().get(name)
        if draft is None or not draft.taken == draft.size == size:
            raise Unavailable("It has missed a part of the upload.")
        return draft

    def _live(self) -> dict[str, _Draft]:
        since = self._now() - SILENCE_S
        for name in list(self._drafts):
            if self._drafts[name].heard_at < since or not self._awaiting(name):
                del self._drafts[name]
        return self._drafts

    def _refusal(self, name: str) -> Conflict:
        """It tells a host whether an earlier sending of this snapshot has made the image active."""
        image = self._homes.local.get(Image, image_id_of(name))
        if image and image.file and stem_of(image.file.name) == stem_of(name):
            return Conflict("The image has this upload's data already.", is_stored=True)
        return Conflict(REPLACED)

    def _awaiting(self, name: str) -> Image | None:
        image = self._homes.local.get(Image, image_id_of(name))
        is_here = image and image.upload and image.upload.site == self._homes.site
        return image if image and is_here and image.upload_stem == stem_of(name) else None
