"""What the hosts of a site fetch from each other, over mutual TLS: images, and moving disks.

Any of them may read a cached image. A guest's disks go only to the host that the site names as
its move's target, and only while the guest is stopped for that move. The sender changes nothing,
so either end may die at any moment.
"""

import asyncio
import logging
from collections.abc import AsyncGenerator, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from functools import partial
from pathlib import Path
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from skerry.agent.driver import GuestFailure
from skerry.agent.libvirt.downloads import (
    CHUNK_BYTES,
    FAILURES,
    SILENCE_S,
    Chunk,
    checksum,
    download,
)
from skerry.agent.libvirt.files import BASE, GuestFiles
from skerry.agent.libvirt.images import ImageCache, NoRoom
from skerry.compute.agents.protocol import BLUEPRINT, Blueprint, ImageSource, Neighbour
from skerry.compute.agents.sessions import is_agent_of, speaks_for
from skerry.models.directory import Sha256
from skerry.models.hosts import Guest
from skerry.models.operations import RESIZE
from skerry.net import direct
from skerry.net.addresses import facing
from skerry.net.direct import Line
from skerry.net.rpc import Method, Rpc
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Identity
from skerry.runtime.errors import Conflict, Forbidden, NotFound

Key = tuple[str, str]

# A move fails, and its guest starts again where it was, if its disk makes no headway for so long.
GIVE_UP_AFTER_S = 60.0
RETRY_S = 1.0
HOLD_S = 2.0
SITE_TIMEOUT_S = 3.0

log = logging.getLogger(__name__)


class Manifest(Struct, frozen=True):
    """The checksums of a guest's files."""

    image: Sha256
    disk: Sha256
    config_drive: Sha256
    ephemeral: Sha256 | None = None


class Piece(Struct, frozen=True):
    sha256: Sha256
    offset: Annotated[int, Meta(ge=0)]
    # The host and the server whose file it is; None for a cached image.
    guest: Key | None = None


# None while the checksums are still being worked out.
OFFER = Method[Key, Manifest | None]("neighbour.offer", Key, Manifest | None)
# The piece, and the size of the whole file.
READ = Method[Piece, tuple[bytes, int]]("neighbour.read", Piece, tuple[bytes, int])


class _Offer(NamedTuple):
    taker: str
    guest: Guest
    # Its result is the cause if a file cannot be read.
    manifest: asyncio.Task[Manifest | str]


class Neighbours:
    def __init__(
        self,
        rpc: Rpc,
        cache: ImageCache,
        guest: Callable[[str, str], Guest | None],
        files: Callable[[Key], GuestFiles],
    ) -> None:
        self._rpc, self._runtime, self._cache = rpc, rpc.runtime, cache
        self._guest, self._files = guest, files
        self._offers: dict[Key, _Offer] = {}
        self._leaving: set[Key] = set()
        cache.from_neighbour = lambda holder, sha256: partial(self._read_from, holder, sha256, None)
        rpc.serve(OFFER, self._offer, is_agent_of(rpc.site))
        rpc.serve(READ, self._read, is_agent_of(rpc.site))

    async def listen(self, host: str | None, port: int) -> str:
        """Returns the address. The default host is the one from which it reaches its site."""
        rpc = self._rpc
        assert isinstance(rpc.network, TlsNetwork)
        if host is None:
            nodes = [member.lan for member in rpc.topology.group(rpc.site).members]
            host = await self._runtime.offload(facing, nodes)
        host = f"[{host}]" if ":" in host else host
        await rpc.listen(f"{host}:{port}")
        return f"{host}:{rpc.network.ports[-1]}"

    # Taking a guest.

    async def fetch_guest(self, key: Key, incoming: GuestFiles, held: AsyncExitStack) -> Path:
        """Copy its disks, and return the image that they lie on, which `held` then keeps."""
        clock, copied = self._runtime.clock, -1
        deadline = clock.monotonic() + GIVE_UP_AFTER_S
        while True:
            try:
                image = await self._copy(key, incoming)
                return await held.enter_async_context(self._cache.holding(image))
            except Conflict as refusal:
                raise GuestFailure(
                    f"Cannot copy the disk: {refusal}", is_guests_fault=True
                ) from None
            except (*FAILURES, GuestFailure) as error:
                size = sum(path.stat().st_size for path in incoming.directory.iterdir())
                if size > copied:
                    copied, deadline = size, clock.monotonic() + GIVE_UP_AFTER_S
                # These come from this host's own disk, or from a wrong checksum.
                if isinstance(error, OSError | NoRoom | ValueError) or clock.monotonic() > deadline:
                    is_senders = not isinstance(error, OSError)
                    raise GuestFailure(f"Cannot copy the disk: {error}", is_senders) from None
                log.info("cannot copy the disk of %s yet: %s", key[1], error)
            await asyncio.sleep(RETRY_S)

    async def _copy(self, key: Key, incoming: GuestFiles) -> ImageSource:
        """The site is asked each time, since a sender that restarts may have another port."""
        sender = (await self.blueprint(key)).comes_from
        if sender is None:
            raise Conflict("Its host cannot send it.")
        there, manifest = (sender.host, key[1]), None
        async with line_to(self._rpc, sender) as line:
            while manifest is None:
                manifest = await line.call(OFFER, there, SILENCE_S)
        for path, sha256 in (
            (incoming.config_drive, manifest.config_drive),
            (incoming.disk, manifest.disk),
            (incoming.ephemeral, manifest.ephemeral),
        ):
            if sha256 is not None:
                await download(path, sha256, partial(self._read_from, sender, sha256, there))
        return ImageSource("", manifest.image, "", (sender,))

    async def _read_from(
        self, holder: Neighbour, sha256: str, guest: Key | None, offset: int
    ) -> AsyncGenerator[Chunk, None]:
        async with line_to(self._rpc, holder) as line:
            while True:
                data, size = await line.call(READ, Piece(sha256, offset, guest), SILENCE_S)
                if not data:
                    return
                yield Chunk(offset, data, size)
                offset += len(data)

    async def blueprint(self, key: Key) -> Blueprint:
        return await self._rpc.call_group(self._rpc.site, BLUEPRINT, (*key, False), SITE_TIMEOUT_S)

    # Giving.

    def note_leaving(self, key: Key) -> None:
        """Its image can then be read, even if the cache has dropped it."""
        self._leaving = {each for each in (*self._leaving, key) if self._guest(*each)}

    async def _offer(self, peer: Identity, key: Key) -> Manifest | None:
        self._offers = {k: o for k, o in self._offers.items() if o.guest == self._guest(*k)}
        plan = await self.blueprint(key) if self._guest(*key) else None
        target, left_with = (plan.goes_to, plan.left_with) if plan else (None, 0)
        if target is not None and not speaks_for(peer, frozenset([target])):
            raise Forbidden(f"That guest is not moving to {peer.name}.")
        guest = self._guest(*key)
        is_leaving = guest and guest.operation is RESIZE and guest.power == "stopped"
        if target is None or guest is None or not is_leaving or guest.generation < left_with:
            raise Conflict(f"{key[0]} has no such guest that has stopped for a move.")
        self.note_leaving(key)
        offer = self._offers.get(key)
        if offer is None or (offer.taker, offer.guest) != (peer.name, guest):
            summing = self._runtime.spawn(self._sum_up(self._files(key)), "checksum a disk")
            offer = self._offers[key] = _Offer(peer.name, guest, summing)
        await asyncio.wait([offer.manifest], timeout=HOLD_S)
        manifest = offer.manifest.result() if offer.manifest.done() else None
        if isinstance(manifest, str):
            raise Conflict(f"{key[0]} cannot read the disk: {manifest}")
        return manifest

    async def _sum_up(self, files: GuestFiles) -> Manifest | str:
        try:
            image = await self._runtime.offload(files.image_sha256)
            more = [files.ephemeral] if files.ephemeral.exists() else []
            paths = files.disk, files.config_drive, *more
            return Manifest(image, *[await checksum(path) for path in paths])
        except (OSError, GuestFailure) as error:
            return str(error)

    async def _read(self, peer: Identity, piece: Piece) -> tuple[bytes, int]:
        path = self._cache.path_of(piece.sha256)
        if piece.guest is not None:
            path = self._offered(peer, piece.guest, piece.sha256)
        elif not path.exists():  # A moving guest has its own link to its image.
            links = (self._files(key).directory / (BASE + piece.sha256) for key in self._leaving)
            path = next(filter(Path.exists, links), path)
        try:
            return await self._runtime.offload(_read_piece, path, piece.offset)
        except (OSError, OverflowError, ValueError) as error:
            raise NotFound(f"{self._rpc.name} cannot read it: {error}") from None

    def _offered(self, peer: Identity, key: Key, sha256: str) -> Path:
        offer, files = self._offers.get(key), self._files(key)
        stands = offer and (offer.taker, offer.guest) == (peer.name, self._guest(*key))
        sums = offer.manifest.result() if offer and stands and offer.manifest.done() else None
        if isinstance(sums, Manifest):
            disks = {sums.disk: files.disk, sums.ephemeral: files.ephemeral}
            return disks.get(sha256, files.config_drive)
        raise Forbidden(f"{self._rpc.name} has not offered that disk to {peer.name}.")


def line_to(rpc: Rpc, other: Neighbour) -> AbstractAsyncContextManager[Line]:
    def is_expected(peer: Identity) -> bool:
        return is_agent_of(rpc.site)(peer) and speaks_for(peer, frozenset([other.host]))

    return direct.line_to(rpc, other.address, is_expected)


def _read_piece(path: Path, offset: int) -> tuple[bytes, int]:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES), path.stat().st_size
