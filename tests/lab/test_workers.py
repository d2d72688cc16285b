"""API workers as real processes."""

import http.client
from urllib.parse import urlsplit

import psutil
import pytest

from skerry.lab.bench.usage import cpu_seconds_of
from skerry.lab.status import lab_status
from tests.lab.crowding import needs_two_cores, start_workers
from tests.lab.waiting import eventually

pytestmark = [pytest.mark.slow, needs_two_cores]
NODE = "site-001/node-1"


@pytest.fixture
def fleet(make_real_fleet):
    return make_real_fleet(sites=1)


def crowd_the_node(fleet):
    return start_workers(fleet.node(NODE)["pid"], fleet.api(NODE))


def is_gone(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_connection_from_before_the_crowd_moves_to_a_worker_with_no_error(fleet):
    address = urlsplit(fleet.api(NODE))
    client = http.client.HTTPConnection(address.hostname, address.port)

    def ask():
        client.request("GET", "/compute/v2.1/flavors", headers={"X-Auth-Token": fleet.admin.token})
        reply = client.getresponse()
        assert reply.status == 200 and reply.read()

    def holds_the_connection(process):
        peers = [held.raddr for held in process.net_connections()]
        return client.sock is not None and client.sock.getsockname() in peers

    ask()
    node = psutil.Process(fleet.node(NODE)["pid"])
    assert holds_the_connection(node)
    workers = crowd_the_node(fleet)
    ask()
    ask()
    assert sum(map(holds_the_connection, workers)) == 1 and not holds_the_connection(node)
    assert set(lab_status(fleet.lab, NODE)["nodes"][0]["workers"]) >= {w.pid for w in workers}
    assert cpu_seconds_of(node.pid) > sum(node.cpu_times()[:2]) + 0.1


def test_a_killed_node_leaves_no_worker_behind_even_a_frozen_one(fleet):
    workers = crowd_the_node(fleet)
    workers[0].suspend()
    fleet.lab.kill(NODE)
    eventually(lambda: all(map(is_gone, workers)))
    fleet.lab.start(NODE)
    fleet.new_tenant("after").boot(NODE)


def test_a_node_that_is_quiet_again_stops_its_workers_and_serves_on(fleet):
    workers, tenant = crowd_the_node(fleet), fleet.new_tenant("quiet")
    server_id = tenant.boot(NODE)
    eventually(lambda: not any(worker.is_running() for worker in workers))
    tenant.delete(NODE, server_id)
