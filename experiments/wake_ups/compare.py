"""CPU per request of echo servers that are idle between requests, as a site's node is."""

import asyncio
import multiprocessing
import os
import queue
import random
import socket
import ssl
import tempfile
import threading
import time
from pathlib import Path

import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.net.certificates import Authority, key_to_pem
from skerry.net.topology import Identity

REQUESTS, COPIES, MESSAGE = 200, 3, bytes(80)


class Echo(asyncio.Protocol):
    def __init__(self, folder):
        self.loop, self.folder = asyncio.get_running_loop(), folder

    def connection_made(self, transport):
        self.write = transport.write

    def data_received(self, data):
        self.write(data)


class CallSoon(Echo):
    def data_received(self, data):
        self.loop.call_soon(self.write, data)


class Timer(Echo):
    def data_received(self, data):
        self.loop.call_later(5, print).cancel()
        self.write(data)


class Task(Echo):
    def data_received(self, data):
        self.task = self.loop.create_task(self.answer(data))

    async def answer(self, data):
        self.write(data)


class TaskWithTimeout(Task):
    async def answer(self, data):
        async with asyncio.timeout(5):
            self.write(data)


class ThreadHop(Echo):
    def connection_made(self, transport):
        work = queue.SimpleQueue()
        self.write = work.put

        def answer():
            while True:
                self.loop.call_soon_threadsafe(transport.write, work.get())

        threading.Thread(target=answer, daemon=True).start()


class SyncedWrite(Echo):
    def connection_made(self, transport):
        self.write = transport.write
        self.file = os.open(self.folder / str(os.getpid()), os.O_CREAT | os.O_WRONLY | os.O_DSYNC)

    def data_received(self, data):
        os.pwrite(self.file, data, 0)
        self.write(data)


PLAIN = (Echo, CallSoon, Timer, Task, TaskWithTimeout, ThreadHop, SyncedWrite)
KINDS = {kind.__name__: kind for kind in PLAIN} | {"LoopTls": Echo, "SocketTls": None}


async def serve(name, listener, folder):
    loop, context = asyncio.get_running_loop(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "pem")
    if name == "SocketTls":
        connection = context.wrap_socket(listener.accept()[0], server_side=True)
        loop.add_reader(connection.fileno(), lambda: connection.write(connection.read()))
    else:
        tls = context if name == "LoopTls" else None
        await loop.create_server(lambda: KINDS[name](folder), sock=listener, ssl=tls)
    await asyncio.Event().wait()


def start(name, folder):
    listener = socket.create_server(("127.0.0.1", 0))
    server = multiprocessing.get_context("fork").Process(
        target=lambda: uvloop.run(serve(name, listener, folder)), daemon=True
    )
    server.start()
    client = socket.create_connection(listener.getsockname())
    if name.endswith("Tls"):
        context = ssl.create_default_context(cafile=folder / "authority")
        context.check_hostname = False
        client = context.wrap_socket(client)
    return name, server.pid, client


def cpu_us(pid):
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1000


def ask_each(servers, rounds):
    for _ in range(rounds):
        for _, _, client in random.sample(servers, len(servers)):
            client.sendall(MESSAGE)
            assert client.recv(999) == MESSAGE
            time.sleep(0.001)


def main(folder):
    authority, key = Authority.create(), Ed25519PrivateKey.generate()
    certificate = authority.issue(Identity("site", "a", "a/1"), key.public_key())
    (folder / "pem").write_bytes(certificate + key_to_pem(key))
    (folder / "authority").write_bytes(authority.certificate_pem)
    servers = [start(name, folder) for name in KINDS for _ in range(COPIES)]
    ask_each(servers, 50)
    before = {pid: cpu_us(pid) for _, pid, _ in servers}
    ask_each(servers, REQUESTS)
    for wanted in KINDS:
        pids = [pid for name, pid, _ in servers if name == wanted]
        print(f"{wanted:<16}", *(f"{(cpu_us(p) - before[p]) / REQUESTS:5.0f}" for p in pids), "µs")
    # Before their clients close, which a bare TLS socket would report as an error.
    for server in multiprocessing.active_children():
        server.kill()
        server.join()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=".") as directory:
        main(Path(directory))
