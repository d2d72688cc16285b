"""Names that stand for addresses of both families. No address here leaves this machine."""

import asyncio
import contextlib
import socket
import subprocess
import sys

import psutil
import pytest
import uvloop

from skerry.lab.reservations import held_port
from skerry.net.addresses import connect
from skerry.net.listener import Listener
from skerry.operator.install.machine import listen_address

NAME, V4, V6 = "both.test", "127.0.0.1", "::1"


@pytest.fixture(autouse=True)
def resolver(monkeypatch):
    """IPv6 comes first, as it usually does. "Every interface" is narrowed to loopback."""
    real = socket.getaddrinfo

    def resolve(host, port, family=0, kind=0, protocol=0, flags=0):
        if host == NAME and flags & socket.AI_NUMERICHOST:
            raise socket.gaierror
        hosts = {NAME: [V6, V4], None: [V4, V6], "0.0.0.0": [V4], "::": [V6]}.get(host, [host])
        return [found for each in hosts for found in real(each, port, family, kind)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve)


@pytest.fixture
def port():
    return held_port()


def listening(host, port, backlog=8):
    family = socket.AF_INET6 if host == V6 else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=backlog)


async def reached(address, source=None):
    with await asyncio.wait_for(connect(address, source), 30) as plain:
        return plain.getpeername()[0]


@pytest.mark.parametrize("source", [None, V4, V6])
@pytest.mark.parametrize("host", [V4, V6])
def test_a_name_is_reached_at_whichever_address_listens(port, host, source):
    with listening(host, port):
        assert uvloop.run(reached(f"{NAME}:{port}", source)) == host


def test_a_silent_address_does_not_hide_the_next_and_its_attempt_is_closed(port):
    async def reach():
        before = psutil.Process().num_fds()
        host = await reached(f"{NAME}:{port}")
        await asyncio.sleep(0.01)
        return host, psutil.Process().num_fds() - before

    # Linux drops what arrives at a full queue.
    with listening(V6, port, backlog=0), socket.create_connection((V6, port)), listening(V4, port):
        assert uvloop.run(reach()) == (V4, 0)


def test_when_no_address_listens_the_error_has_each_cause(port):
    with pytest.raises(ConnectionError, match=r"^Connection refused; Connection refused$"):
        uvloop.run(reached(f"{NAME}:{port}"))


def test_a_machine_enrolled_by_name_listens_on_both_families(port):
    async def welcome(plain):
        plain.close()

    async def reach_both():
        with contextlib.closing(Listener(listen_address(f"{NAME}:{port}"), welcome, 8)):
            return [await reached(address) for address in (f"{V4}:{port}", f"[{V6}]:{port}")]

    assert uvloop.run(reach_both()) == [V4, V6]


@pytest.mark.parametrize("nonlocal_bind", [0, 1])
def test_a_second_address_in_a_subnet_is_the_machines_own(nonlocal_bind):
    unshared = ["unshare", "--map-root-user", "--net", "sh", "-ec"]
    if subprocess.run([*unshared, "ip link add type veth"], capture_output=True).returncode:
        pytest.skip("This user may not make a network namespace.")
    script = f"""
        ip link set lo up; ip link add v0 up type veth
        ip address add 10.9.0.1/24 dev v0; ip address add 10.9.0.2/24 dev v0
        echo {nonlocal_bind} > /proc/sys/net/ipv4/ip_nonlocal_bind; exec "$0" -c "$1"
    """
    ask = "from skerry.net.addresses import *; print(*(is_own(f'10.9.0.{n}:1') for n in '123'))"
    assert subprocess.check_output([*unshared, script, sys.executable, ask]) == b"True True False\n"
