"""A real guest's serial port. Its input is a named pipe, and its output is read from its log.

So the guest waits neither for the agent nor for libvirt's daemon. QEMU holds the pipe open while
it runs, so what was typed outlasts its console, and a pipe with no reader shows that QEMU has gone.
"""

import asyncio
import os
import select
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from skerry.agent.driver import GuestFailure
from skerry.agent.serial_port import GAP, MAX_BACKLOG_BYTES, NOT_RUNNING, STOPPED, Backlog

LOOK_EVERY_S = 0.02
_NO_LOG = "The host cannot read the guest's output."


class PipedPort:
    def __init__(self, pipe: Path, log: Path) -> None:
        self._pipe_path, self._log_path = pipe, log
        self._pipe: int | None = None
        self._log: BinaryIO | None = None

    def is_plugged(self) -> bool:
        with suppress(GuestFailure):
            os.close(self._open_pipe())
            return True
        return False

    async def check(self) -> None:
        os.close(self._open_pipe())

    async def open(self, output: Backlog) -> None:
        self._pipe = self._open_pipe()
        try:
            self._log = self._log_path.open("rb", buffering=0)
            self._log.seek(0, os.SEEK_END)
        except OSError:
            raise GuestFailure(_NO_LOG) from None
        self._look(output)

    async def write(self, data: bytes) -> None:
        while data and self._pipe is not None:
            try:
                data = data[os.write(self._pipe, data) :]
            except BlockingIOError:
                await asyncio.sleep(LOOK_EVERY_S)
            except BrokenPipeError:
                return

    def close(self) -> None:
        if self._pipe is not None:
            os.close(self._pipe)
        if self._log is not None:
            self._log.close()
        self._pipe = self._log = None

    def _open_pipe(self) -> int:
        try:
            return os.open(self._pipe_path, os.O_WRONLY | os.O_NONBLOCK)
        except OSError:
            raise GuestFailure(NOT_RUNNING) from None

    def _look(self, output: Backlog) -> None:
        if self._pipe is None or self._log is None:
            return
        watch = select.poll()
        watch.register(self._pipe, select.POLLERR)
        has_gone = bool(watch.poll(0))  # First, so that its last words are read.
        try:
            self._follow(self._log, output)
        except OSError:
            return output.end(STOPPED if has_gone else _NO_LOG)
        if has_gone:
            return output.end(STOPPED)
        asyncio.get_running_loop().call_later(LOOK_EVERY_S, self._look, output)

    def _follow(self, log: BinaryIO, output: Backlog) -> None:
        """libvirt renames a full log, and then writes no more to it."""
        is_renamed = _is_another(self._log_path, log)
        while data := log.read(MAX_BACKLOG_BYTES):
            output.put(data)
        if is_renamed:
            with suppress(FileNotFoundError):
                self._log = self._log_path.open("rb", buffering=0)
                with log:
                    if _is_another(Path(f"{self._log_path}.0"), log):
                        output.put(GAP)
                self._follow(self._log, output)


def _is_another(path: Path, file: BinaryIO) -> bool:
    with suppress(FileNotFoundError):
        return not os.path.samestat(path.stat(), os.fstat(file.fileno()))
    return False
