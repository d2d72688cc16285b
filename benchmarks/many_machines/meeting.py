"""Keeps the machines of a run in step. They exchange only notes, and each follows its own script.

At each stage every machine leaves a note, and gets everybody's once the last has come. One that has
failed or died leaves none, so nobody waits for it.
"""

import json
import socket
import threading
import time
from contextlib import suppress
from typing import Any, TextIO

from skerry.runtime.errors import Unavailable

JOIN_WITHIN_S = 300.0
# A machine that has lost power closes nothing.
DEAD_AFTER_S = 60
Address = tuple[str, int]


def host_meeting(address: Address, machines: int) -> threading.Thread:
    """The thread ends when every machine has left."""
    listener = socket.create_server(address, backlog=machines)
    thread = threading.Thread(target=_chair, args=(listener, machines), daemon=True)
    thread.start()
    return thread


def _chair(listener: socket.socket, machines: int) -> None:
    present: list[TextIO] = []
    with listener, suppress(TimeoutError):
        listener.settimeout(JOIN_WITHIN_S)
        while len(present) < machines:
            present.append(_lines_of(listener.accept()[0]))
    while present:
        notes = {}
        for line in list(present):
            try:
                machine, note = json.loads(line.readline())
                notes[machine] = note
            except (OSError, ValueError):
                present.remove(line)
        for line in present:
            with suppress(OSError):
                print(json.dumps(sorted(notes.items())), file=line, flush=True)


def _lines_of(connection: socket.socket) -> TextIO:
    with connection:
        connection.settimeout(None)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_AFTER_S // 4)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, DEAD_AFTER_S // 12)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, DEAD_AFTER_S * 1000)
        return connection.makefile("rw")


class Meeting:
    def __init__(self, address: Address, machine: int, machines: int) -> None:
        self._machine, self._machines = machine, machines
        deadline = time.monotonic() + JOIN_WITHIN_S
        while True:
            try:
                self._line = _lines_of(socket.create_connection(address, DEAD_AFTER_S))
                return
            except OSError as error:
                if time.monotonic() > deadline:
                    raise Unavailable(f"Machine 0 does not answer at {address}: {error}") from None
                time.sleep(0.2)

    def hear(self, note: Any = None) -> dict[int, Any]:
        """The notes of the machines that are left."""
        try:
            print(json.dumps([self._machine, note]), file=self._line, flush=True)
            return dict(json.loads(self._line.readline()))
        except (OSError, ValueError):
            raise Unavailable("Machine 0 has left the run. See its log.") from None

    def hear_all(self, note: Any = None) -> list[Any]:
        notes = self.hear(note)
        if gone := [machine for machine in range(self._machines) if machine not in notes]:
            raise Unavailable(f"Machines {gone} have left the run. See their logs.")
        return list(notes.values())

    def leave(self) -> None:
        with suppress(OSError):
            self._line.close()
