"""Connections that never finish TLS keep nobody out, of the API or of the port for peers."""

import asyncio
import os
import resource
import socket
import ssl
from contextlib import ExitStack

import pytest
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.api import server
from skerry.net import tls
from skerry.net.certificates import Authority, key_to_pem
from skerry.net.listener import Lobby
from skerry.net.topology import Identity
from skerry.node.care.web_certificates import WebAuthority, new_web_key
from tests.api.test_server import GET, echo

ROOM, CROWD = 16, 40


@pytest.fixture
def https(tmp_path):
    key, public_key = new_web_key()
    certificate = WebAuthority(new_web_key()[0]).issue("a", "127.0.0.1", public_key)
    (tmp_path / "pem").write_bytes(key + certificate)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "pem")
    return context


def crowd(stack, address, greeting=b"", size=CROWD):
    for _ in range(size):
        stack.enter_context(socket.create_connection(address)).sendall(greeting)


async def status_line(address):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    async with asyncio.timeout(8):
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        writer.write(GET)
        line = await reader.readline()
    writer.close()
    return line


@pytest.mark.parametrize("greeting", [b"", b"\x16"], ids=["silent", "stalled"])
@pytest.mark.parametrize("by_a_worker", [False, True], ids=["node", "worker"])
def test_a_client_is_served_past_a_crowd(https, monkeypatch, greeting, by_a_worker):
    monkeypatch.setattr(server, "MAX_CONNECTIONS", ROOM)

    async def main():
        node = await server.serve_http(echo, "127.0.0.1:0", "", https)
        if by_a_worker:
            worker = server.HttpServer(echo, "", https)
            node.give_away = lambda plain: worker.adopt(plain.dup()) or True
        with ExitStack() as stack:
            crowd(stack, address := node.sockets[0].getsockname(), greeting)
            await asyncio.sleep(0.1)
            assert await status_line(address) == b"HTTP/1.1 200 OK\r\n"
        node.close()

    uvloop.run(main())


def test_a_crowd_takes_only_a_share_of_the_descriptors(https, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (4 * ROOM, 4 * ROOM))

    async def main():
        node = await server.serve_http(echo, "127.0.0.1:0", "", https)
        with ExitStack() as stack:
            crowd(stack, node.sockets[0].getsockname(), size=100)
            before, most = len(os.listdir("/proc/self/fd")), 0
            for _ in range(50):
                await asyncio.sleep(0.01)
                most = max(most, len(os.listdir("/proc/self/fd")) - before)
        node.close()
        return most

    assert 0 < uvloop.run(main()) <= ROOM


def test_a_peer_is_let_in_past_a_crowd(tmp_path, monkeypatch):
    monkeypatch.setattr(tls, "MAX_HANDSHAKES", ROOM)
    authority, key = Authority.create(), Ed25519PrivateKey.generate()
    certificate = authority.issue(Identity("site", "a", "a/1"), key.public_key())
    files = {"ca": authority.certificate_pem, "cert": certificate, "key": key_to_pem(key)}
    for name, content in files.items():
        (tmp_path / name).write_bytes(content)

    async def main():
        network, links = tls.TlsNetwork(*(tmp_path / name for name in files)), asyncio.Queue()
        await network.listen("127.0.0.1:0", links.put_nowait)
        with ExitStack() as stack:
            crowd(stack, ("127.0.0.1", network.ports[0]))
            async with asyncio.timeout(8):
                ends = await network.connect(f"127.0.0.1:{network.ports[0]}"), await links.get()
        for link in ends:
            link.close()
        network.close()
        await asyncio.sleep(0)
        return ends[1].peer.name

    assert uvloop.run(main()) == "a/1"


def test_a_slow_caller_outlasts_a_crowd_from_another_address():
    async def main():
        lobby = Lobby(lambda _: asyncio.sleep(60), ROOM)
        with socket.create_server(("127.0.0.1", 0)) as door, ExitStack() as stack:
            admitted = []
            for source in ["127.0.0.2"] + ["127.0.0.1"] * CROWD:
                stack.enter_context(socket.create_connection(door.getsockname(), 5, (source, 0)))
                if lobby.is_full:
                    lobby.make_way(0.0)
                admitted.append(stack.enter_context(door.accept()[0]))
                lobby.admit(admitted[-1])
                await asyncio.sleep(0.001)
            return [plain.fileno() >= 0 for plain in admitted]

    slow, first, *_, last = uvloop.run(main())
    assert (slow, first, last) == (True, False, True)
