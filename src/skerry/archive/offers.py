"""How an archive comes back to a group that has no leader.

No node can call a holder. So one that its group does not serve keeps a long poll open at any node,
which passes the operator's reads on to it. The node stores nothing, and needs no replica.
"""

import asyncio
from typing import Annotated

from msgspec import Meta, Struct

from skerry.archive.files import ArchiveFiles, Extent
from skerry.archive.pieces import Label
from skerry.net.rpc import Allow, Method, Rpc, operators
from skerry.net.topology import Identity
from skerry.runtime.errors import SkerryError, Unavailable

HOLD_S, CALL_TIMEOUT_S, RETRY_S = 5.0, 5.0, 1.0
READ_BYTES = 256 << 10
MAX_FILES = 4096


class Offer(Struct, frozen=True):
    # Its holder's word, until the archive has been opened. Not whole if it has none.
    label: Label
    extents: Annotated[list[Extent], Meta(max_length=MAX_FILES)]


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


class Offers:
    """A node's end."""

    def __init__(self, rpc: Rpc, is_holder: Allow) -> None:
        self._rpc = rpc
        self._polls: dict[str, tuple[Offer, asyncio.Future[_Ask]]] = {}
        self._reads: dict[tuple[str, int], asyncio.Future[bytes]] = {}
        rpc.serve(_POLL, self._poll, is_holder)
        rpc.serve(OFFERS, self._offers, operators)
        rpc.serve(READ, self._read, operators)
        rpc.on_disconnect(self._forget)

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


async def offer(rpc: Rpc, group: str, files: ArchiveFiles) -> None:
    """A holder's end, until it is cancelled.

    One that has not read its disk says nothing, as it may have an archive.
    """
    timeout_s = HOLD_S + CALL_TIMEOUT_S
    while True:
        try:
            ask = await rpc.call_group(group, _POLL, _Poll(_offer_of(files)), timeout_s)
            while ask:
                data = await files.read(ask.read.name, ask.read.offset, READ_BYTES)
                poll = _Poll(_offer_of(files), ask.ticket, data)
                ask = await rpc.call(ask.node, _POLL, poll, timeout_s)
        except (SkerryError, OSError):
            await asyncio.sleep(RETRY_S)


def _offer_of(files: ArchiveFiles) -> Offer:
    if not files.is_read:
        raise Unavailable("The archive could not be read.")
    return Offer(files.whole, files.extents)
