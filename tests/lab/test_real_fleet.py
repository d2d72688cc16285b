"""The main job, and its promises under faults, on real processes, sockets and disks."""

import os
import shutil
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from skerry.lab import launch
from skerry.lab.client import SERVERS
from skerry.lab.demo import run_demo
from skerry.runtime.errors import SkerryError
from tests.lab.real_fleet import Tenant
from tests.lab.waiting import eventually

LAUNCHES_EACH_SIDE_OF_A_FAULT = 30


class Load:
    """Launches through those nodes for as long as the block runs, and remembers the answers."""

    def __init__(self, tenant: Tenant, nodes: list[str]) -> None:
        self.acknowledged: list[str] = []
        self.failures: list[object] = []
        self._stop = threading.Event()
        self._threads = [threading.Thread(target=self._run, args=(tenant, n)) for n in nodes]

    def __enter__(self) -> "Load":
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        for thread in self._threads:
            thread.join()

    def wait_for_more(self) -> None:
        enough = len(self.acknowledged) + LAUNCHES_EACH_SIDE_OF_A_FAULT
        eventually(lambda: len(self.acknowledged) >= enough or self.failures)
        assert self.failures == []

    def _run(self, tenant: Tenant, node: str) -> None:
        while not self._stop.wait(0.02):
            try:
                reply = tenant.launch(node).expect(202)
                self.acknowledged.append(reply.json["server"]["id"])
            except SkerryError as error:
                self.failures.append(error)


def test_a_vm_is_launched_listed_resized_and_deleted_through_other_sites(real_fleet):
    tenant = real_fleet.new_tenant("main-job")
    server_id = tenant.boot("site-001", site="site-002")
    assert tenant.statuses("site-001").keys() == {server_id}
    eventually(lambda: tenant.statuses("site-003") == {server_id: "ACTIVE"})
    tenant.resize("site-003", server_id, "c4")
    assert tenant.show("site-002", server_id).json["server"]["flavor"]["vcpus"] == 4
    tenant.delete("site-001", server_id)
    eventually(lambda: tenant.statuses("site-003") == {})


def test_a_cut_site_serves_its_own_and_everything_agrees_after_the_heal(real_fleet):
    tenant = real_fleet.new_tenant("cut", cores=60)
    time.sleep(5)  # A site is promised a new account only after this long.
    shrunk, doomed = tenant.boot("site-003", "c4"), tenant.boot("site-003", "c2")
    elsewhere = tenant.boot("site-001")
    eventually(lambda: list(tenant.statuses("site-001").values()) == ["ACTIVE"] * 3)
    eventually(lambda: len(tenant.statuses("site-002")) == 3)

    real_fleet.lab.cut("site-003")
    cut_at = time.monotonic()
    tenant.at("site-003").log_in(**tenant.account)
    tenant.resize("site-003", shrunk, "c2")
    tenant.delete("site-003", doomed)
    launched = []
    while (reply := tenant.launch("site-003")).status == 202:
        launched.append(reply.json["server"]["id"])
    assert reply.status == 503
    assert 0 < len(launched) <= 60 - 3
    assert tenant.show("site-003", elsewhere).status in (200, 503)

    eventually(lambda: tenant.statuses("site-001")[shrunk] == "UNKNOWN")
    cut_for_ms = 1000 * (time.monotonic() - cut_at)
    listing = tenant.listing("site-001")
    assert listing["freshness"]["unavailable_sites"] == ["site-003"]
    ages = {r["id"]: r["skerry:age_ms"] for r in listing["servers"] if r["status"] == "UNKNOWN"}
    assert ages.keys() == {shrunk, doomed}
    assert min(ages.values()) >= cut_for_ms
    assert tenant.at("site-001").get(f"{SERVERS}?complete=true").status == 503

    real_fleet.lab.heal()
    truth = dict.fromkeys([shrunk, elsewhere, *launched], "ACTIVE")
    for site in ("site-001", "site-002", "site-003"):
        eventually(lambda site=site: tenant.statuses(site, "complete=true") == truth)
    free_cores = 60 - 3 - len(launched)
    for _ in range(free_cores):
        eventually(lambda: tenant.launch("site-002").expect(202))
    assert eventually(lambda: tenant.launch("site-001").expect(202, 403)).status == 403


def test_killing_a_leader_under_load_loses_nothing_and_fails_no_client_of_a_survivor(real_fleet):
    tenant, leader = real_fleet.new_tenant("kill"), real_fleet.leader("site-001")
    survivors = [name for n in (1, 2, 3) if (name := f"site-001/node-{n}") != leader]
    with Load(tenant, survivors) as load:
        load.wait_for_more()
        real_fleet.lab.kill(leader)
        load.wait_for_more()
    assert load.failures == []
    real_fleet.lab.start(leader)
    at_home = eventually(lambda: tenant.statuses(leader, "availability_zone=site-001"))
    assert sorted(at_home) == sorted(load.acknowledged)


def test_down_and_up_under_load_loses_nothing(real_fleet):
    tenant, lab = real_fleet.new_tenant("restart"), real_fleet.lab
    with Load(tenant, ["site-002/node-1", "site-003/node-2"]) as load:
        load.wait_for_more()
        lab.down()
    launch.up(lab.folder.path, owner=os.getpid())
    assert tenant.statuses("site-001", "complete=true").keys() >= set(load.acknowledged)
    eventually(lambda: set(tenant.statuses("site-001").values()) == {"ACTIVE"})


def test_a_replica_that_lost_its_disk_copies_the_others_and_founds_nothing(real_fleet):
    tenant, name = real_fleet.new_tenant("wiped"), "site-002/node-3"
    server_id = tenant.boot("site-002")
    real_fleet.lab.kill(name)
    shutil.rmtree(real_fleet.node(name)["data_dir"])
    real_fleet.lab.start(name)
    eventually(lambda: real_fleet.health(name) == "ok")
    tenant.wait_for(name, server_id, "ACTIVE")


def test_a_restart_needs_no_dead_peer_but_a_reboot_with_no_witness_does(real_fleet):
    lab = real_fleet.lab
    lab.kill("site-002/node-1", "site-002/node-2")
    lab.start("site-002/node-2")
    eventually(lambda: real_fleet.health("site-002/node-2") == "ok")
    lab.kill("site-002/node-2", "site-002/agent")
    lab.start("site-002/node-2", rebooted=True)
    eventually(lambda: real_fleet.health("site-002/node-3") == "no leader")
    assert real_fleet.health("site-002/node-2") == "recovering"


def test_a_launch_waits_for_its_agent_and_guests_outlive_the_agent(real_fleet):
    tenant = real_fleet.new_tenant("agent")
    old = tenant.boot("site-003")
    real_fleet.lab.kill("site-003/agent")
    new = tenant.launch("site-003").expect(202).json["server"]["id"]
    assert tenant.show("site-003", new).json["server"]["status"] == "BUILD"
    real_fleet.lab.start("site-003/agent")
    tenant.wait_for("site-003", new, "ACTIVE")
    assert tenant.show("site-003", old).json["server"]["status"] == "ACTIVE"


@pytest.mark.slow
def test_a_site_and_a_region_join_a_running_fleet(make_real_fleet):
    fleet = make_real_fleet(sites=2)
    tenant = fleet.new_tenant("growth")
    servers = {tenant.boot("site-001")}
    launch.grow(fleet.lab, 1)
    launch.grow(fleet.lab, 3, new_region=True)
    servers |= {tenant.boot("site-003"), tenant.boot("site-006")}
    servers.add(tenant.boot("site-002", site="site-005"))
    tenant.at("site-004").log_in(**tenant.account)
    for site in ("site-001", "site-004"):
        eventually(lambda site=site: tenant.statuses(site, "complete=true").keys() == servers)


@pytest.mark.slow
def test_racers_over_a_lossy_wan_get_exactly_the_quota_on_five_replicas(make_real_fleet):
    fleet = make_real_fleet(sites=4, regions=2, replicas=5, loss=1.0)
    tenant = fleet.new_tenant("race", cores=40)
    with ThreadPoolExecutor(120) as pool:
        replies = list(pool.map(tenant.launch, [f"site-00{n}" for n in (1, 2, 3, 4)] * 30))
    assert Counter(reply.status for reply in replies) == {202: 40, 403: 80}


@pytest.mark.slow
def test_the_demo_runs_through_and_says_how_to_keep_a_fleet(tmp_path):
    said = []
    run_demo(tmp_path, said.append)
    assert "lab up --sites" in said[-1]
