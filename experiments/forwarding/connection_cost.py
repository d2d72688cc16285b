"""The memory and CPU of one mutual TLS connection between nodes. Both ends are in this process."""

import asyncio
import gc
import tempfile
import time
from pathlib import Path

import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry.lab.reservations import held_port
from skerry.net.certificates import Authority, key_to_pem
from skerry.net.channel import Call
from skerry.net.dialer import Dialer
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.tls import TlsNetwork
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.node.process import allow_many_files
from skerry.runtime import real_runtime

CONNECTIONS = 2000
IDLE_S = 10
ECHO = Method("echo", bytes, bytes)


def network(authority, name, folder):
    key = Ed25519PrivateKey.generate()
    certificate = authority.issue(Identity("site", "a", name), key.public_key())
    files = [folder / f"{name[-1]}.{kind}" for kind in ("ca", "cert", "key")]
    contents = authority.certificate_pem, certificate, key_to_pem(key)
    for file, content in zip(files, contents, strict=True):
        file.write_bytes(content)
    return TlsNetwork(*files)


def resident_kb():
    gc.collect()
    return int(Path("/proc/self/status").read_text().partition("VmRSS:")[2].split()[0])


async def echo(_peer, payload):
    return payload


async def idle_cpu_s():
    began = time.process_time()
    await asyncio.sleep(IDLE_S)
    return (time.process_time() - began) / IDLE_S


async def main(folder):
    address = f"127.0.0.1:{held_port()}"
    members = tuple(Member(name, "a", address, address) for name in ("a/1", "a/2"))
    authority, topology = Authority.create(), Topology([Group("a", "site", 1, "r", members)])
    server = Rpc(real_runtime(), network(authority, "a/1", folder), topology)
    server.serve(ECHO, echo, any_node)
    await server.listen(address)
    client = network(authority, "a/2", folder)
    dialer = Dialer(real_runtime(), client, topology, lambda *_: None)

    async def open_and_call():
        dialer.adopt(await client.connect(address))
        dialer.call(call := Call(1, "a/1", ECHO, bytes(1000), 10))
        assert await call.answer == bytes(1000)

    await open_and_call()
    idle_before, before_kb, began = await idle_cpu_s(), resident_kb(), time.process_time()
    for _ in range(CONNECTIONS):
        await open_and_call()
    opening_ms = (time.process_time() - began) * 1000 / CONNECTIONS
    each_end_kb = (resident_kb() - before_kb) / CONNECTIONS / 2
    idle_us = (await idle_cpu_s() - idle_before) * 1e6 / CONNECTIONS / 2
    print(f"a handshake and one call, both ends together: {opening_ms:.2f} ms of CPU")
    print(
        f"each end: {each_end_kb:.0f} kB outside the kernel, {idle_us:.2f} us of CPU a second idle"
    )
    server.network.close()
    server.close()
    dialer.close()


if __name__ == "__main__":
    allow_many_files()
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(main(Path(directory)))
