import pytest

from skerry.compute.agents.sessions import ROUND_S, SILENT_ROUNDS
from skerry.compute.orders import HostSpec
from skerry.compute.site.host_admin import HostAdmin
from skerry.mapper import replace
from skerry.models.hosts import Address, Claim
from skerry.models.servers import Server, Shape
from skerry.runtime.errors import Conflict, Forbidden, Invalid
from tests.compute.sites import HOST_1, HOST_2, cores_used

UNTIL_DOWN_S = (SILENT_ROUNDS + 2) * ROUND_S


def boot_on_first_host(site, count):
    site.change(HOST_2, disabled=True)
    ids = [site.tenant.boot(4, networks="auto") for _ in range(count)]
    site.change(HOST_2, disabled=False)
    return ids


def test_a_silent_hosts_guests_are_neither_restarted_nor_moved(site):
    server_id = site.tenant.boot(8)
    before = site.guests_of(server_id)
    site.agent.pause()
    site.world.run_for(UNTIL_DOWN_S)
    (host,) = before
    assert (site.host(host).up, site.host(host).used.vcpus) == (False, 8)
    site.tenant.launch().expect(409)
    site.admin.act(server_id, "evacuate", {}).expect(400)

    site.agent.resume()
    site.world.run_until(lambda: site.host(HOST_2).up)
    assert site.guests_of(server_id) == before
    assert site.cores_that_fit() == 24


def test_heartbeats_write_nothing_and_ignore_the_wall_clock(site):
    site.world.run_for(1)
    before = site.host(HOST_1)
    for skew_s in (3600, -3600):
        for process in (*site.fleet.nodes(site.name), site.agent):
            process.wall_skew_s = skew_s
        site.world.run_for(UNTIL_DOWN_S)
    assert site.host(HOST_1) == before


def test_a_site_that_was_frozen_marks_no_host_down_on_waking(site):
    before = site.host(HOST_1)
    for node in site.fleet.nodes(site.name):
        node.pause()
    site.world.run_for(60)
    for node in site.fleet.nodes(site.name):
        node.resume()
    site.world.run_for(UNTIL_DOWN_S)
    assert site.host(HOST_1) == before


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_agent_finds_a_new_leader_and_finishes_its_work(site, fault):
    site.misbehave(boot_ms=300)
    tenant = site.tenant.at(site.fleet.followers(site.name)[0])
    server_id = tenant.launch().expect(202).id
    getattr(site.fleet.leader(site.name), fault)()
    tenant.wait_for(server_id, "ACTIVE", within_s=6)


def test_a_restarted_agent_keeps_its_guests_and_catches_up(site):
    kept, doomed = site.tenant.boot(), site.tenant.boot()
    before = site.guests_of(kept)
    site.agent.kill()
    site.tenant.destroy(doomed).expect(204)
    fresh = site.tenant.launch().expect(202).id
    site.agent.start()
    site.tenant.wait_for(fresh, "ACTIVE"), site.tenant.wait_for(doomed, "DELETED")
    assert site.guests_of(kept) == before
    site.assert_books_balance()


def test_a_fenced_host_that_returns_removes_its_old_guests_before_it_takes_new_ones(site):
    moved, deleted = boot_on_first_host(site, 2)
    addresses = site.tenant.show(moved).server["addresses"]
    site.agent.kill()
    site.change(HOST_1, fenced=True)
    assert set(site.run(site.hosts.evacuate(None, site.host(HOST_1))).moving) == {moved, deleted}
    site.tenant.destroy(deleted).expect(204)
    site.change(HOST_1, fenced=False)
    site.admin.launch(1, f"{site.name}:{HOST_1}").expect(409)

    site.agent.start()
    assert site.tenant.wait_for(moved, "ACTIVE").server["addresses"] == addresses
    site.tenant.wait_for(deleted, "DELETED")
    assert site.hypervisor.guests(HOST_1) == []
    assert list(site.guests_of(moved)) == [HOST_2]
    site.assert_books_balance()
    assert site.cores_that_fit() == 28


def test_fencing_ends_whatever_waited_for_the_host(site):
    deleting, stopping = boot_on_first_host(site, 2)
    site.agent.kill()
    site.change(HOST_2, disabled=True)
    booting = site.tenant.launch(4).expect(202).id
    site.change(HOST_2, disabled=False)
    site.tenant.destroy(deleting), site.tenant.act(stopping, "os-stop")

    site.change(HOST_1, fenced=True)
    site.tenant.show(deleting).expect(404)
    assert site.tenant.show(stopping).server["status"] == "ERROR"
    assert site.host_of(booting) == HOST_2
    site.tenant.destroy(stopping).expect(204)
    assert cores_used(site.tenant) == 4


def test_a_resize_that_a_fence_wrote_off_keeps_its_room_if_it_happened(site):
    (server_id,) = boot_on_first_host(site, 1)
    site.misbehave(change_ms=100)
    site.tenant.resize(server_id, 8).expect(202)
    site.world.run_until(lambda: site.hypervisor.used(HOST_1).vcpus == 8)
    site.world.internet.reset_links(site.agent.name)
    site.agent.kill()
    site.change(HOST_1, fenced=True)
    site.change(HOST_1, fenced=False)
    site.admin.launch(4, f"{site.name}:{HOST_1}", min_count=3).expect(409)

    site.agent.start()
    site.tenant.wait_for(server_id, "ERROR")
    assert site.host(HOST_1).used.vcpus == 8


def test_a_host_that_was_fenced_by_mistake_ends_up_matching_its_records(site):
    (server_id,) = boot_on_first_host(site, 1)
    site.misbehave(change_ms=1000)
    site.tenant.act(server_id, "pause").expect(202)
    site.world.run_for(0.5)
    site.change(HOST_1, fenced=True)
    site.change(HOST_1, fenced=False)
    site.world.run_for(2)
    assert site.guests_of(server_id)[HOST_1].power == site.store.get(Server, server_id).power


def test_a_drain_moves_what_it_can_and_names_the_rest(site):
    moving, paused = boot_on_first_host(site, 2)
    site.tenant.act(paused, "pause")
    site.tenant.wait_for(paused, "PAUSED")
    emptied = site.run(site.hosts.drain(None, site.host(HOST_1)))
    assert (emptied.moving, list(emptied.staying)) == ((moving,), [paused])
    site.tenant.wait_for(moving, "ACTIVE")
    assert list(site.guests_of(moving)) == [HOST_2]
    with pytest.raises(Conflict, match="still holds 1 guests"):
        site.run(site.hosts.remove(None, site.host(HOST_1)))
    assert site.cores_that_fit() == 12


def test_a_repeated_drain_counts_the_servers_that_are_already_leaving(site):
    (server_id,) = boot_on_first_host(site, 1)
    for _ in range(2):
        emptied = site.run(site.hosts.drain(None, site.host(HOST_1)))
        assert (emptied.moving, emptied.staying) == ((server_id,), {})
    site.tenant.wait_for(server_id, "ACTIVE")
    assert list(site.guests_of(server_id)) == [HOST_2]
    site.assert_books_balance()


def test_a_crowded_host_is_drained_whole(make_site):
    site = make_site(host_vcpus=40)
    site.admin.launch(1, f"{site.name}:{HOST_1}", min_count=40).expect(202)
    site.world.run_for(1)
    assert len(site.run(site.hosts.drain(None, site.host(HOST_1))).moving) == 40
    site.world.run_until(lambda: site.host(HOST_1).guests == 0)
    site.assert_books_balance()


@pytest.mark.parametrize(
    ("lost", "refused", "kept"),
    [(HOST_1, "revertResize", HOST_2), (HOST_2, "confirmResize", HOST_1)],
)
def test_an_unconfirmed_move_keeps_the_copy_whose_host_works(site, lost, refused, kept):
    (server_id,) = boot_on_first_host(site, 1)
    site.admin.act(server_id, "migrate").expect(202)
    site.tenant.wait_for(server_id, "VERIFY_RESIZE")
    site.change(lost, fenced=True)
    site.tenant.act(server_id, refused).expect(409)
    site.run(site.hosts.evacuate(None, site.host(lost)))
    site.tenant.wait_for(server_id, "ACTIVE")
    assert list(site.guests_of(server_id)) == [kept]
    site.assert_books_balance()


def test_a_registered_host_takes_no_guests_until_its_agent_attaches(site):
    site.run(site.hosts.register(None, site.name, [HostSpec("rack7.example", 64, 65_536, 1000)]))
    host = site.host("rack7.example")
    assert site.host(host.id) == site.host(str(host.number)) == host
    assert site.cores_that_fit() == 32
    with pytest.raises(Invalid):
        site.run(site.hosts.register(None, site.name, [HostSpec("empty", 0, 1, 1)]))


def test_a_sites_certificate_alone_manages_no_hosts(fleet):
    node = fleet.leader("site-002")
    with pytest.raises(Forbidden):
        node.run(HostAdmin(node.program.homes).register(None, "site-001", []))


def test_the_cross_check_names_each_kind_of_damage(site):
    first, second = boot_on_first_host(site, 2)
    site.agent.kill()

    def damage(tx):
        claim = tx.get(Claim, HOST_1, first)
        tx.put(replace(claim, reserved=Shape(1, 1, 1)))
        tx.delete(tx.get(Address, claim.guest.address))
        tx.delete(tx.get(Server, second))

    async def write():
        await leader.program.homes.write_now(damage)

    leader = site.fleet.leader(site.name)
    leader.run(write())
    assert {finding.kind for finding in site.findings()} == {
        "host_books",
        "missing_claim",
        "leaked_claim",
        "leaked_address",
        "unclaimed_address",
        "quota_books",
        "unchecked",
    }
