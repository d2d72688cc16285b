"""Workers as operating-system processes: starting one, and the two sockets that tie it to its node.

One socket carries their messages. The other carries each client's connection as a descriptor, and
the certificate for HTTPS whenever that has changed.
"""

import asyncio
import math
import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from mmap import mmap
from pathlib import Path
from typing import cast

from skerry.node.care.https import HttpsKeys
from skerry.node.version import VERSION
from skerry.runtime.commons import COMMONS_BYTES, Commons

# A replica that leads is itself full by the time that this many are.
MOST_WORKERS = 6
# A busy node writes to a worker once a turn, and this must take all the entries of that turn.
LINE_BUFFER_BYTES = 2 << 20
NO_NEWS = b"="
MAX_NEWS_BYTES = 128 << 10
_CGROUPS = Path("/sys/fs/cgroup")


class SocketPipe(asyncio.Protocol):
    def __init__(self) -> None:
        self._received = bytearray()
        self._on_frame: Callable[[bytes], None] | None = None
        self._on_close: Callable[[], None] | None = None
        self._is_lost = False

    @property
    def backlog_bytes(self) -> int:
        return 0 if self._transport.is_closing() else self._transport.get_write_buffer_size()

    def start(self, on_frame: Callable[[bytes], None], on_close: Callable[[], None]) -> None:
        self._on_frame, self._on_close = on_frame, on_close
        self.data_received(b"")
        if self._is_lost:
            asyncio.get_running_loop().call_soon(on_close)

    def send(self, frame: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(len(frame).to_bytes(4) + frame)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        received = self._received
        received += data
        while self._on_frame and len(received) >= (end := 4 + int.from_bytes(received[:4])):
            frame = bytes(received[4:end])
            del received[:end]
            self._on_frame(frame)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_lost = True
        if self._on_close:
            self._on_close()


class WorkerProcess(SocketPipe):
    def __init__(self, process: subprocess.Popen[bytes], clients: socket.socket) -> None:
        super().__init__()
        self._process, self._clients = process, clients
        self._https: HttpsKeys | None = None

    def hand_over(self, client: socket.socket, https: HttpsKeys | None) -> bool:
        """False if the worker cannot take it just now."""
        news = https.packed if https and https is not self._https else NO_NEWS
        if len(news) > MAX_NEWS_BYTES:
            return False
        try:
            socket.send_fds(self._clients, [news], [client.fileno()])
        except OSError:
            return False
        self._https = https
        return True

    def kill(self) -> None:
        self._process.kill()
        self._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._clients.close()
        self._process.kill()
        asyncio.get_running_loop().run_in_executor(None, self._process.wait)
        super().connection_lost(exc)


class ProcessSpawner:
    cpu_s = staticmethod(time.thread_time)

    def __init__(self, base_url: str, log_level: str) -> None:
        self._arguments = [VERSION, str(os.getpid()), base_url, log_level]

    def most_workers(self) -> int:
        return int(min(len(os.sched_getaffinity(0)), _allowed_cores(), MOST_WORKERS + 1)) - 1

    @contextmanager
    def sharing(self) -> Iterator[Commons]:
        with open(os.memfd_create("skerry-commons"), "r+b", buffering=0) as memory:
            self._commons = memory.fileno()
            yield Commons(mmap(self._commons, memory.truncate(COMMONS_BYTES)))

    async def start(self) -> WorkerProcess:
        line, their_line = socket.socketpair()
        with their_line, line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, LINE_BUFFER_BYTES)
            clients, their_clients = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with their_clients:
                theirs = their_line.fileno(), their_clients.fileno(), self._commons
                command = [sys.executable, "-P", "-m", __package__, *self._arguments]
                process = subprocess.Popen(
                    [*command, *map(str, theirs)], stdin=subprocess.DEVNULL, pass_fds=theirs
                )
            clients.setblocking(False)
            _, worker = await asyncio.get_running_loop().connect_accepted_socket(
                lambda: WorkerProcess(process, clients), socket.socket(fileno=line.detach())
            )
        return worker


def _allowed_cores() -> float:
    """The tightest limit of this process's control group and of those above it."""
    cores = math.inf
    with suppress(OSError):
        own = Path(Path("/proc/self/cgroup").read_text().rpartition("::/")[2].strip())
        for group in (own, *own.parents):
            with suppress(OSError, ValueError):
                quota, period = (_CGROUPS / group / "cpu.max").read_text().split()
                cores = min(cores, max(int(quota) / int(period), 1))
    return cores
