"""Either end of a line. It carries bytes between the leader and a websocket, or a guest's port."""

import asyncio
from contextlib import suppress
from typing import Protocol, TypeVar

from skerry.compute.agents.protocol import HOLD_S
from skerry.compute.serial.protocol import HANG_UP, MAX_REASON_LENGTH, PIECE_BYTES, RECEIVE, SEND
from skerry.net.rpc import Method, Rpc
from skerry.runtime.errors import Conflict, OutcomeUnknown, Overloaded, SkerryError, Unavailable

Request = TypeVar("Request")
Reply = TypeVar("Reply")

# The least time between pieces, which bounds what a flood costs the leader and the WAN.
PACE_S = 0.04
STALL_S = 30.0
CALL_TIMEOUT_S, RETRY_FOR_S, RETRY_EVERY_S = 2 * HOLD_S, 4 * HOLD_S, 0.25
LAST_WORDS_S = 1.0


class Closed(Exception):
    """The terminal has gone. The message says why."""


class Terminal(Protocol):
    # Why the line ends if a write takes too long.
    stall: str

    async def read(self, most: int) -> bytes:
        """At least one byte, or Closed once there will be no more. Cancelling it loses nothing."""

    async def write(self, data: bytes) -> None:
        """One that has gone discards the bytes."""


class End:
    def __init__(self, rpc: Rpc, leader: str, line: bytes) -> None:
        self._rpc, self._leader, self._line = rpc, leader, line
        self._now = rpc.runtime.clock.monotonic

    async def carry(self, terminal: Terminal, last_words_s: float | None = LAST_WORDS_S) -> str:
        """Returns why the line ended. The caller then hangs up.

        The terminal has `last_words_s` to take what the leader accepted before the end. With None,
        it gets all of that however long it takes, as its client may have been told of no loss.
        """
        sending = asyncio.create_task(self._send(terminal))
        receiving = asyncio.create_task(self._receive(terminal, last_words_s is None))
        try:
            await asyncio.wait([sending, receiving], return_when=asyncio.FIRST_COMPLETED)
            if not receiving.done() and isinstance(sending.exception(), Conflict):
                await asyncio.wait([receiving], timeout=last_words_s)
            error = (receiving if receiving.done() else sending).exception()
        finally:
            sending.cancel()
            receiving.cancel()
            await asyncio.gather(sending, receiving, return_exceptions=True)
        assert error is not None
        if isinstance(error, Closed | SkerryError):
            return str(error)
        self._rpc.runtime.report_bug(error, "a serial console")
        return "The console failed unexpectedly."

    async def hang_up(self, reason: str) -> None:
        """If this is lost, the leader notices the silence."""
        with suppress(SkerryError):
            told = self._line, reason[:MAX_REASON_LENGTH]
            await self._rpc.call(self._leader, HANG_UP, told, CALL_TIMEOUT_S)

    async def _send(self, terminal: Terminal) -> None:
        first, piece = 0, b""
        while True:
            if not piece:
                with suppress(TimeoutError):
                    async with asyncio.timeout(HOLD_S):
                        piece = await terminal.read(PIECE_BYTES)
            next_at = self._now() + PACE_S
            wanted = await self._call(SEND, (self._line, first, piece))
            first, piece = wanted, piece[wanted - first :]
            await asyncio.sleep(max(next_at - self._now(), 0))

    async def _receive(self, terminal: Terminal, is_patient: bool) -> None:
        first = 0
        while True:
            if piece := await self._call(RECEIVE, (self._line, first)):
                first += len(piece)
                writing = asyncio.create_task(terminal.write(piece))
                try:
                    if not (await asyncio.wait([writing], timeout=STALL_S))[0]:
                        if is_patient:
                            rest = await self._end_and_take_rest(terminal.stall, first)
                            await writing
                            await terminal.write(rest)
                        raise Closed(terminal.stall)
                    writing.result()
                finally:
                    writing.cancel()

    async def _end_and_take_rest(self, reason: str, first: int) -> bytes:
        """The leader will not keep it for long."""
        await self.hang_up(reason)
        with suppress(SkerryError):
            return await self._call(RECEIVE, (self._line, first))
        return b""

    async def _call(self, method: Method[Request, Reply], request: Request) -> Reply:
        give_up_at = self._now() + RETRY_FOR_S
        while self._now() < give_up_at:
            with suppress(OutcomeUnknown, Unavailable, Overloaded):
                return await self._rpc.call(self._leader, method, request, CALL_TIMEOUT_S)
            await asyncio.sleep(RETRY_EVERY_S)
        raise Unavailable("The leader of the server's site cannot be reached. Ask for a new URL.")
