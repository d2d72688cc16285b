"""A fake guest's serial port. It echoes what is typed, and knows three commands."""

import asyncio
import re
from collections.abc import Callable

from skerry.agent.driver import GuestFailure
from skerry.agent.serial_port import NOT_RUNNING, STOPPED, Backlog
from skerry.models.hosts import Guest

LOOK_EVERY_S = 0.25
MAX_COMMAND_BYTES = 4096
PROMPT = b"fake$ "
_HELP = b"This guest is fake. It knows echo TEXT, hostname, and seq N up to 99999."
_LINE_END = re.compile(rb"\r\n?|\n")
_COUNT = re.compile(rb"[0-9]{1,5}")


class FakePort:
    def __init__(self, guest: Callable[[], Guest | None]) -> None:
        self._guest, self._typed = guest, b""
        self._timer: asyncio.TimerHandle | None = None

    async def check(self) -> None:
        self._running()

    async def open(self, output: Backlog) -> None:
        self._output, self._opened = output, self._running()
        self._look()

    async def write(self, data: bytes) -> None:
        while (guest := self._guest()) and guest.power == "paused":
            await asyncio.sleep(LOOK_EVERY_S)
        *whole, rest = _LINE_END.split(data)
        for part in whole:
            command, self._typed = (self._typed + part)[:MAX_COMMAND_BYTES], b""
            answer = self._answer(command)
            self._output.put(b"\r\n".join([part, *answer, PROMPT]))
            if len(answer) > 1:
                # Its work is the agent's, which has other guests.
                await asyncio.sleep(len(answer) / 100_000)
        self._typed = (self._typed + rest)[:MAX_COMMAND_BYTES]
        self._output.put(rest)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _running(self) -> Guest:
        guest = self._guest()
        if guest is None or not guest.is_on:
            raise GuestFailure(NOT_RUNNING)
        return guest

    def _look(self) -> None:
        guest, generation = self._guest(), self._opened.generation
        if guest and guest.is_on and not (guest.operation.stops and guest.generation > generation):
            self._timer = asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look)
        else:
            self._output.end(STOPPED)

    def _answer(self, command: bytes) -> list[bytes]:
        match command.split():
            case []:
                return []
            case [b"echo", *words]:
                return [b" ".join(words)]
            case [b"hostname"]:
                return [self._opened.server_id.encode()]
            case [b"seq", count] if _COUNT.fullmatch(count):
                return [b"%d" % number for number in range(1, int(count) + 1)]
        return [_HELP]
