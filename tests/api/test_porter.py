"""Requests that are turned away before they are parsed, through a node's real HTTP server."""

import asyncio

import msgspec
import pytest

from simulation.fleet.client import COMPUTE
from skerry.api.porter import NEW_FOR_S
from skerry.api.server import HttpServer, _Connection
from skerry.runtime.charges import Ticket
from skerry.runtime.lanes import CHANGE, ENOUGH, GLANCE, READ, Gate, Lane

SITE = "site-001"


class Wire(asyncio.Transport):
    def __init__(self):
        super().__init__()
        self.replies = []

    def set_write_buffer_limits(self, **_):
        pass

    def is_closing(self):
        return False

    def write(self, data):
        self.replies.append(data)


@pytest.fixture
def node(fleet):
    node = fleet.leader(SITE)
    api, node.parsed, wire = node.program.api, [], Wire()

    def handle(request, respond):
        node.parsed.append(request)
        api.handle(request, respond)

    def connect():
        (server := HttpServer(handle, "http://node")).employ(api.porter)
        connection = _Connection(handle, "http://node", server._connections)
        connection.connection_made(wire)
        return connection

    def send(client, call, lines="", body=""):
        head = f"{call} HTTP/1.1\r\nHost: node\r\nX-Auth-Token: {client.token}\r\n{lines}"
        node.parsed.clear()
        request = f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()
        node.call(connection.data_received, request)
        fleet.world.run_until(lambda: wire.replies)
        return wire.replies.pop()

    connection, node.send = node.call(connect), send
    return node


def overrun(node, project_id, kind):
    """Its lane holds all that it may, and is never served."""
    door = node.program.homes.rpc.door
    lane = door._lanes[project_id, kind] = Lane(project_id, kind, Gate(1, 1), 0.0)
    door._overrun(lane)
    lane.waiting.extend([(Ticket(project_id, False, 0.0), None)] * ENOUGH)
    lane.gate.waiting, door.is_shutting = ENOUGH, True


@pytest.mark.parametrize(
    ("kind", "call"),
    [
        (GLANCE, "GET /servers/{id}"),
        (READ, "GET /servers/detail?limit=5"),
        (CHANGE, "POST /servers"),
    ],
)
def test_an_overrun_lane_refuses_unparsed_and_only_its_own_project(fleet, node, kind, call):
    other, old = fleet.new_tenant("other"), fleet.tenant.boot(site=SITE)
    call = call.format(id=old).replace(" ", f" {COMPUTE}")
    fleet.world.run_for(NEW_FOR_S)
    before = [node.send(client, call)[:12] for client in (fleet.tenant, other)]
    overrun(node, fleet.tenant.project_id, kind)
    head, _, body = node.send(fleet.tenant, call).partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 429") and not node.parsed
    assert b"Retry-After: 1\r\n" in head and head.endswith(b"Content-Length: %d" % len(body))
    assert "Nothing was done" in msgspec.json.decode(body)["overLimit"]["message"]
    assert node.send(other, call)[:12] == before[1]
    assert node.runtime.counts["requests_shed"] == 1


def test_a_poll_of_a_new_server_and_a_delete_pass_an_overrun_lane(fleet, node):
    path = f"{COMPUTE}/servers/{fleet.tenant.boot(site=SITE)}"
    node.send(fleet.tenant, f"GET {path}")
    for kind in (GLANCE, READ, CHANGE):
        overrun(node, fleet.tenant.project_id, kind)
    assert node.send(fleet.tenant, f"GET {path}").startswith(b"HTTP/1.1 200")
    assert node.send(fleet.tenant, f"DELETE {path}").startswith(b"HTTP/1.1 204")


def test_a_launch_with_a_new_key_is_known_and_keeps_its_own_key(fleet, node):
    call = f"POST {COMPUTE}/servers"
    for lines, key in [
        ("Idempotency-Key: a\r\n", "a"),
        ("idempotency-key: b\r\n", "b"),
        ("", None),
        ("Idempotency-Key: c\r\nIdempotency-Key: d\r\n", "c, d"),
        ("Idempotency-Key:  e \r\n", "e"),
        ("Idempotency-Key: f\r\nIdempotency-Key:  e \r\n", "f, e"),
    ] * 2:
        node.send(fleet.tenant, call, lines, "{}")
        assert node.parsed[0].headers.get("idempotency-key") == key
    overrun(node, fleet.tenant.project_id, CHANGE)
    reply = node.send(fleet.tenant, call, "Idempotency-Key: new\r\n", "{}")
    assert reply.startswith(b"HTTP/1.1 429") and not node.parsed
