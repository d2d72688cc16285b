"""What one tenant sends all at once neither holds up a node nor gets others refused."""

import tracemalloc

import pytest

from simulation.fleet.client import COMPUTE, IMAGE_ID
from simulation.fleet.fleet import PASSWORD
from simulation.world.cores import Meter
from skerry.api.gateway import Gateway
from skerry.runtime import door

GROUPS = f"{COMPUTE}/os-server-groups"
# Only replies take time.
RENDERED_BYTES_PER_S = 50e6


@pytest.mark.parametrize(
    ("home", "query"),
    [("site-001", ""), ("site-004", ""), ("site-001", "availability_zone=site-001")],
    ids=["from the index", "its own", "from their site"],
)
def test_a_burst_of_large_listings_does_not_freeze_their_node(make_fleet, monkeypatch, home, query):
    finish, meter = Gateway._finish, Meter()

    def count(gateway, visit, response):
        meter.spent_s += len(response.body) / RENDERED_BYTES_PER_S
        finish(gateway, visit, response)

    monkeypatch.setattr(Gateway, "_finish", count)
    fleet = make_fleet(sites=4, replicas=1)
    metadata = dict.fromkeys(map(str, range(100)), "x" * 255)
    fleet.tenant.launch(site=home, min_count=30, metadata=metadata).expect(202)
    other = fleet.new_tenant("other")
    other.launch(site="site-002", min_count=2, metadata=metadata).expect(202)
    fleet.world.run_for(5)
    tenant = fleet.tenant.at(node := fleet.leader("site-004"))
    node.run_on(meter)
    calls = [tenant.begin("GET", f"{COMPUTE}/servers/detail?{query}") for _ in range(300)]
    fleet.world.run_until(lambda: any(call.done for call in calls))
    began = fleet.world.now
    assert len(other.at(node).list().expect(200).json["servers"]) == 2
    assert fleet.world.now - began < 1
    fleet.world.run_until(lambda: all(call.done for call in calls))
    assert node.loop.thread.longest_turn_s < 1
    for reply in (call.result().expect(200, 429) for call in calls):
        if reply.status == 200:
            assert reply.headers["skerry-unavailable-sites"] == "0"
            assert reply.body.count(b'"metadata"') == 30


def test_a_storm_of_one_users_logins_leaves_room_for_anothers(make_fleet, monkeypatch):
    fleet = make_fleet(sites=1)
    fleet.new_tenant("other")
    monkeypatch.setattr(door, "MAX_WAITING", 16)
    storm = [fleet.anonymous.begin_login("demo", PASSWORD, "demo") for _ in range(100)]
    other = fleet.anonymous.begin_login("other", PASSWORD, "other")
    assert 429 in {login.result().status for login in storm}
    other.result().expect(201)


@pytest.mark.slow
def test_lists_of_a_large_group_do_not_hold_all_its_servers(make_fleet):
    hosts = {"host_vcpus": 10**4, "host_ram_mb": 10**8, "host_disk_gb": 10**6}
    fleet = make_fleet(sites=2, replicas=1, **hosts)
    tenant = fleet.new_tenant("large", instances=-1, cores=-1, ram=-1).at("site-001")
    group = {"server_group": {"name": "all", "policy": "soft-affinity"}}
    group_id = tenant.post(GROUPS, group).expect(200).json["server_group"]["id"]
    server = {
        "name": "a",
        "flavorRef": "c1",
        "imageRef": IMAGE_ID,
        "networks": "none",
        "min_count": 500,
    }
    for _ in range(12):
        launch = {"server": server, "os:scheduler_hints": {"group": group_id}}
        tenant.post(f"{COMPUTE}/servers", launch).expect(202)
    fleet.world.run_for(20)
    path = f"{GROUPS}/{group_id}"
    assert len(tenant.get(path).expect(200).json["server_group"]["members"]) == 6000
    tracemalloc.start()
    try:
        for call in [tenant.begin("GET", path) for _ in range(10)]:
            call.result().expect(200)
        assert tracemalloc.get_traced_memory()[1] < 40 << 20
    finally:
        tracemalloc.stop()
