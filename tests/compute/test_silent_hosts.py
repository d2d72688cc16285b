"""While a host is down, and only then, each of its servers shows that its power is not known."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.models.hosts import Claim, HalfDeleted, QuietHost
from skerry.models.servers import Server
from skerry.runtime import batches
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_erasing_last import migrate
from tests.compute.test_host_identity import RACK, Machine, boot
from tests.recovery.test_deposits import reboot

UNKNOWN, RUNNING = {(0, "UNKNOWN")}, {(1, None)}


@pytest.fixture(params=[batches.BATCH_BYTES, 1], ids=["one batch", "many batches"])
def site(make_site, monkeypatch, request):
    monkeypatch.setattr(batches, "BATCH_BYTES", request.param)
    site = make_site(hosts=2)
    site.change(HOST_2, disabled=True)
    site.ids = [site.tenant.boot(1, site.name) for _ in range(3)]
    site.change(HOST_2, disabled=False)
    return site


def shown(site, ids=None):
    ids = ids or site.ids
    listed = site.tenant.get(f"{COMPUTE}/servers/detail").expect(200).json["servers"]
    rows = [row for row in listed if row["id"] in ids]
    assert len(rows) == len(ids)
    rows += [site.tenant.show(each).server for each in ids]
    return {(row["OS-EXT-STS:power_state"], row.get("host_status")) for row in rows}


def test_every_server_follows_its_host_down_and_up(site):
    site.switch_off(HOST_1)
    site.world.run_for(21)
    assert shown(site) == UNKNOWN
    site.switch_on(HOST_1)
    site.world.run_for(1)
    assert shown(site) == RUNNING


@pytest.mark.parametrize("after_s", [0, 2])
def test_a_fence_that_finds_the_host_dead_shows_at_once(site, after_s):
    site.switch_off(HOST_1)
    site.world.run_for(after_s)
    site.change(HOST_1, fenced=True, gives_up_disks=False)
    assert not site.host(HOST_1).up
    site.world.run_for(0.1)
    assert shown(site) == UNKNOWN


@pytest.mark.parametrize("after_s", [0, 2])
def test_so_does_the_end_of_a_fence(site, after_s):
    site.switch_off(HOST_1)
    site.change(HOST_1, fenced=True)
    site.world.run_for(after_s)
    site.change(HOST_1, fenced=False)
    assert not site.host(HOST_1).up
    site.world.run_for(0.1)
    assert shown(site) == UNKNOWN


def test_so_does_the_refusal_of_its_agent(site):
    (machine := Machine(site, "first")).agent.start()
    site.world.run_for(3)
    server_id = boot(site)
    machine.agent.kill()
    Machine(site, "blank").agent.start()
    while site.host(RACK.name).up:
        site.world.run_for(0.05)
    assert site.admin.show(server_id).server["OS-EXT-STS:power_state"] == 0


def test_a_move_that_ends_on_a_host_that_is_down_shows_no_power(site):
    """The new host has lost its copy, so the server falls back to the one that it left."""
    moved = site.ids[0]
    migrate(site, moved)
    site.switch_off(HOST_1)
    site.world.run_for(25)
    assert shown(site, [moved]) == RUNNING
    site.switch_off(HOST_2)
    site.switch_on(HOST_2, is_wiped=True)
    site.world.run_for(30)
    assert (site.host_of(moved), shown(site)) == (HOST_1, UNKNOWN)


def test_nor_does_a_revert_that_a_fence_ends(site):
    """Both hosts die while the newer copy is being erased."""
    moved = site.ids[0]
    migrate(site, moved)
    site.misbehave(remove_ms=5000)
    site.admin.act(moved, "revertResize", None).expect(202)
    site.world.run_for(2)
    site.agent.kill()
    site.world.run_for(25)
    site.change(HOST_2, fenced=True)
    site.world.run_for(30)
    assert (site.host_of(moved), shown(site)) == (HOST_1, UNKNOWN)


def test_a_server_follows_its_host_while_its_delete_waits_for_another(site):
    """Its own host has erased its copy, and has no claim for it."""
    moved = site.ids[0]
    migrate(site, moved)
    site.switch_off(HOST_1)
    site.tenant.delete(f"{COMPUTE}/servers/{moved}").expect(204)
    site.world.run_for(5)
    assert not store_of(site).get(Claim, HOST_2, moved)
    site.switch_off(HOST_2)
    site.world.run_for(20)
    assert shown(site, [moved]) == UNKNOWN
    site.switch_on(HOST_2)
    site.world.run_for(3)
    assert "host_status" not in site.tenant.show(moved).server
    site.switch_on(HOST_1)
    site.world.run_for(5)
    site.tenant.show(moved).expect(404)
    assert not store_of(site).query(HalfDeleted).all()


def test_a_change_of_leader_does_not_put_off_the_marks(site):
    site.agent.kill()
    site.world.run_for(14)
    site.fleet.leader(site.name).kill()
    site.world.run_for(7)
    assert shown(site) == UNKNOWN


def replace_leader(site, then_s):
    (leader := site.fleet.leader(site.name)).kill()
    site.world.run_for(then_s / 2)
    leader.start()
    site.world.run_for(then_s / 2)


def store_of(site):
    return site.fleet.leader(site.name).program.homes.local


@pytest.mark.parametrize("after_s", [0.5, 2, 3, 8, 12])
def test_nor_does_an_earlier_one(site, after_s):
    site.agent.kill()
    site.world.run_for(after_s)
    replace_leader(site, then_s=20 - after_s)
    assert shown(site) == UNKNOWN
    assert not store_of(site).query(QuietHost).all()


def test_nor_do_several(site):
    site.agent.kill()
    site.world.run_for(5)
    for _ in range(3):
        replace_leader(site, then_s=5)
    assert shown(site) == UNKNOWN


@pytest.mark.parametrize("kills", [3, 6])
def test_nor_do_terms_that_are_too_short_to_find_the_leader_in(site, kills):
    site.agent.kill()
    site.world.run_for(21 - 3 * kills)
    for _ in range(kills - 1):
        replace_leader(site, then_s=3)
    replace_leader(site, then_s=2)
    assert shown(site) == UNKNOWN


@pytest.mark.parametrize("stop", ["kill", "power_off", "pause"])
@pytest.mark.parametrize("term_s", [1.5, 2.5])
def test_nor_do_elections_one_after_another(site, stop, term_s):
    """No node restarts just before it leads, and no election is long enough to be a break."""
    site.agent.kill()
    died_at = site.world.now
    site.world.run_for(2)
    while site.world.now < died_at + 20 - term_s:
        getattr(leader := site.fleet.leader(site.name), stop)()
        site.world.run_until(lambda: site.fleet.current_leader(site.name) not in (None, leader))
        leader.resume() if stop == "pause" else leader.start()
        site.world.run_for(min(term_s, max(died_at + 20 - site.world.now, 0)))
    site.world.run_for(max(died_at + 20 - site.world.now, 0))
    assert shown(site) == UNKNOWN


def test_nor_does_a_reboot_of_every_node(site):
    site.agent.kill()
    site.world.run_for(12)
    reboot(site.fleet, site.name)
    site.world.run_for(8)
    assert shown(site) == UNKNOWN
    assert site.host(HOST_1).up
    site.agent.start()
    site.world.run_for(5)
    assert shown(site) == RUNNING


def test_nor_does_a_time_without_a_leader(site):
    site.agent.kill()
    site.world.run_for(4)
    majority = site.fleet.leader(site.name), site.fleet.followers(site.name)[0]
    for node in majority:
        node.kill()
    site.world.run_for(10)
    for node in majority:
        node.start()
    site.world.run_for(6)
    assert shown(site) == UNKNOWN
    assert site.host(HOST_1).up
    site.agent.start()
    site.world.run_for(5)
    assert shown(site) == RUNNING


@pytest.mark.parametrize(("after_s", "then_s"), [(8, 6), (14, 3)])
def test_a_new_leader_calls_no_host_down_early(site, after_s, then_s):
    """The host has its 15 s, and then time to find that leader."""
    site.agent.kill()
    site.world.run_for(after_s)
    replace_leader(site, then_s)
    assert shown(site) == RUNNING


def test_a_host_that_returns_while_no_node_leads_stays_up(site):
    site.agent.kill()
    site.world.run_for(12)
    assert store_of(site).get(QuietHost, HOST_1)
    before = store_of(site).get(Server, site.ids[0])
    nodes = site.fleet.nodes(site.name)
    for node in nodes:
        node.kill()
    site.agent.start()
    site.world.run_for(60)
    for node in nodes:
        node.start()
    site.world.run_for(30)
    assert store_of(site).get(Server, site.ids[0]) == before
    assert not store_of(site).query(QuietHost).all()


def test_a_site_whose_disks_are_full_shows_no_dead_hosts_power(site):
    nodes = site.fleet.nodes(site.name)
    for node in nodes:
        node.drive.full = True
    site.agent.kill()
    site.world.run_for(20)
    clients = [site.tenant.at(name) for name in site.fleet.sites]
    assert {c.show(site.ids[0]).server["OS-EXT-STS:power_state"] for c in clients} == {0}
    site.world.run_for(5)
    for client in clients:
        reply = client.get(f"{COMPUTE}/servers/detail").expect(200, 503)
        assert reply.status == 503 or {row["status"] for row in reply.json["servers"]} == {
            "UNKNOWN"
        }
    for node in nodes:
        node.drive.full = False
    site.agent.start()
    site.world.run_for(30)
    assert shown(site) == RUNNING


def test_a_healthy_site_stores_no_count(site):
    for _ in range(200):
        site.world.run_for(0.2)
        assert not store_of(site).query(QuietHost).all()


def test_a_new_leader_marks_what_an_older_version_left_unmarked(site):
    async def unmark():
        await leader.program.homes.write_now(
            lambda tx: tx.put(tx.get(Server, site.ids[0]), silent_host=None)
        )

    site.switch_off(HOST_1)
    site.world.run_for(25)
    leader = site.fleet.leader(site.name)
    leader.run(unmark())
    leader.kill()
    leader.start()
    site.world.run_for(15)
    assert shown(site) == UNKNOWN
