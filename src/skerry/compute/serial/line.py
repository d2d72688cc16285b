"""One console as its leader holds it: a small buffer each way, and why it ended."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from skerry.compute.agents.protocol import HOLD_S, SerialAsk
from skerry.compute.serial.protocol import PIECE_BYTES
from skerry.runtime.errors import Conflict, Invalid


@dataclass
class Party:
    name: str
    heard_at: float
    # What it has sent and the other has not confirmed, and the number of the first such byte.
    sent: bytearray = field(default_factory=bytearray)
    first: int = 0


class Line:
    def __init__(self, ask: SerialAsk, project_id: str, client: Party, agent: Party) -> None:
        self.ask, self.project_id, self.client, self.agent = ask, project_id, client, agent
        self.is_answered = False
        self.ending = ""
        self._changed = asyncio.Event()

    def answer(self) -> None:
        self.is_answered = True
        self._wake()

    def end(self, reason: str) -> None:
        self.ending = self.ending or reason
        self._wake()

    async def until(self, is_so: Callable[[], object], timeout_s: float) -> None:
        """It also returns when the line ends, or the time is up."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not (self.ending or is_so()):
                    await self._changed.wait()

    async def send(self, sender: Party, first: int, data: bytes) -> int:
        await self.until(lambda: not data or len(sender.sent) < PIECE_BYTES, HOLD_S)
        if self.ending:
            raise Conflict(self.ending)
        if (repeated := sender.first + len(sender.sent) - first) < 0:
            raise Invalid("Some of the console's bytes were skipped.")
        sender.sent += data[repeated:][: PIECE_BYTES - len(sender.sent)]
        self._wake()
        return sender.first + len(sender.sent)

    async def receive(self, receiver: Party, first: int) -> bytes:
        """What was accepted before the end is still delivered."""
        sender = self.agent if receiver is self.client else self.client
        if not 0 <= first - sender.first <= len(sender.sent):
            raise Invalid("Those bytes of the console are not here.")
        del sender.sent[: first - sender.first]
        sender.first = first
        self._wake()
        await self.until(lambda: sender.sent, HOLD_S)
        if self.ending and not sender.sent:
            raise Conflict(self.ending)
        return bytes(sender.sent)

    def _wake(self) -> None:
        self._changed.set()
        self._changed.clear()
