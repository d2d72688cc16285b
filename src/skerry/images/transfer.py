"""How an endpoint or a host's agent sends a file to its site's nodes, and reads one from them."""

import asyncio
import hashlib
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable
from typing import TypeVar

from skerry.directory.nearby import abandon
from skerry.images.protocol import (
    CALL_TIMEOUT_S,
    LEAST_COPIES,
    PIECE_BLOCKS,
    PIECE_BYTES,
    READ,
    SEAL,
    WRITE,
    Piece,
    Range,
)
from skerry.images.shelf import BLOCK_BYTES, blocks_in
from skerry.models.images import ImageFile
from skerry.net.rpc import Method, Rpc
from skerry.runtime import Clock
from skerry.runtime.errors import (
    Conflict,
    Invalid,
    OutcomeUnknown,
    SkerryError,
    TooLarge,
    Unavailable,
)

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# A node that is this far behind enough others is left out. It copies the file afterwards.
STRAGGLE_S = 1.0
READ_S = 1.0
READ_TIMEOUT_S = 30.0


class Pace:
    """How many blocks to ask for: those of about `READ_S`, so that no thin link's queue fills."""

    def __init__(self, clock: Clock) -> None:
        self._now, self.blocks = clock.monotonic, 1

    async def time(self, reading: Awaitable[bytes]) -> bytes:
        began_at, data = self._now(), await reading
        in_time = blocks_in(len(data)) * READ_S / max(self._now() - began_at, 0.001)
        self.blocks = min(2 * self.blocks, PIECE_BLOCKS, int(in_time) + 1)
        return data


async def send(rpc: Rpc, stem: str, parts: AsyncIterable[bytes]) -> ImageFile:
    """Returns once enough nodes have sealed it. They then give it to its image, come what may."""
    name, nodes = f"{stem}.{rpc.runtime.secret_bytes(4).hex()}", rpc.topology.names_in(rpc.site)
    sums, size = (hashlib.sha256(), hashlib.md5(usedforsecurity=False)), 0
    async for data in _in_pieces(parts):
        summing = asyncio.gather(*(rpc.runtime.offload(each.update, data) for each in sums))
        nodes = list(await _at_enough(rpc, nodes, WRITE, Piece(name, size // BLOCK_BYTES, data)))
        await summing
        size += len(data)
    file = ImageFile(name, size, sums[0].hexdigest(), sums[1].hexdigest())
    return next(iter((await _at_enough(rpc, nodes, SEAL, file)).values()))


async def read(
    rpc: Rpc, file: ImageFile, offset: int = 0, token: str = ""
) -> AsyncGenerator[bytes, None]:
    """From that offset to its end. The caller checks the whole against its SHA-256."""
    pace, (first, skipped) = Pace(rpc.runtime.clock), divmod(offset, BLOCK_BYTES)
    while first < blocks_in(file.size):
        wanted = Range(file, first, pace.blocks, token)
        try:
            data = await pace.time(rpc.call_group(rpc.site, READ, wanted, READ_TIMEOUT_S))
        except (OutcomeUnknown, Conflict) as error:
            raise Unavailable(error.message) from None
        yield data[skipped:]
        first, skipped = first + blocks_in(len(data)), 0


async def _in_pieces(parts: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
    held = bytearray()
    async for part in parts:
        held += part
        while len(held) >= PIECE_BYTES:
            yield bytes(memoryview(held)[:PIECE_BYTES])
            del held[:PIECE_BYTES]
    if held:
        yield bytes(held)


async def _at_enough(
    rpc: Rpc, nodes: list[str], method: Method[Request, Reply], request: Request
) -> dict[str, Reply]:
    """The replies of the nodes that did it."""
    replies: dict[str, Reply] = {}
    failures: dict[str, SkerryError] = {}

    async def ask(node: str) -> None:
        try:
            replies[node] = await rpc.call(node, method, request, CALL_TIMEOUT_S)
        except SkerryError as error:
            failures[node] = error

    asked = [asyncio.ensure_future(ask(node)) for node in nodes]
    try:
        while len(replies) < LEAST_COPIES and (running := [a for a in asked if not a.done()]):
            await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait(asked, timeout=STRAGGLE_S)
    finally:
        abandon(asked)
    if len(replies) >= LEAST_COPIES:
        return dict(sorted(replies.items()))
    causes = " ".join(f"{node}: {error}" for node, error in sorted(failures.items()))
    unanswered = sum(isinstance(error, OutcomeUnknown) for error in failures.values())
    # Every node gives these alike, or else the image's region does.
    for error in failures.values():
        if isinstance(error, Invalid | TooLarge | Conflict):
            raise error
    if method.name == SEAL.name and (replies or unanswered):  # The others copy from one seal.
        raise OutcomeUnknown(f"The image may have been stored, and then becomes active. {causes}")
    raise Unavailable(
        f"Fewer than {LEAST_COPIES} nodes of {rpc.site} can keep the image, so nothing was stored. "
        f"Try again, or through another site. {causes}"
    )
