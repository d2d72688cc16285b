"""The agent's end of its guests' serial consoles."""

import asyncio

from skerry.agent.driver import Driver, GuestFailure
from skerry.agent.serial_port import Backlog, SerialPort
from skerry.compute.agents.protocol import SerialAsk
from skerry.compute.serial.end import CALL_TIMEOUT_S, STALL_S, End
from skerry.compute.serial.protocol import ANSWER
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError

# A console that is replaced has so long to give its guest what was typed.
HANDOVER_S = 5.0


class _GuestTerminal(Backlog):
    stall = f"The guest has not read its console for {STALL_S:g} s."

    def __init__(self, port: SerialPort, former: "_GuestTerminal | None") -> None:
        super().__init__()
        self._port, self._is_closed, self._is_replaced = port, asyncio.Event(), False
        self._turn: asyncio.Lock = former._turn if former else asyncio.Lock()
        self._former_is_closed: asyncio.Event | None = former._is_closed if former else None
        if former:
            former._is_replaced = True
            asyncio.get_running_loop().call_later(HANDOVER_S, former.close)

    async def open(self) -> None:
        """In the order of the leader's asks, as a port may belong to whoever opened it last."""
        async with self._turn:
            if self._is_replaced:
                raise GuestFailure("Another client has opened this console.")
            await self._port.open(self)

    async def write(self, data: bytes) -> None:
        if self._former_is_closed:
            await self._former_is_closed.wait()
        await self._port.write(data)

    def close(self) -> None:
        self._port.close()
        self._is_closed.set()


class SerialConsoles:
    def __init__(self, rpc: Rpc, driver: Driver) -> None:
        self._rpc, self._driver = rpc, driver
        self._lines: set[bytes] = set()
        self._latest: dict[tuple[str, str], _GuestTerminal] = {}

    def answer(self, leader: str, ask: SerialAsk) -> None:
        if ask.line not in self._lines:
            self._lines.add(ask.line)
            self._rpc.runtime.spawn(self._serve(leader, ask), "serve a serial console")

    async def _serve(self, leader: str, ask: SerialAsk) -> None:
        key, end = (ask.host, ask.server_id), End(self._rpc, leader, ask.line)
        port = self._driver.serial_port(*key)
        terminal = _GuestTerminal(port, None if ask.is_trial else self._latest.get(key))
        if not ask.is_trial:
            self._latest[key] = terminal
        try:
            await (port.check() if ask.is_trial else terminal.open())
            await self._rpc.call(leader, ANSWER, ask.line, CALL_TIMEOUT_S)
            reason = None if ask.is_trial else await end.carry(terminal, last_words_s=None)
        except (GuestFailure, SkerryError) as failure:
            reason = str(failure)
        finally:
            terminal.close()
            if self._latest.get(key) is terminal:
                del self._latest[key]
        if reason:
            await end.hang_up(reason)
        self._lines.remove(ask.line)
