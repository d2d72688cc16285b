"""An agent's end of a socket whose other end its QEMU has."""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from typing import NamedTuple, Self

from skerry.agent.libvirt.live.protocol import PIECE_BYTES


class End(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    @classmethod
    async def of(cls, own: socket.socket, held: AsyncExitStack) -> Self:
        """It reads ahead while a piece is on its way."""
        end = cls(*await asyncio.open_unix_connection(sock=own, limit=PIECE_BYTES // 2))
        held.callback(end.writer.transport.abort)
        return end

    async def read(self) -> bytes:
        """Empty at its end."""
        with suppress(OSError):
            return await self.reader.read(PIECE_BYTES)
        return b""

    async def write(self, data: bytes) -> None:
        """If QEMU has closed its end, it knows why, and says so when it is asked."""
        with suppress(OSError):
            if not self.writer.is_closing():
                self.writer.write(data)
                await self.writer.drain()


async def pair(held: AsyncExitStack) -> tuple[End, socket.socket]:
    """The second is for QEMU, and is to be closed once that has it."""
    own, other = socket.socketpair()
    return await End.of(own, held), held.enter_context(other)


async def until(is_done: Callable[[], Awaitable[bool]], every_s: float) -> None:
    while not await is_done():
        await asyncio.sleep(every_s)
