"""A stock websocket client at the consoles of a lab's fake and real guests."""

import re
import time
from contextlib import suppress

import psutil
import pytest
import websocket

from skerry.lab.client import SERVERS
from tests.agent.machines import need_real_guests
from tests.lab.crowding import needs_two_cores, start_workers
from tests.lab.guests import AGENT, MACHINE, SITE, Guests
from tests.lab.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.slow


class Console:
    def __init__(self, client, server_id):
        asked = {"remote_console": {"protocol": "serial", "type": "serial"}}
        reply = client.send("POST", f"{SERVERS}/{server_id}/remote-consoles", asked)
        self.url = reply.expect(200).json["remote_console"]["url"]
        self.socket = websocket.create_connection(self.url, PATIENCE_S, http_no_proxy=["*"])

    def run(self, command, until):
        self.socket.send(command + "\r")
        output = b""
        while until.encode() not in output:
            piece = self.socket.recv()
            assert piece, f"it closed after {output!r}"
            output += piece
        return output.decode()

    def closing(self):
        """The code and the reason."""
        while (frame := self.socket.recv_data())[0] != websocket.ABNF.OPCODE_CLOSE:
            pass
        self.socket.shutdown()
        return int.from_bytes(frame[1][:2]), frame[1][2:].decode()


def test_a_fake_guest_answers_across_the_wan_and_no_file_has_the_secret(make_real_fleet):
    fleet = make_real_fleet(sites=2)
    tenant = fleet.new_tenant("typists")
    server_id = tenant.boot(SITE)
    console = Console(tenant.at("site-002"), server_id)
    console.run("hostname", server_id)
    with pytest.raises(websocket.WebSocketBadStatusException, match="403"):
        websocket.create_connection(console.url, PATIENCE_S, http_no_proxy=["*"])
    pasted = "0123456789" * 30_000
    assert console.run(pasted, "fake$").startswith(pasted + "\r\n")
    tenant.delete(SITE, server_id)
    assert console.closing()[0] == 1000

    def files_with(text):
        files = (path for path in fleet.lab.folder.path.rglob("*") if path.is_file())
        return [path for path in files if text.encode() in path.read_bytes()]

    fleet.lab.down()
    assert files_with("remote-consoles") and not files_with(console.url[-32:])


@needs_two_cores
def test_a_worker_carries_a_console_and_says_when_its_node_stops(make_real_fleet):
    fleet, node = make_real_fleet(sites=1), f"{SITE}/node-1"
    tenant, pid = fleet.new_tenant("typists"), fleet.node(node)["pid"]
    server_id = tenant.boot(SITE)
    workers = start_workers(pid, fleet.api(node))
    console = Console(tenant.at(node), server_id)
    peers = [held.raddr for worker in workers for held in worker.net_connections()]
    assert console.socket.sock.getsockname() in peers
    console.run("hostname", server_id)
    psutil.Process(pid).terminate()
    assert console.closing()[0] == 1001


@pytest.fixture
def guests(make_real_fleet):
    need_real_guests()
    return Guests(make_real_fleet(sites=1, hosts=1, driver="libvirt"))


def shell(guests, server_id):
    console = Console(guests.tenant.at(SITE), server_id)
    console.run("", "# ")
    console.run("echo $((6 * 7000))", "42000")
    return console


def test_a_real_guest_has_a_shell_and_a_log_whatever_happens_to_its_agent(guests):
    server_id = guests.boot()
    first, second = shell(guests, server_id), shell(guests, server_id)
    assert first.closing() == (1000, "Another client has opened this console.")
    assert guests.console(server_id).count("42000") == 2
    numbers = "\r\n".join(map(str, range(1, 5001)))
    assert numbers in second.run("seq 5000", "4999\r\n5000")
    second.run("sleep 1; seq 20000; echo un$((1 + 1))heard", "heard")
    guests.lab.kill(AGENT)
    assert second.closing() == (1000, "The server's host does not answer.")
    guests.lab.start(AGENT)
    guests.wait_for(server_id, "ACTIVE", "un2heard")
    third = shell(guests, server_id)
    guests.act(server_id, "os-stop").expect(202)
    assert third.closing()[0] == 1000


def test_a_real_guest_that_reads_nothing_leaves_no_threads_at_its_agent(guests):
    server_id = guests.boot()
    agent = psutil.Process(guests.lab.processes(AGENT)[0].pid)
    console = shell(guests, server_id)
    threads, files = agent.num_threads(), agent.num_fds()
    guests.act(server_id, "pause").expect(202)
    guests.wait_for(server_id, "PAUSED")
    for _ in range(4):
        console.socket.send(" " * 600_000)
        time.sleep(6)  # Until every buffer on the way is full.
        console = Console(guests.tenant.at(SITE), server_id)
    eventually(lambda: agent.num_threads() <= threads + 1 and agent.num_fds() <= files + 3)
    guests.act(server_id, "unpause").expect(202)
    console.run("\recho $((6 * 8000))", "48000")


class Chatter:
    """A guest that prints for ever, with a console open."""

    def __init__(self, guests):
        self._guests = guests
        self._id = guests.launch("#!/bin/sh\nseq 1000000000 2000000000 &")
        guests.wait_for(self._id, "ACTIVE", "\n10000")
        self.outwrite_every_buffer()
        self._console, self._before = Console(guests.tenant.at(SITE), self._id), self._last_number()
        self._console.socket.recv()

    def _last_number(self):
        return int(re.findall(r"(\d{10})\n", self._guests.console(self._id))[-1])

    def _log_size(self):
        logs = self._guests.directory.glob("*/console.log*")
        try:
            return sum(path.stat().st_size for path in logs)
        except FileNotFoundError:  # The log rotates once in this test.
            return self._log_size()

    def outwrite_every_buffer(self):
        enough = self._log_size() + (400 << 10)
        eventually(lambda: self._log_size() > enough)

    def outlast_a_frozen_daemon(self):
        below = psutil.Process(self._guests.lab.processes(MACHINE)[0].pid).children(recursive=True)
        (daemon,) = (each for each in below if each.name() == "libvirtd")
        daemon.suspend()
        try:
            self.outwrite_every_buffer()
        finally:
            daemon.resume()

    def outlast_the_agent(self):
        lab = self._guests.lab
        lab.pause(AGENT)
        self.outwrite_every_buffer()
        relays = psutil.Process(lab.processes(AGENT)[0].pid).children()
        assert relays
        lab.kill(AGENT)
        for relay in relays:
            with suppress(psutil.NoSuchProcess):
                eventually(lambda relay=relay: relay.status() == psutil.STATUS_ZOMBIE)
        self.outwrite_every_buffer()
        lab.start(AGENT)
        self._guests.wait_for(self._id, "ACTIVE", "\n10")
        assert self._last_number() > self._before


def test_a_chatty_real_guest_waits_for_nobody(guests):
    chatter = Chatter(guests)
    chatter.outlast_a_frozen_daemon()
    chatter.outlast_the_agent()


def test_a_real_guest_gets_a_long_paste_though_its_console_is_closed_and_opened_again(guests):
    console = shell(guests, server_id := guests.boot())
    console.run("stty -echo; echo re$((1 + 1))ady; sleep 5; head -n 1000 | wc -c", "re2ady")
    console.socket.send(("x" * 99 + "\r") * 1000)
    console.socket.close(timeout=PATIENCE_S)
    Console(guests.tenant.at(SITE), server_id)
    guests.wait_for(server_id, "ACTIVE", "100000")


def test_a_console_outlasts_libvirts_log_daemon(guests):
    console = shell(guests, guests.boot())
    below = psutil.Process(guests.lab.processes(MACHINE)[0].pid).children(recursive=True)
    (daemon,) = (each for each in below if each.name() == "virtlogd")
    daemon.kill()
    with suppress(psutil.NoSuchProcess):
        eventually(lambda: daemon.status() == psutil.STATUS_ZOMBIE)
    console.socket.settimeout(10)  # Less than the time between the endpoint's pings.
    console.run("echo $((6 * 8000))", "48000")
