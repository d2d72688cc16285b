"""The relay between real sockets. Times are only ever checked from below."""

import random
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from skerry.lab.folder import Folder
from skerry.lab.reservations import AddressBlock
from skerry.lab.wan.control import change_wan, relay_report, save_wan
from skerry.lab.wan.routes import Place, Route, Wan
from tests.lab.waiting import eventually

ROUND_TRIP_S = 0.03
SILENCE_S = 0.3
RUN_RELAY = """
import pathlib, resource, sys
from skerry.lab.folder import Folder
from skerry.lab.wan.control import open_relay
resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
relay = open_relay(Folder(pathlib.Path(sys.argv[1])), 0)
print(flush=True)
relay.run()
"""


class TwoSites:
    """A caller at "here", and a listener at "there"."""

    def __init__(self, directory: Path, stack: ExitStack, loss: float) -> None:
        self.folder, self._stack = Folder(directory), stack
        self.folder.run.mkdir()
        self.folder.logs.mkdir()
        block = AddressBlock.at_random()
        self._here, self._wan = block.ip(1), (block.ip(2), block.first_port)
        self.listener = stack.enter_context(socket.create_server((block.ip(2), 0)))
        places = [Place("here", block.ip(1), (0, 0)), Place("there", block.ip(2), (10, 0))]
        route = Route("there", self._wan, self.listener.getsockname())
        save_wan(self.folder, Wan(places, [route], loss_percent=loss))
        command = [sys.executable, "-c", RUN_RELAY, str(directory)]
        relay = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(relay.kill)
        assert relay.stdout.readline()

    def dial(self, source: str | None = None) -> socket.socket:
        caller = socket.create_connection(self._wan, 60, (source or self._here, 0))
        return self._stack.enter_context(caller)

    def accept(self, timeout_s: float = 60) -> socket.socket:
        self.listener.settimeout(timeout_s)
        callee = self._stack.enter_context(self.listener.accept()[0])
        callee.settimeout(60)
        return callee

    def connect(self) -> tuple[socket.socket, socket.socket]:
        caller, callee = self.dial(), self.accept()
        caller.sendall(b"?")
        assert callee.recv(1) == b"?"
        return caller, callee

    def datagram_ends(self) -> tuple[socket.socket, socket.socket]:
        sender, receiver = (
            self._stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2)
        )
        sender.bind((self._here, 0))
        sender.connect(self._wan)
        receiver.bind(self.listener.getsockname())
        receiver.settimeout(60)
        return sender, receiver

    def cut(self) -> None:
        change_wan(self.folder, cut={"there"})

    def heal(self) -> None:
        change_wan(self.folder, heal={"there"})

    def wait_until_all_closed(self) -> None:
        eventually(lambda: relay_report(self.folder.path).connections == 0)


@pytest.fixture
def make_sites(tmp_path: Path) -> Iterator[Callable[[float], TwoSites]]:
    with ExitStack() as stack:
        yield lambda loss: TwoSites(tmp_path, stack, loss)


@pytest.fixture
def sites(make_sites: Callable[[float], TwoSites]) -> TwoSites:
    return make_sites(0)


def assert_silent(sock: socket.socket) -> None:
    sock.settimeout(SILENCE_S)
    with pytest.raises(TimeoutError):
        sock.recv(1)
    sock.settimeout(60)


def reset(sock: socket.socket) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.close()


def test_a_new_connection_pays_for_its_handshake_and_then_for_each_round_trip(sites):
    began = time.monotonic()
    caller, callee = sites.connect()
    callee.sendall(b"!")
    assert caller.recv(1) == b"!"
    assert time.monotonic() - began >= 2 * ROUND_TRIP_S
    began = time.monotonic()
    caller.sendall(b"again")
    assert callee.recv(5) == b"again"
    assert time.monotonic() - began >= ROUND_TRIP_S / 2


@pytest.mark.parametrize(("loss", "size"), [(0, 12_000_000), (3, 300_000)])
def test_a_stream_arrives_whole_and_in_order_however_late_it_is_read(make_sites, loss, size):
    sites, data = make_sites(loss), random.Random(1).randbytes(size)
    caller, callee = sites.connect()
    with ThreadPoolExecutor(1) as pool, callee.makefile("rb") as stream:
        pool.submit(lambda: (caller.sendall(data), caller.shutdown(socket.SHUT_WR)))
        eventually(lambda: relay_report(sites.folder.path).bytes >= min(size, 4_000_000))
        assert stream.read() == data
    callee.sendall(b"thanks")
    callee.close()
    with caller.makefile("rb") as stream:
        assert stream.read() == b"thanks"
    sites.wait_until_all_closed()
    assert (relay_report(sites.folder.path).lost_segments > 0) == (loss > 0)


def test_a_cut_is_silent_and_what_was_sent_in_it_lands_after_the_heal(sites):
    caller, callee = sites.connect()
    sites.cut()
    caller.sendall(b"request")
    caller.close()
    assert_silent(callee)
    sites.heal()
    with callee.makefile("rb") as stream:
        assert stream.read() == b"request"


def test_a_reset_is_lost_in_a_cut_and_the_peer_finds_out_when_it_next_sends(sites):
    caller, callee = sites.connect()
    sites.cut()
    caller.sendall(b"abandoned")
    assert_silent(callee)
    reset(caller)
    assert_silent(callee)
    sites.heal()
    assert_silent(callee)
    callee.sendall(b"anybody?")
    with pytest.raises(ConnectionResetError):
        callee.recv(100)
    sites.wait_until_all_closed()


def test_a_connection_opened_in_a_cut_is_made_only_after_the_heal(sites):
    sites.cut()
    sites.dial().close()
    sites.dial().sendall(b"patient")
    with pytest.raises(TimeoutError):
        sites.accept(SILENCE_S)
    eventually(lambda: relay_report(sites.folder.path).opened == 2)
    sites.heal()
    assert sites.accept().recv(7) == b"patient"
    with pytest.raises(TimeoutError):
        sites.accept(SILENCE_S)


def test_a_caller_from_outside_every_site_stands_at_the_site_that_it_calls(sites):
    sites.cut()
    sites.dial("127.0.0.1").sendall(b"operator")
    assert sites.accept().recv(8) == b"operator"


def test_a_dead_node_refuses_no_sooner_than_a_round_trip(sites):
    sites.listener.close()
    began = time.monotonic()
    with pytest.raises(ConnectionResetError):
        sites.dial().recv(1)
    assert time.monotonic() - began >= ROUND_TRIP_S
    sites.wait_until_all_closed()


def test_a_reset_follows_the_data_that_was_sent_before_it(sites):
    caller, callee = sites.connect()
    callee.sendall(b"last words")
    eventually(lambda: relay_report(sites.folder.path).bytes == 11)
    reset(callee)
    assert caller.recv(100) == b"last words"
    with pytest.raises(ConnectionResetError):
        caller.recv(100)
    sites.wait_until_all_closed()


def test_a_relay_that_is_out_of_descriptors_refuses_new_connections_and_keeps_the_rest(sites):
    caller, callee = sites.connect()
    crowd = []
    for _ in range(100):
        with suppress(ConnectionResetError):
            crowd.append(sites.dial())
    eventually(lambda: (r := relay_report(sites.folder.path)).opened + r.turned_away == 101)
    admitted = relay_report(sites.folder.path).opened - 1
    assert 0 < admitted < 50
    caller.sendall(b"still here")
    assert callee.recv(10) == b"still here"
    for sock in (caller, callee, *(sites.accept() for _ in range(admitted)), *crowd):
        sock.close()
    sites.wait_until_all_closed()
    sites.connect()


def test_a_datagram_takes_half_a_round_trip_and_a_cut_loses_it_for_good(sites):
    sender, receiver = sites.datagram_ends()
    sites.cut()
    sender.send(b"lost")
    assert_silent(receiver)
    sites.heal()
    began = time.monotonic()
    sender.send(b"later")
    assert receiver.recv(100) == b"later"
    assert time.monotonic() - began >= ROUND_TRIP_S / 2


def test_datagrams_are_lost_at_the_rate_of_the_link(make_sites):
    sites = make_sites(25)
    sender, receiver = sites.datagram_ends()
    for number in range(100):
        sender.send(bytes([number]))
    eventually(lambda: relay_report(sites.folder.path).messages == 100)
    lost = relay_report(sites.folder.path).lost_segments
    assert 10 < lost < 40
    assert len({receiver.recv(1) for _ in range(100 - lost)}) == 100 - lost
    assert_silent(receiver)
