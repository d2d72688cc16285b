"""The agent's end of its guests' serial consoles."""

from skerry.agent.driver import Driver, GuestFailure
from skerry.agent.serial_port import Backlog, SerialPort
from skerry.compute.agents.protocol import SerialAsk
from skerry.compute.serial.end import CALL_TIMEOUT_S, STALL_S, End
from skerry.compute.serial.protocol import ANSWER
from skerry.net.rpc import Rpc
from skerry.runtime.errors import SkerryError


class _GuestTerminal(Backlog):
    stall = f"The guest has not read its console for {STALL_S:g} s."

    def __init__(self, port: SerialPort) -> None:
        super().__init__()
        self._port = port

    async def write(self, data: bytes) -> None:
        await self._port.write(data)


class SerialConsoles:
    def __init__(self, rpc: Rpc, driver: Driver) -> None:
        self._rpc, self._driver = rpc, driver
        self._lines: set[bytes] = set()

    def answer(self, leader: str, ask: SerialAsk) -> None:
        if ask.line not in self._lines:
            self._lines.add(ask.line)
            self._rpc.runtime.spawn(self._serve(leader, ask), "serve a serial console")

    async def _serve(self, leader: str, ask: SerialAsk) -> None:
        port = self._driver.serial_port(ask.host, ask.server_id)
        end, terminal = End(self._rpc, leader, ask.line), _GuestTerminal(port)
        try:
            await (port.check() if ask.is_trial else port.open(terminal))
            await self._rpc.call(leader, ANSWER, ask.line, CALL_TIMEOUT_S)
            reason = None if ask.is_trial else await end.carry(terminal)
        except (GuestFailure, SkerryError) as failure:
            reason = str(failure)
        finally:
            port.close()
        if reason:
            await end.hang_up(reason)
        self._lines.remove(ask.line)
