"""The agent's end of its guests' serial consoles."""

import asyncio

from skerry.agent.driver import Driver, GuestFailure
from skerry.agent.serial_port import UNREAD, Backlog, SerialPort
from skerry.compute.agents.protocol import SerialAsk
from skerry.compute.serial.end import CALL_TIMEOUT_S, STALL_S, End
from skerry.compute.serial.protocol import ANSWER
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError

# One guest's consoles, of which all but the latest only hold a few KiB that it has yet to read.
MAX_QUEUED = 16


class _GuestTerminal(Backlog):
    stall = f"The guest has not read its console for {STALL_S:g} s."

    def __init__(self, port: SerialPort, formers: "list[_GuestTerminal]") -> None:
        super().__init__()
        self._port, self._is_closed, self._is_replaced = port, asyncio.Event(), False
        self._turn: asyncio.Lock = formers[-1]._turn if formers else asyncio.Lock()
        self._formers_are_closed: list[asyncio.Event] = [each._is_closed for each in formers]
        for former in formers:
            former._is_replaced = True

    async def open(self) -> None:
        """In the order of the leader's asks, as a port may belong to whoever opened it last."""
        async with self._turn:
            if self._is_replaced:
                raise GuestFailure("Another client has opened this console.")
            if len(self._formers_are_closed) >= MAX_QUEUED:
                raise GuestFailure(UNREAD)
            await self._port.open(self)

    async def write(self, data: bytes) -> None:
        """After all that was typed at the consoles before it, however long the guest takes."""
        for is_closed in self._formers_are_closed:
            await is_closed.wait()
        await self._port.write(data)

    def close(self) -> None:
        self._port.close()
        self._is_closed.set()


class SerialConsoles:
    def __init__(self, rpc: Rpc, driver: Driver) -> None:
        self._rpc, self._driver = rpc, driver
        self._lines: set[bytes] = set()
        self._queues: dict[tuple[str, str], list[_GuestTerminal]] = {}

    def answer(self, leader: str, ask: SerialAsk) -> None:
        if ask.line not in self._lines:
            self._lines.add(ask.line)
            self._rpc.runtime.spawn(self._serve(leader, ask), "serve a serial console")

    async def _serve(self, leader: str, ask: SerialAsk) -> None:
        key, end = (ask.host, ask.server_id), End(self._rpc, leader, ask.line)
        port = self._driver.serial_port(*key)
        queue = [] if ask.is_trial else self._queues.setdefault(key, [])
        queue.append(terminal := _GuestTerminal(port, queue))
        try:
            await (port.check() if ask.is_trial else terminal.open())
            await self._rpc.call(leader, ANSWER, ask.line, CALL_TIMEOUT_S)
            reason = None if ask.is_trial else await end.carry(terminal, last_words_s=None)
        except (GuestFailure, SkerryError) as failure:
            reason = str(failure)
        finally:
            terminal.close()
            queue.remove(terminal)
            if not (queue or ask.is_trial):
                del self._queues[key]
        if reason:
            await end.hang_up(reason)
        self._lines.remove(ask.line)
