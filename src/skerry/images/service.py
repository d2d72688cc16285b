"""What an endpoint does with images' data, and the parts that each of a site's nodes runs."""

import asyncio
import hashlib
from collections import Counter
from collections.abc import AsyncGenerator, AsyncIterable, Iterator
from contextlib import contextmanager, suppress

import msgspec

from skerry.directory import Caller, Directory, image_rules
from skerry.directory.copy import Copy
from skerry.directory.editor import Editor
from skerry.directory.placement import home_of
from skerry.identity import Tokens
from skerry.images import formats, transfer
from skerry.images.intake import Intake
from skerry.images.keeper import Keeper
from skerry.images.protocol import IS_WHOLE
from skerry.images.settling import end_upload
from skerry.images.shelf import Shelf
from skerry.images.sources import Sources
from skerry.images.spares import await_spare
from skerry.images.stock import serve_stock
from skerry.mapper import Homes, replace
from skerry.models.directory import Image
from skerry.models.images import MAX_IMAGE_BYTES, MAX_STAGED_SITES, ImageFile, Upload
from skerry.runtime.errors import (
    Conflict,
    Invalid,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    OverQuota,
    Refused,
    SkerryError,
    TooLarge,
    Unavailable,
)

# Uploads and downloads at once in one process. Each holds a few megabytes.
MAX_TRANSFERS, MAX_TRANSFERS_A_PROJECT = 64, 8
LOOK_TIMEOUT_S = 3.0
_NEEDS_ITS_SIZE = (
    "Nothing shows that this is a whole raw file, and not the rest of one that a client sends "
    "again. Nothing was stored. State its size in X-OpenStack-Image-Size, as --size and --file do, "
    "or upload it as qcow2."
)


class Holding(msgspec.Struct, frozen=True):
    """What one site has of an image."""

    site: str
    is_keeper: bool
    is_staged: bool
    # How many of its nodes say that they have the whole file. None if none of them answers.
    copies: int | None


class ImageData:
    def __init__(
        self, homes: Homes, tokens: Tokens, directory: Directory, shelf: Shelf | None
    ) -> None:
        """An API worker has no shelf."""
        self._homes, self._copy, self._images = homes, tokens.copy, directory.images
        self._directory, self._editor = directory, Editor(homes, tokens.copy)
        self._tokens = tokens
        self._transfers, self._servers_asked = Counter[str](), set[str]()
        if shelf is not None:
            Intake(homes, tokens.copy, shelf)
            keeper = Keeper(homes, tokens.copy, shelf, Sources(homes, tokens, shelf))
            serve_stock(homes, shelf, keeper.stuck)

    async def current(self, caller: Caller, image_id: str) -> Image:
        return await current_image(self._homes, self._copy, self._directory, caller, image_id)

    def new_upload(self, site: str, server_id: str = "") -> Upload:
        return Upload(self._homes.runtime.secret_bytes(8).hex(), site, server_id)

    @contextmanager
    def asking_for_snapshot(self, server_id: str) -> Iterator[None]:
        """A rival would have every site copy a record, only to delete it again."""
        if server_id in self._servers_asked:
            raise Conflict(f"Another request is beginning a snapshot of instance {server_id}.")
        self._servers_asked.add(server_id)
        try:
            yield
        finally:
            self._servers_asked.remove(server_id)

    def check_room(self, project_id: str, size: int) -> None:
        """It only spares the client the upload, as the image's region decides at the end."""
        if size > MAX_IMAGE_BYTES:
            raise TooLarge(f"An image may have at most {MAX_IMAGE_BYTES} bytes.")
        if size > image_rules.free_bytes(self._homes.local, project_id):
            raise image_rules.over_quota(self._homes.local, project_id)

    async def upload(
        self,
        caller: Caller,
        image_id: str,
        head: bytes,
        parts: AsyncIterable[bytes],
        least_size: int,
        may_be_a_tail: bool,
    ) -> None:
        """It takes as long as its client does, so it must run outside any request's deadline."""
        homes, upload = self._homes, self.new_upload(self._homes.site)

        def begin(image: Image) -> Image:
            _require_no_data(caller, image)
            self.check_room(image.owner, least_size)
            if image.disk_format in image_rules.DISK_FORMATS:
                formats.check_head(head, image.disk_format)
            # A qcow2 file's header shows where it begins, and its tables where it ends.
            if may_be_a_tail and image.disk_format == "raw":
                raise Invalid(_NEEDS_ITS_SIZE)
            return replace(image, upload=upload)

        with self._transfer(caller):
            image = await self._images.update(caller, image_id, begin)
            try:
                file = await transfer.send(homes.rpc, image.upload_stem, parts)
            except Refused:
                with suppress(SkerryError):
                    await self._end(image, None, None)
                raise
            spare = await await_spare(homes, file)
        try:
            await self._end(image, file, spare.site)
        except (Unavailable, Overloaded) as error:
            raise OutcomeUnknown(
                f"{homes.site} has stored the data, and the image becomes active once a second "
                f"site has a copy and the region knows that. {spare.cause or error}"
            ) from None

    async def upload_nothing(self, caller: Caller, image_id: str, may_be_a_tail: bool) -> None:
        """Without a terminal, `openstack image create` uploads its empty standard input.

        So does its repeat of an upload that had read all of a pipe, which must activate nothing.
        """

        def activate(image: Image) -> Image:
            _require_no_data(caller, image)
            return replace(image, awaits_data=False)

        latest = await self._images.get(caller, image_id)
        if may_be_a_tail:
            if latest.file or latest.upload:
                raise Conflict("The image has its data, or is getting it. Nothing was stored.")
            return
        if latest.awaits_data or latest.file:
            await self._images.update(caller, image_id, activate)

    async def download(self, caller: Caller, file: ImageFile) -> AsyncGenerator[bytes, None]:
        """Its end comes only if the whole is right."""
        total, size = hashlib.sha256(), 0
        with self._transfer(caller):
            async for data in transfer.read(self._homes.rpc, file, token=caller.token):
                await self._homes.runtime.offload(total.update, data)
                size += len(data)
                if size >= file.size and total.hexdigest() != file.sha256:
                    raise Unavailable("A node gave other data than the image's. Try again.")
                await self._tokens.require_not_ended(caller)
                yield data

    async def stage(self, caller: Caller, image_id: str, site: str) -> Image:
        def add(image: Image) -> Image:
            if site not in image.staged_at and len(image.staged_at) >= MAX_STAGED_SITES:
                raise OverQuota(f"An image may be staged at {MAX_STAGED_SITES} sites at most.")
            return replace(image, staged_at=tuple(dict.fromkeys((*image.staged_at, site))))

        topology = self._homes.topology
        await self._copy.learn_of_sites(site)
        if topology.find(site) not in topology.sites():
            raise NotFound(f"There is no site {site[:100]!r}.")
        return await self._images.update(caller, image_id, add)

    async def unstage(self, caller: Caller, image_id: str, site: str) -> None:
        def remove(image: Image) -> Image:
            caller.require("member", image.owner)
            if site not in image.staged_at:
                raise NotFound(f"The image is not staged at {site[:100]!r}.")
            return replace(image, staged_at=tuple(s for s in image.staged_at if s != site))

        await self._images.update(caller, image_id, remove)

    async def holding(self, image: Image, site: str) -> Holding:
        file = image.file
        assert file is not None

        async def ask(node: str) -> bool | None:
            with suppress(SkerryError):
                return await self._homes.rpc.call(node, IS_WHOLE, file.name, LOOK_TIMEOUT_S)
            return None

        answers = await asyncio.gather(*map(ask, self._homes.topology.names_in(site)))
        copies = answers.count(True) if answers.count(None) < len(answers) else None
        return Holding(site, site in image.keepers, site in image.staged_at, copies)

    async def _end(self, image: Image, file: ImageFile | None, spare: str | None) -> None:
        confirm = self._editor.before_change(Image, (image.id,))
        try:
            await end_upload(self._homes, image, file, spare)
        except TooLarge:
            await confirm(lambda _: True)
            raise
        await confirm(lambda found: found is not None and found.file == file)

    @contextmanager
    def _transfer(self, caller: Caller) -> Iterator[None]:
        running, project_id = self._transfers, caller.project_id
        if running[project_id] >= MAX_TRANSFERS_A_PROJECT or running.total() >= MAX_TRANSFERS:
            raise Overloaded("This node is moving too many images. Nothing was done. Try again.")
        running[project_id] += 1
        try:
            yield
        finally:
            running -= Counter([project_id])


async def current_image(
    homes: Homes, copy: Copy, directory: Directory, caller: Caller, image_id: str
) -> Image:
    """Its data may have come a moment ago, through another site."""
    image = await directory.images.get(caller, image_id)
    if image.awaits_data or image.upload:
        await copy.catch_up(home_of(homes.topology, image_id))
        image = await directory.images.get(caller, image_id)
    return image


def _require_no_data(caller: Caller, image: Image) -> None:
    caller.require("member", image.owner)
    if image.file or image.location or (image.upload and image.upload.server_id):
        raise Conflict("The image has its data already, or is a snapshot. Nothing was stored.")
