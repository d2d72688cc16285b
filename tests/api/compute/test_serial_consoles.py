"""Serial consoles of fake guests, from the URL to each way in which one ends."""

import asyncio

import pytest
from msgspec.structs import replace
from wsproto import events

from skerry.agent import agent
from skerry.agent.fake_serial import FakePort
from skerry.agent.serial_port import GAP, MAX_BACKLOG_BYTES
from skerry.api.compute import serial_consoles
from skerry.compute.serial import switchboard
from skerry.compute.serial.protocol import OPEN
from skerry.runtime.errors import Conflict
from tests.api.compute.terminal import HANDSHAKE, SERIAL, Terminal, ask, connect, url_of

HOME, FAR = "site-001", "site-002"


@pytest.fixture
def tenant(fleet):
    return fleet.tenant.at(HOME)


@pytest.fixture
def server(tenant):
    return tenant.boot(site=HOME)


def test_every_endpoint_reaches_the_guest(fleet, tenant, server):
    for node in (*fleet.nodes(HOME), FAR):
        assert connect(tenant.at(node), server).run("hostname") == [server]


def test_each_microversion_has_one_way_to_ask(tenant, server):
    old, new, kind = tenant.using("2.5"), tenant.using("2.6"), {"type": "serial"}
    console = old.act(server, "os-getSerialConsole", kind).expect(200).json["console"]
    assert Terminal(tenant, console.pop("url")).run("echo é") == ["é"] and console == kind
    console = ask(new, server).expect(200).json["remote_console"]
    assert console.pop("url").startswith("ws://site-001.") and console == SERIAL
    ask(old, server).expect(404)
    new.act(server, "os-getSerialConsole", kind).expect(404)


def test_other_kinds_of_console_are_refused_with_the_one_that_there_is(tenant, server):
    for reply in (
        ask(tenant, server, {"protocol": "vnc", "type": "novnc"}).expect(501),
        tenant.using("2.1").act(server, "os-getVNCConsole", {"type": "novnc"}).expect(501),
        ask(tenant, server, {"protocol": "vnc", "type": "serial"}).expect(400),
        tenant.using("2.1").act(server, "os-getSerialConsole", {"type": "novnc"}).expect(400),
    ):
        assert b"serial" in reply.body


def test_a_url_works_once_for_its_own_server_and_not_for_long(fleet, tenant, server):
    other = tenant.boot(site=HOME)
    url, late = url_of(tenant, server), url_of(tenant, server)
    for wrong in (url.replace(server, other), url[:-32] + "0" * 32, url[:-1], url.split("?")[0]):
        assert Terminal(tenant, wrong).response.status == 403
    fleet.world.run_for(switchboard.SECRET_LIFE_S - 5)
    terminal = Terminal(tenant, url)
    assert Terminal(tenant, url).response.status == 403
    fleet.world.run_for(30)
    assert Terminal(tenant, late).response.status == 403
    assert terminal.run("echo still") == ["still"]


def test_a_bad_handshake_does_not_spend_the_url(tenant, server):
    url = url_of(tenant, server)
    for change, status in (
        ({"Connection": "close"}, 426),
        ({"Upgrade": "h2c"}, 400),
        ({"Sec-WebSocket-Version": "8"}, 400),
        ({"Sec-WebSocket-Protocol": "é"}, 400),
        ({"Host": "xn--a"}, 400),
    ):
        assert Terminal(tenant, url, HANDSHAKE | change).response.status == status
    head = Terminal(tenant, url, HANDSHAKE | {"Sec-WebSocket-Protocol": "binary, base64"}).head
    # RFC 6455 gives this answer to the key.
    assert b": s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n" in head and b"Protocol: binary\r\n" in head


def test_a_revoked_token_ends_its_console_and_its_urls(tenant, server):
    terminal, url = connect(tenant, server), url_of(tenant, server)
    tenant.delete("/identity/v3/auth/tokens", {"X-Subject-Token": tenant.token}).expect(204)
    assert "token" in terminal.reason()
    assert Terminal(tenant, url).response.status == 401


def test_it_lasts_as_long_as_its_token_at_a_site_whose_disks_are_full(fleet, tenant, server):
    terminal, url, admin = connect(tenant, server), url_of(tenant, server), fleet.admin.at(FAR)
    for node in fleet.followers(HOME):
        node.drive.full = True
    fleet.world.run_for(20)
    assert terminal.run("echo on") == ["on"]
    admin.delete(f"/identity/v3/users/{tenant.user_id}").expect(204)
    assert "token" in terminal.reason(within_s=5)
    assert Terminal(tenant.at(FAR), url).response.status == 401


def test_only_an_admins_lock_keeps_the_tenant_out(fleet, tenant, server):
    tenant.act(server, "lock").expect(202)
    terminal = connect(tenant, server)
    fleet.admin.act(server, "lock").expect(202)
    assert "locked" in terminal.reason()
    ask(tenant, server).expect(409)
    assert connect(fleet.admin, server).run("hostname") == [server]


@pytest.mark.parametrize("action", ["os-stop", "suspend", "migrate", "forceDelete", "reboot"])
def test_it_closes_when_its_guest_goes(fleet, tenant, server, action):
    terminal, other = connect(tenant, server), connect(tenant, tenant.boot(site=HOME))
    fleet.admin.act(server, action, {"type": "HARD"} if action == "reboot" else None).expect(202)
    assert any(word in terminal.reason() for word in ("stopped", "not running", "moved", "deleted"))
    assert terminal.closing.code == 1000 and other.run("echo on") == ["on"]
    if action in ("migrate", "reboot"):
        assert connect(tenant, server).run("hostname") == [server]
    else:
        ask(tenant, server).expect(404 if action == "forceDelete" else 409)


def test_a_paused_guest_gets_what_was_typed_unless_it_stays_paused(tenant, server):
    terminal = connect(tenant, server)
    tenant.act(server, "pause").expect(202)
    tenant.wait_for(server, "PAUSED")
    assert terminal.run("echo late", 20) == []
    tenant.act(server, "unpause").expect(202)
    assert "late" in terminal.run("")
    tenant.act(server, "pause").expect(202)
    tenant.wait_for(server, "PAUSED")
    terminal.type("x")
    assert "guest has not read" in terminal.reason(35)


@pytest.mark.parametrize("reopens", [False, True])
def test_a_slow_guest_gets_all_that_was_typed_before_a_close(
    fleet, tenant, server, monkeypatch, reopens
):
    pasted, got = b"0123456789" * 1200, bytearray()

    async def write_slowly(_, data):
        await asyncio.sleep(3 if reopens else 8)
        got.extend(data)

    monkeypatch.setattr(FakePort, "write", write_slowly)
    terminal = connect(tenant, server)
    terminal.type(pasted)
    terminal.feed(terminal.wire.send(events.CloseConnection(1000)))
    fleet.world.run_until(lambda: terminal.closing)
    assert terminal.closing.reason == ""
    if reopens:
        connect(tenant, server).type(b"next")
    fleet.world.run_for(20)
    assert got == pasted + b"next" * reopens


def test_a_close_says_so_if_the_guest_did_not_take_what_was_typed(tenant, server):
    terminal = connect(tenant, server)
    tenant.act(server, "pause").expect(202)
    tenant.wait_for(server, "PAUSED")
    terminal.type(bytes(12_000))
    terminal.feed(terminal.wire.send(events.CloseConnection(1000)))
    assert "guest has not read" in terminal.reason(35)


@pytest.mark.parametrize("paused_s", [20, 40])
def test_a_close_that_gave_no_reason_loses_no_input(fleet, tenant, server, monkeypatch, paused_s):
    got = bytearray()

    async def write_late(_, data):
        await asyncio.sleep(paused_s)
        got.extend(data)

    monkeypatch.setattr(FakePort, "write", write_late)
    terminal = connect(tenant, server)
    terminal.type(b"last words")
    terminal.feed(terminal.wire.send(events.CloseConnection(1000)))
    fleet.world.run_until(lambda: terminal.closing)
    fleet.world.run_for(paused_s + 5)
    assert terminal.closing.reason or got == b"last words"


def test_of_two_that_open_at_once_the_winner_opens_the_port_last(
    fleet, tenant, server, monkeypatch
):
    delays, opened, open_port = [1.0, 0.1], [], FakePort.open

    async def open_slowly(port, output):
        await asyncio.sleep(delay := delays.pop(0))
        opened.append(delay)
        await open_port(port, output)

    async def open_first():
        with pytest.raises(Conflict, match="Another client"):
            await node.program.homes.rpc.call_group(HOME, OPEN, first.partition("=")[2], 5)

    node, first, second = fleet.leader(FAR), url_of(tenant, server), url_of(tenant, server)
    monkeypatch.setattr(FakePort, "open", open_slowly)
    losing = node.begin(open_first())
    fleet.world.run_until(lambda: len(delays) == 1)
    assert Terminal(tenant, second).run("echo mine") == ["mine"]
    losing.result()
    assert opened == [1.0, 0.1]


def test_a_new_client_takes_over(tenant, server):
    first, second = connect(tenant, server), connect(tenant.at(FAR), server)
    assert "Another client" in first.reason()
    assert second.run("echo mine") == ["mine"] and first.output == b""


def test_a_dead_agent_closes_it(fleet, tenant, server):
    terminal = connect(tenant, server)
    fleet.agent(HOME).kill()
    assert b"does not answer" in ask(tenant, server).expect(409).body
    assert "does not answer" in terminal.reason(8)
    fleet.agent(HOME).start()
    assert connect(tenant, server).run("hostname") == [server]


def test_a_dead_leader_closes_it(fleet, tenant, server):
    far = tenant.at(FAR)
    terminal = connect(far, server)
    fleet.leader(HOME).kill()
    assert "new URL" in terminal.reason(15)
    assert connect(far, server).run("hostname") == [server]


def test_a_cut_site_serves_its_own_consoles(fleet, tenant, server):
    near, far = connect(tenant, server), connect(tenant.at(FAR), tenant.boot(site=HOME))
    fleet.cut(HOME)
    assert "cannot be reached" in far.reason(15)
    ask(tenant.at(FAR), server).expect(503)
    fleet.world.run_for(60)
    assert near.run("hostname") == connect(tenant, server).run("hostname") == [server]


def test_short_cuts_lose_and_double_nothing(fleet, tenant, server):
    terminal = connect(tenant.at(FAR), server)
    typed = b" ".join(b"%d" % number for number in range(40_000))
    terminal.type(typed)
    for _ in range(4):
        fleet.world.run_for(0.3)
        fleet.cut(HOME)
        fleet.world.run_for(4.5)
        fleet.heal()
        seen = len(terminal.output)
        assert seen < len(typed)
        fleet.world.run_until(lambda seen=seen: len(terminal.output) > seen + 20_000)
    fleet.world.run_for(20)
    assert terminal.output == typed


def test_a_slow_reader_loses_the_oldest_output_and_holds_up_nobody(fleet, tenant, server):
    slow, other = connect(tenant, server), connect(tenant, tenant.boot(site=HOME))
    slow.at_endpoint(slow.socket.pause_writing)
    assert slow.run("seq 99999", 15) == [] and other.run("echo on", 0.1) == ["on"]
    slow.at_endpoint(slow.socket.resume_writing)
    fleet.world.run_for(5)
    assert GAP in slow.output and b"\r\n99999\r\n" in slow.output
    assert len(slow.output) < MAX_BACKLOG_BYTES
    slow.at_endpoint(slow.socket.pause_writing)
    slow.type("x")
    assert "read nothing" in slow.reason(35)


def test_a_flood_of_frames_is_read_a_little_at_a_time(fleet, tenant, server):
    terminal = connect(tenant, server)
    terminal.feed(terminal.wire.send(events.Ping(b"p")) * 2000)
    assert terminal.is_paused and len(terminal.others) < 200
    fleet.world.run_for(2)
    assert not terminal.is_paused and terminal.others == [events.Pong(b"p")] * 2000


def test_a_malformed_frame_closes_it(tenant, server):
    terminal = connect(tenant, server)
    terminal.feed(b"\x82\x01x")
    assert terminal.closing.code == 1002 and terminal.is_closed


def test_a_silent_client_is_pinged_and_then_let_go(fleet, tenant, server):
    terminal = connect(tenant, server)

    def sweep_after(seconds):
        fleet.world.run_for(seconds)
        terminal.at_endpoint(lambda: terminal.socket.expire(asyncio.get_running_loop().time()))

    sweep_after(30)
    terminal.feed(terminal.wire.send(terminal.others.pop().response()))
    sweep_after(100)
    assert terminal.closing is None
    sweep_after(30)
    assert "no ping" in terminal.reason()
    sweep_after(5)
    assert terminal.is_closed


def test_open_consoles_are_bounded_and_a_closed_one_makes_room(fleet, tenant, monkeypatch):
    monkeypatch.setattr(switchboard, "MAX_LINES", (2, 3))
    stranger = fleet.new_tenant("other").at(HOME)
    own = [tenant.boot(site=HOME) for _ in range(3)]
    theirs = [stranger.boot(site=HOME) for _ in range(2)]
    first, _ = connect(tenant, own[0]), connect(tenant, own[1])
    assert Terminal(tenant, url := url_of(tenant, own[2])).response.status == 429
    connect(stranger, theirs[0])
    assert Terminal(stranger, url_of(stranger, theirs[1])).response.status == 429
    connect(tenant, own[1])
    first.feed(first.wire.send(events.CloseConnection(1000)))
    fleet.world.run_for(0.2)
    assert Terminal(tenant, url).run("hostname") == [own[2]]


def test_an_endpoint_bounds_its_own_too(tenant, server, monkeypatch):
    monkeypatch.setattr(serial_consoles, "MAX_SOCKETS_A_PROJECT", 1)
    connect(tenant, server)
    far = tenant.boot(site=FAR)
    assert Terminal(tenant, url_of(tenant, far)).response.status == 429
    assert connect(tenant.at(FAR), far).run("hostname") == [far]


def test_a_projects_newest_urls_push_out_only_its_own(fleet, tenant, server, monkeypatch):
    monkeypatch.setattr(switchboard, "MAX_SECRETS", (2, 10))
    stranger = fleet.new_tenant("other").at(HOME)
    urls = [url_of(stranger, stranger.boot(site=HOME)), *(url_of(tenant, server) for _ in range(3))]
    assert [Terminal(tenant, url).response.status for url in urls] == [101, 403, 101, 101]


def test_a_dead_endpoint_leaves_nothing_behind(fleet, tenant, server, monkeypatch):
    monkeypatch.setattr(switchboard, "MAX_LINES", (1, 1))
    connect(tenant.at(FAR), server)
    fleet.endpoint(FAR).kill()
    fleet.world.run_for(15)
    assert not fleet.agent(HOME).program._serial._lines
    connect(tenant, tenant.boot(site=HOME))


def test_an_old_agent_is_named_as_the_cause(make_fleet, monkeypatch):
    new = agent.Greeting
    monkeypatch.setattr(agent, "Greeting", lambda **said: replace(new(**said), has_serial=False))
    tenant = make_fleet().tenant
    assert b"agent is too old" in ask(tenant, tenant.boot()).expect(409).body


def test_an_old_site_is_named_as_the_cause(make_fleet, monkeypatch):
    monkeypatch.setattr("skerry.compute.service.Switchboard", lambda *_: None)
    tenant = make_fleet().tenant
    assert b"Finish the upgrade" in ask(tenant, tenant.boot()).expect(503).body
