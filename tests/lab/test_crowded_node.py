"""hashicorp/nomad#17180: a cap on connections also shut out the servers' own heartbeats."""

import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

import psutil
import pytest

from skerry.api.server import MAX_CONNECTIONS
from skerry.lab.status import lab_status
from skerry.node.process import allow_many_files
from tests.lab.waiting import eventually


@pytest.mark.slow
def test_peers_and_agents_reconnect_to_a_leader_whose_api_is_full(make_real_fleet):
    allow_many_files()
    fleet = make_real_fleet(sites=2)
    tenant, leader = fleet.new_tenant("crowded"), fleet.leader("site-001")
    far = tenant.boot("site-002")
    address, process = urlsplit(fleet.api(leader)), psutil.Process(fleet.node(leader)["pid"])
    with ExitStack() as crowd:
        for _ in range(MAX_CONNECTIONS + 500):
            client = crowd.enter_context(socket.create_connection((address.hostname, address.port)))
            client.sendall(b"GET /healthz HTTP/1.1\r\nHost: crowd\r\n\r\n")
        eventually(lambda: MAX_CONNECTIONS * 0.9 < process.num_fds() < MAX_CONNECTIONS + 100)

        follower = next(n for n in ("site-001/node-1", "site-001/node-2") if n != leader)
        others = [p.name for p in fleet.lab.processes() if p.role in ("agent", "region")]
        fleet.lab.kill(follower, *others)
        fleet.lab.start(follower, *others)
        fleet.wait_until_healthy()
        near = tenant.boot(follower)
        eventually(lambda: tenant.statuses(leader) == {near: "ACTIVE", far: "ACTIVE"})
        eventually(lambda: tenant.statuses("site-002") == {near: "ACTIVE", far: "ACTIVE"})
        assert lab_status(fleet.lab, leader)["nodes"][0]["leader"]
