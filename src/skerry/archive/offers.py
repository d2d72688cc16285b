"""How an archive comes back to a group that has lost its state.

No node can call a holder. So one that its group does not serve keeps a long poll open at any node,
which passes reads on to it, from the leader or the operator. That node needs no replica.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Annotated

from msgspec import Meta, Struct

from skerry.archive.files import ArchiveFiles, Extent
from skerry.archive.pieces import EMPTY, Label
from skerry.net.rpc import Allow, Method, Rpc, operators
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError, Unavailable

HOLD_S, CALL_TIMEOUT_S, ASK_TIMEOUT_S, RETRY_S = 5.0, 5.0, 1.0, 1.0
READ_BYTES = 256 << 10
MAX_FILES = 4096


class Offer(Struct, frozen=True):
    # Its holder's word, until the archive has been opened. Not whole if it has none.
    label: Label
    extents: Annotated[list[Extent], Meta(max_length=MAX_FILES)]
    # The identity of the directory that it is in, and the hosts that share that.
    directory: str = ""
    hosts: tuple[str, ...] = ()


class Read(Struct, frozen=True):
    holder: str
    name: str
    offset: int


class _Ask(Struct, frozen=True):
    node: str
    ticket: int
    read: Read


class _Poll(Struct, frozen=True):
    offer: Offer
    # The answer to the last poll's reply.
    ticket: int = 0
    data: Annotated[bytes, Meta(max_length=READ_BYTES)] = b""


_POLL = Method[_Poll, _Ask | None]("archive.offer", _Poll, _Ask | None)
# By the name of each holder that is polling that node.
OFFERS = Method[None, dict[str, Offer]]("archive.offers", None, dict[str, Offer])
READ = Method[Read, bytes]("archive.read", Read, bytes)

# By each holder's name: the node that it polls, and its offer.
Heard = dict[str, tuple[str, Offer]]


class Offers:
    """A node's end."""

    def __init__(self, rpc: Rpc, is_holder: Allow) -> None:
        self._rpc = rpc
        self._polls: dict[str, tuple[Offer, asyncio.Future[_Ask]]] = {}
        self._reads: dict[tuple[str, int], asyncio.Future[bytes]] = {}
        rpc.serve(_POLL, self._poll, is_holder)
        rpc.serve(OFFERS, self._offers, self._may_read)
        rpc.serve(READ, self._read, self._may_read)
        rpc.on_disconnect(self._forget)

    def _may_read(self, peer: Identity) -> bool:
        return operators(peer) or self._rpc.own_group(peer)

    def _forget(self, holder: str) -> None:
        self._polls.pop(holder, None)

    async def _poll(self, holder: Identity, poll: _Poll) -> _Ask | None:
        if read := self._reads.pop((holder.name, poll.ticket), None):
            read.set_result(poll.data)
        self._polls[holder.name] = held = poll.offer, asyncio.get_running_loop().create_future()
        try:
            await asyncio.wait([held[1]], timeout=HOLD_S)
        finally:
            if self._polls.get(holder.name) is held:
                del self._polls[holder.name]
        return held[1].result() if held[1].done() else None

    async def _offers(self, _: Identity, __: None) -> dict[str, Offer]:
        return {name: offer for name, (offer, _) in self._polls.items()}

    async def _read(self, _: Identity, read: Read) -> bytes:
        if held := self._polls.pop(read.holder, None):
            ticket = 1 + self._rpc.runtime.random.getrandbits(62)
            self._reads[read.holder, ticket] = answer = asyncio.Future[bytes]()
            held[1].set_result(_Ask(self._rpc.name, ticket, read))
            try:
                await asyncio.wait([answer], timeout=CALL_TIMEOUT_S)
            finally:
                self._reads.pop((read.holder, ticket), None)
            if answer.done():
                return answer.result()
        raise Unavailable(f"{read.holder[:100]} does not answer.")


async def hear(rpc: Rpc, nodes: Iterable[str]) -> Heard:
    async def at(node: str) -> Heard:
        with suppress(SkerryError):
            offers = await rpc.call(node, OFFERS, None, ASK_TIMEOUT_S)
            return {holder: (node, offer) for holder, offer in offers.items()}
        return {}

    return {k: v for heard in await asyncio.gather(*map(at, nodes)) for k, v in heard.items()}


async def download(
    rpc: Rpc, node: str, holder: str, offer: Offer, files: dict[str, bytearray]
) -> None:
    """Into `files`, so that another try goes on from there."""
    for name, size in offer.extents:
        file, data = files.setdefault(name, bytearray()), b"?"
        while len(file) < size and data:
            file += (
                data := await rpc.call(
                    node, READ, Read(holder, name, len(file)), 2 * CALL_TIMEOUT_S
                )
            )


async def offer(
    rpc: Rpc, files: ArchiveFiles | None, directory: Callable[[], str], hosts: tuple[str, ...]
) -> None:
    """A holder's end, until it is cancelled."""

    def present() -> Offer:
        if files is None:
            return Offer(EMPTY, [], directory(), hosts)
        if not files.is_read:
            raise Unavailable("It may have an archive, so it says nothing.")
        return Offer(files.whole, files.extents, directory(), hosts)

    timeout_s = HOLD_S + CALL_TIMEOUT_S
    while True:
        try:
            ask = await rpc.call_group(rpc.site, _POLL, _Poll(present()), timeout_s)
            while ask and files:
                data = await files.read(ask.read.name, ask.read.offset, READ_BYTES)
                ask = await rpc.call(ask.node, _POLL, _Poll(present(), ask.ticket, data), timeout_s)
        except (SkerryError, OSError):
            await asyncio.sleep(RETRY_S)
