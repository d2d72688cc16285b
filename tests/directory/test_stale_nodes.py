"""A node whose copy of the directory has fallen behind gives the right answer, or refuses."""

import asyncio
from dataclasses import dataclass

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.client import Client
from simulation.fleet.fleet import PASSWORD
from skerry.directory import standing
from skerry.store import leadership
from skerry.store.replica import Replica
from tests.api.things import PUBLIC_KEY
from tests.directory.test_late_changes import disable, tenants_of

SITE, USERS, TOKENS = "site-004", "/identity/v3/users", "/identity/v3/auth/tokens"


@dataclass
class Scene:
    """SITE houses no node of the region. `change` is made elsewhere, and `judge` asks about it."""

    fleet: object
    boss: Client
    leaver: Client
    server_id: str

    def change(self):
        admin, tenant = self.fleet.admin, self.fleet.tenant
        admin.delete(f"{USERS}/{self.boss.user_id}").expect(204)
        renewed = {"user": {"password": "a new one"}}
        admin.request("PATCH", f"{USERS}/{self.leaver.user_id}", renewed).expect(200)
        admin.delete(f"{COMPUTE}/flavors/c2").expect(202)
        key_pair = {"keypair": {"name": "mine", "public_key": PUBLIC_KEY}}
        tenant.post(f"{COMPUTE}/os-keypairs", key_pair).expect(201)
        self.fleet.world.run_for(5)

    def ask(self, process):
        """Each request, begun, with the status that is right for it."""
        boss, leaver, tenant = (
            c.through(process) for c in (self.boss, self.leaver, self.fleet.tenant)
        )
        exchange = {"identity": {"methods": ["token"], "token": {"id": leaver.token}}}
        return [
            (boss.begin("GET", USERS), 401),
            (boss.begin("GET", f"{COMPUTE}/servers/detail?all_tenants=1"), 401),
            (boss.begin("GET", f"{COMPUTE}/servers/{self.server_id}"), 401),
            (boss.begin("GET", f"/fleet/v1/groups/{SITE}"), 401),
            (boss.begin("GET", "/metrics"), 401),
            (leaver.begin("GET", "/image/v2/images"), 401),
            (leaver.begin("POST", TOKENS, {"auth": exchange}), 401),
            (leaver.begin_login("leaver", PASSWORD, "leaver"), 401),
            (leaver.begin_login("leaver", "a new one", "leaver"), 201),
            (tenant.begin_launch(2, "site-001"), 400),
            (tenant.begin("GET", f"{COMPUTE}/os-keypairs"), 200),
        ]

    def judge(self, asked, may_refuse=True):
        replies = [(pending.result(), right) for pending, right in asked]
        for reply, right in replies:
            reply.expect(right, *[503] * may_refuse)
        assert replies[-1][0].status == 503 or replies[-1][0].json["keypairs"]


@pytest.fixture
def make_scene(make_fleet):
    def make(**layout):
        fleet = make_fleet(sites=4, hosts=1, **layout)
        boss, leaver = fleet.new_tenant("boss", "admin"), fleet.new_tenant("leaver")
        server_id = fleet.tenant.boot(site=SITE)
        fleet.world.run_for(2)
        return Scene(fleet, boss, leaver, server_id)

    return make


@pytest.fixture
def scene(make_scene):
    return make_scene()


def start(fleet, node):
    node.start()
    fleet.world.run_until(lambda: node.program)


@pytest.mark.parametrize("role", ["follower", "leader"])
def test_a_woken_node_catches_up_before_it_answers(scene, role):
    fleet = scene.fleet
    node = fleet.leader(SITE) if role == "leader" else fleet.followers(SITE)[0]
    node.pause()
    fleet.world.run_for(30)
    scene.change()
    asked = scene.ask(node)
    node.resume()
    scene.judge(asked, may_refuse=False)


@pytest.mark.parametrize("disk", ["own", "old", "empty"])
def test_a_restarted_node_catches_up_before_it_answers(scene, disk):
    node = scene.fleet.followers(SITE)[0]
    node.kill()
    if disk == "old":
        node.power_off()
    elif disk == "empty":
        node.drive.wipe()
    scene.change()
    start(scene.fleet, node)
    scene.judge(scene.ask(node), may_refuse=False)


@pytest.mark.parametrize("how", ["kill", "pause"])
def test_a_site_that_was_down_catches_up_with_its_region_before_it_answers(scene, how):
    fleet, nodes = scene.fleet, scene.fleet.nodes(SITE)
    for node in nodes:
        getattr(node, how)()
    fleet.world.run_for(15)
    scene.change()
    for node in nodes:
        start(fleet, node) if how == "kill" else node.resume()
    rounds = []
    for _ in range(30):
        rounds.append(scene.ask(nodes[0])[:-2:2] + scene.ask(nodes[1])[-1:])
        fleet.world.run_for(0.04)
    for asked in rounds:
        scene.judge(asked, may_refuse=False)


def test_a_node_that_cannot_recover_lists_nothing_from_its_empty_disk(scene):
    fleet = scene.fleet
    emptied, dead = fleet.followers(SITE)
    emptied.kill()
    dead.kill()
    emptied.drive.wipe()
    scene.change()
    start(fleet, emptied)
    scene.judge(scene.ask(emptied))


@pytest.mark.parametrize("workers", [0, 1])
def test_a_site_with_no_majority_asks_a_region_about_its_callers(make_scene, workers):
    scene = make_scene(workers=workers)
    fleet = scene.fleet
    last, *others = fleet.nodes(SITE)
    process = fleet.workers(last)[0] if workers else last
    for node in others:
        node.kill()
    scene.change()
    scene.judge(scene.ask(process))

    tenant = fleet.tenant.through(process).login("demo", PASSWORD, "demo")
    assert [server["id"] for server in tenant.list().json["servers"]] == [scene.server_id]
    tenant.launch(site="site-001").expect(202)
    admin = fleet.admin.through(process)
    admin.get(f"/fleet/v1/groups/{SITE}").expect(200)
    admin.get("/metrics").expect(200)


def test_a_cut_site_with_no_majority_refuses(scene):
    last, *others = scene.fleet.nodes(SITE)
    for node in others:
        node.kill()
    scene.fleet.cut(SITE)
    scene.change()
    assert {pending.result().status for pending, _ in scene.ask(last)} == {503}


def test_a_follower_with_a_full_disk_asks_the_others_even_in_a_cut(scene, monkeypatch):
    monkeypatch.setattr(leadership, "MAX_UNACKNOWLEDGED_BYTES", 1000)
    fleet = scene.fleet
    full, well = fleet.followers(SITE)
    full.drive.full = True
    for _ in range(4):
        fleet.tenant.at(well).boot(site=SITE)
    scene.change()
    scene.judge(scene.ask(full))
    assert "disk" in fleet.tenant.at(full).get(f"{COMPUTE}/flavors").expect(503).body.decode()

    fleet.cut(SITE)
    tenant = fleet.tenant.at(full).login("demo", PASSWORD, "demo")
    tenant.show(scene.server_id).expect(200)
    tenant.destroy(scene.server_id).expect(204)


def test_a_site_whose_disks_are_all_full_knows_that_it_is_behind(scene):
    nodes = scene.fleet.nodes(SITE)
    for node in nodes:
        node.drive.full = True
    scene.change()
    for node in nodes:
        scene.judge(scene.ask(node))
        scene.fleet.tenant.at(node).show(scene.server_id).expect(200)


@pytest.mark.parametrize("fault", ["kill", "pause", "power_off"])
def test_an_election_at_a_cut_site_costs_no_error_and_under_two_seconds(scene, fault):
    fleet, world = scene.fleet, scene.fleet.world
    fleet.cut(SITE)
    world.run_for(10)
    tenant = fleet.tenant.at(fleet.followers(SITE)[0])
    getattr(fleet.leader(SITE), fault)()
    asked = []
    for _ in range(40):
        asked += [tenant.begin("GET", f"{COMPUTE}/flavors")]
        asked += [tenant.begin_login("demo", PASSWORD, "demo")]
        world.run_for(0.1)
    assert {pending.result().status for pending in asked} == {200, 201}
    assert max(pending.ended_at - pending.began_at for pending in asked) < 2


def test_a_site_that_restarts_while_it_is_cut_serves(scene):
    fleet, nodes = scene.fleet, scene.fleet.nodes(SITE)
    fleet.cut(SITE)
    for node in nodes:
        node.kill()
    for node in nodes:
        start(fleet, node)
    tenant = fleet.tenant.at(SITE)
    asked = [tenant.begin("GET", f"{COMPUTE}/flavors"), tenant.begin_destroy(scene.server_id)]
    asked.append(tenant.begin_login("demo", PASSWORD, "demo"))
    assert [pending.result().status for pending in asked] == [200, 204, 201]


def test_a_launch_at_a_slow_site_waits_for_one_confirmation(scene, monkeypatch):
    fleet, sync = scene.fleet, Replica.sync
    fleet.tenant.at(SITE).boot(site=SITE)
    fleet.cut(SITE)
    fleet.tenant.at(SITE).destroy(scene.server_id).expect(204)
    fleet.world.run_for(10)

    async def slowly(replica, timeout_s):
        await sync(replica, timeout_s)
        await asyncio.sleep(1.5)

    monkeypatch.setattr(Replica, "sync", slowly)
    # Or the confirmations of the node's own background work would do.
    monkeypatch.setattr(standing, "TRUST_S", 0.0)
    launch = fleet.tenant.at(SITE).begin_launch(site=SITE)
    launch.result().expect(202)
    assert 1.5 < launch.ended_at - launch.began_at < 2


def test_a_region_that_missed_a_change_does_not_speak_for_a_site_that_had_it(make_fleet):
    fleet = make_fleet(sites=8, regions=2, hosts=1)
    (leaver,) = tenants_of(fleet, "region-02", 1)
    name = fleet.admin.get(f"{USERS}/{leaver.user_id}").json["user"]["name"]
    server_id = leaver.boot(1, "site-001")
    behind, *others = fleet.nodes(SITE)
    for node in (behind, *fleet.nodes("region-01")):
        node.kill()
    disable(fleet.admin.at(others[0].name), leaver)
    for node in (*others, *fleet.nodes("region-02")):
        node.kill()
    for node in (behind, *fleet.nodes("region-01")):
        node.start()
    fleet.world.run_for(10)
    leaver.at(behind.name).show(server_id).expect(401, 503)
    fleet.anonymous.at(behind.name).try_login(name, PASSWORD, name).expect(401, 503)
