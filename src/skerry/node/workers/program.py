"""The program of a worker process."""

import asyncio
import gc
import logging
import os
import signal
import socket
import ssl
import sys
import time
from contextlib import suppress
from mmap import mmap
from pathlib import Path

import uvloop

from skerry.api.server import HttpServer
from skerry.node.care.https import context_from
from skerry.node.logs import log_as
from skerry.node.tuning import keep_on_huge_pages, tune_memory
from skerry.node.version import VERSION
from skerry.node.workers.processes import MAX_NEWS_BYTES, NO_NEWS, SocketPipe
from skerry.node.workers.worker import Worker
from skerry.runtime import real_runtime
from skerry.runtime.charges import start_sampling
from skerry.runtime.commons import Commons

# When the machine is short of cores or memory, its replica comes first.
NICENESS = 2
OOM_SCORE = "1000"
logger = logging.getLogger(__name__)


def run(version: str, base_url: str, log_level: str, *descriptors: str) -> None:
    if version != VERSION:
        sys.exit(f"Skerry {VERSION} is installed, and its node runs {version}. Restart the node.")
    os.nice(NICENESS)
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(OOM_SCORE)
    tune_memory()
    *sockets, memory = map(int, descriptors)
    line, clients = (socket.socket(fileno=number) for number in sockets)
    uvloop.run(_serve(line, clients, Commons(mmap(memory, 0)), base_url, log_level))


async def _serve(
    line: socket.socket, clients: socket.socket, commons: Commons, base_url: str, log_level: str
) -> None:
    loop = asyncio.get_running_loop()
    _, pipe = await loop.connect_accepted_socket(SocketPipe, line)
    log_as("worker", log_level)
    runtime = real_runtime()
    runtime.commons = commons
    worker = Worker(runtime, pipe, time.process_time, lambda: os._exit(0))
    server = HttpServer(worker.handle, base_url, None, lambda sent: worker.api.project_of(sent))
    # A service manager signals all of a node's processes at once.
    loop.add_signal_handler(signal.SIGTERM, worker.leave)
    loop.add_signal_handler(signal.SIGINT, worker.leave)
    signal.signal(signal.SIGHUP, signal.SIG_IGN)

    def take_clients() -> None:
        with suppress(BlockingIOError):
            while True:
                news, descriptors, _, _ = socket.recv_fds(clients, MAX_NEWS_BYTES, 1)
                if not news:
                    os._exit(0)
                if news != NO_NEWS:
                    server.tls = _context_or_exit(news)
                for descriptor in descriptors:
                    server.adopt(socket.socket(fileno=descriptor))

    def before_serving(node: str) -> None:
        log_as(f"{node}/worker-{os.getpid()}", log_level)
        server.employ(worker.api.porter)
        gc.freeze()
        gc.enable()
        start_sampling(runtime.charges)
        clients.setblocking(False)
        loop.add_reader(clients, take_clients)

    await worker.start(server, before_serving)
    await keep_on_huge_pages(runtime)


def _context_or_exit(packed: bytes) -> ssl.SSLContext:
    """It is not sent again, so going on would serve an old certificate, or no TLS at all."""
    try:
        return context_from(packed)
    except Exception:
        logger.exception("cannot load the node's HTTPS certificate")
        os._exit(1)
