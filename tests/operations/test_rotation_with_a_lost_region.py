"""Trustees' copies are signed under the fleet's authority, which must outlast a lost signer."""

import pytest

from skerry.directory.placement import home_of
from skerry.net.topology import Topology
from skerry.operator.install.register import Register
from tests.lab.waiting import eventually

pytestmark = pytest.mark.slow

# In this fleet it is the home of no other group's record, so the fleet map changes without it.
LOST = "region-03"
NETWORKS = "/network/v2.0/networks"


def test_the_old_authority_lasts_until_a_lost_region_is_rehomed(make_desk):
    desk = make_desk(sites=4, regions=3, hosts=1)
    with Register(desk.folder.fleet) as register:
        topology = Topology(register.groups())
    names = (f"tenant-{number}" for number in range(100))
    name = next(each for each in names if home_of(topology, each).name == LOST)
    tenant = desk.fleet.new_tenant(name).at("site-001")
    made = tenant.send("POST", NETWORKS, {"network": {"name": "kept"}}).expect(201).json["network"]
    desk.lab.kill(LOST)

    said = desk.refusal("rotate", "authority", "--abandon-unreachable", "--wait", 2)
    desk.run("region", "rehome", LOST, "--yes")
    path = f"{NETWORKS}/{made['id']}"
    eventually(lambda: (reply := tenant.get(path)).status != 503 and reply).expect(200)
    assert f"Stopped waiting for {LOST}" in said

    # The heir takes no change of the fleet map until it has counted what the lost one gave out.
    eventually(lambda: desk.attempt("rotate", "authority").returncode == 0)
    eventually(lambda: (reply := tenant.get(path)).status != 503 and reply).expect(200)


def test_a_region_that_was_only_stopped_comes_back_and_is_rotated(make_desk):
    desk = make_desk(sites=4, regions=3, hosts=1)
    desk.lab.kill(LOST)
    said = desk.refusal("rotate", "authority", "--abandon-unreachable", "--wait", 2)
    assert f"Stopped waiting for {LOST}" in said
    desk.lab.start(LOST)
    desk.until_well(LOST)
    assert desk.run("rotate", "authority")["failures"] == {}
