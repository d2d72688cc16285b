"""What an agent needs of a guest's serial port."""

import asyncio
from typing import Protocol

from skerry.compute.serial.end import Closed

MAX_BACKLOG_BYTES = 256 << 10
GAP = b"\r\n[Skerry dropped some output here, as it came faster than it was read.]\r\n"
NOT_RUNNING = "The guest is not running, so it has no console."
UNREAD = (
    "The guest has yet to read what was typed at an earlier console. Wait for that, or reboot it."
)
STOPPED = "The guest has stopped or left its host."


class Backlog:
    """A guest's output. It drops the oldest, so that a slow reader never holds the guest up."""

    def __init__(self) -> None:
        self._held, self._has_news = bytearray(), asyncio.Event()
        self._has_gap, self._ending = False, ""

    def put(self, data: bytes) -> None:
        self._held += data
        if len(self._held) > MAX_BACKLOG_BYTES:
            del self._held[: -MAX_BACKLOG_BYTES // 2]
            self._has_gap = True
        self._has_news.set()

    def end(self, reason: str) -> None:
        self._ending = reason
        self._has_news.set()

    async def read(self, most: int) -> bytes:
        while not self._held:
            if self._ending:
                raise Closed(self._ending)
            self._has_news.clear()
            await self._has_news.wait()
        if self._has_gap:
            self._held[:0], self._has_gap = GAP, False
        piece = bytes(self._held[:most])
        del self._held[:most]
        return piece


class SerialPort(Protocol):
    async def check(self) -> None:
        """Raise GuestFailure if it could not be opened. It disturbs nobody who has it open."""

    async def open(self, output: Backlog) -> None:
        """Or raise GuestFailure. From now on, all that the guest writes goes to `output` too."""

    async def write(self, data: bytes) -> None:
        """It waits while the guest does not read. A guest that has gone discards the bytes."""

    def close(self) -> None:
        """It may be called at any time, even while it is being opened."""
