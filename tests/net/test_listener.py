"""A listener whose process is behind, on real sockets."""

import asyncio
import socket
import ssl
from contextlib import ExitStack, suppress

import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.lab.reservations import held_port
from skerry.net import tls
from skerry.net.certificates import Authority, key_to_pem
from skerry.net.listener import Listener
from skerry.net.topology import Identity

CALLERS = 50


def welcomed_in_a_few_turns(most_at_once):
    async def main():
        welcomed = []

        async def welcome(plain):
            welcomed.append(plain.close())

        listener = Listener("127.0.0.1:0", welcome, most_at_once)
        with ExitStack() as callers:
            for _ in range(CALLERS):
                callers.enter_context(socket.create_connection(listener.sockets[0].getsockname()))
            for _ in range(5):
                await asyncio.sleep(0)
        listener.close()
        return len(welcomed)

    return uvloop.run(main())


def test_every_waiting_connection_is_taken_at_once_up_to_a_limit():
    assert welcomed_in_a_few_turns(1000) == CALLERS
    assert welcomed_in_a_few_turns(10) == 10


def test_no_handshake_is_spent_on_a_caller_that_has_left(tmp_path, monkeypatch):
    authority, key = Authority.create(), Ed25519PrivateKey.generate()
    files = [tmp_path / name for name in ("ca", "cert", "key")]
    certificate = authority.issue(Identity("site", "a", "a/1"), key.public_key())
    for file, content in zip(
        files, (authority.certificate_pem, certificate, key_to_pem(key)), strict=True
    ):
        file.write_bytes(content)
    host, port = "127.0.0.1", held_port()
    answered, shake_hands = [], tls.shake_hands

    async def count_and_shake_hands(connection):
        answered.append(connection.server_side)
        await shake_hands(connection)

    def greet_and_leave():
        hello, context = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        with suppress(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="a").do_handshake()
        with socket.create_connection((host, port)) as caller:
            caller.sendall(hello.read())

    async def main():
        network, links = tls.TlsNetwork(*files), asyncio.Queue()
        await network.listen(f"{host}:{port}", links.put_nowait)
        for _ in range(CALLERS):
            greet_and_leave()
        for link in (await network.connect(f"{host}:{port}"), await links.get()):
            link.close()
        network.close()
        await asyncio.sleep(0)

    monkeypatch.setattr(tls, "shake_hands", count_and_shake_hands)
    uvloop.run(main())
    assert sum(answered) == 1
