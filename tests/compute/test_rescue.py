"""Getting a server back when its host, its evacuation or its last action has failed."""

import pytest

from simulation.fleet.client import IMAGE_ID
from skerry.models.hosts import Address, Stranded
from skerry.models.servers import Server, UnconfirmedResize
from tests.compute.sites import HOST_1, HOST_2, HOST_3, cores_used


@pytest.fixture
def site(make_site):
    return make_site(hosts=3)


@pytest.fixture
def server_id(site):
    return site.admin.boot(4, f"{site.name}:{HOST_1}", networks="auto")


def strand(site, server_id):
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_fails_on=("*",))
    site.admin.act(server_id, "evacuate", {"host": HOST_2}).expect(200)
    site.admin.wait_for(server_id, "ERROR")
    site.misbehave()


def resize(site, server_id, cores=8):
    site.admin.resize(server_id, cores).expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")


@pytest.mark.parametrize(
    ("action", "status"),
    [
        (("evacuate", {}), 200),
        (("evacuate", {"host": HOST_2}), 200),
        (("rebuild", {"imageRef": IMAGE_ID}), 202),
        (("reboot", {"type": "HARD"}), 202),
    ],
)
def test_a_failed_evacuation_keeps_the_address_and_can_be_repeated(site, server_id, action, status):
    addresses = site.admin.show(server_id).server["addresses"]
    strand(site, server_id)
    assert site.admin.show(server_id).server["addresses"] == addresses
    site.admin.act(server_id, "os-stop").expect(409)
    site.admin.act(server_id, *action).expect(status)
    assert site.admin.wait_for(server_id, "ACTIVE").server["addresses"] == addresses
    assert len(site.guests_of(server_id)) == 1
    assert site.store.query(Stranded).all() == []
    site.assert_books_balance()


def test_an_evacuation_whose_target_is_fenced_can_be_repeated(site, server_id):
    addresses = site.admin.show(server_id).server["addresses"]
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_ms=5000)
    site.admin.act(server_id, "evacuate", {"host": HOST_2}).expect(200)
    site.change(HOST_2, fenced=True)
    assert site.admin.show(server_id).server["status"] == "ERROR"
    site.admin.act(server_id, "evacuate", {}).expect(200)
    assert site.admin.wait_for(server_id, "ACTIVE").server["addresses"] == addresses
    assert list(site.guests_of(server_id)) == [HOST_3]


def test_evacuating_the_host_again_takes_up_the_servers_that_failed(site, server_id):
    site.change(HOST_1, fenced=True)
    site.misbehave(boot_fails_on=("*",))
    host = site.host(HOST_1)
    begun = site.run(site.hosts.evacuate(None, host))
    site.admin.wait_for(server_id, "ERROR")
    outcome = site.run(site.hosts.outcome(None, host, begun.moving))
    assert "fail every boot" in outcome.failed[server_id]

    site.misbehave()
    assert site.run(site.hosts.evacuate(None, host)).moving == (server_id,)
    site.admin.wait_for(server_id, "ACTIVE")
    site.assert_books_balance()


def test_deleting_a_stranded_server_frees_all_that_it_held(site, server_id):
    strand(site, server_id)
    site.admin.destroy(server_id).expect(204)
    assert [site.store.query(kind).all() for kind in (Server, Address, Stranded)] == [[], [], []]
    assert cores_used(site.admin) == 0


def test_a_refused_evacuation_of_a_host_leaves_a_resize_unconfirmed(site, server_id):
    resize(site, server_id)
    before = site.store.get(Server, server_id)
    for other in (HOST_2, HOST_3):
        site.change(other, disabled=True)
    site.change(HOST_1, fenced=True)
    assert list(site.run(site.hosts.evacuate(None, site.host(HOST_1))).staying) == [server_id]
    assert site.store.get(Server, server_id) == before
    assert site.store.get(UnconfirmedResize, server_id)

    site.change(HOST_1, fenced=False)
    site.admin.act(server_id, "revertResize").expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.guests_of(server_id)[HOST_1].shape.vcpus == 4


def test_a_server_that_awaits_confirmation_on_a_dead_host_is_evacuated(site, server_id):
    resize(site, server_id, cores=2)
    site.change(HOST_1, fenced=True)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ACTIVE")
    assert [guest.shape.vcpus for guest in site.guests_of(server_id).values()] == [2]
    assert cores_used(site.admin) == 2
    site.assert_books_balance()


@pytest.mark.parametrize(("dead", "kept"), [((HOST_2,), HOST_1), ((HOST_1, HOST_2), HOST_3)])
def test_evacuating_an_unconfirmed_migration_keeps_a_disk_if_one_is_left(
    site, server_id, dead, kept
):
    site.change(HOST_3, disabled=True)
    site.admin.act(server_id, "migrate").expect(202)
    site.admin.wait_for(server_id, "VERIFY_RESIZE")
    site.change(HOST_3, disabled=False)
    for host in dead:
        site.change(host, fenced=True)
    if kept == HOST_1:
        site.admin.act(server_id, "evacuate", {"host": HOST_3}).expect(409)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.admin.wait_for(server_id, "ACTIVE")
    assert list(site.guests_of(server_id)) == [kept]
    site.assert_books_balance()


@pytest.mark.parametrize(
    ("before", "hung"),
    [
        (None, ("reboot", {"type": "SOFT"})),
        (None, ("reboot", {"type": "HARD"})),
        (None, ("pause",)),
        (None, ("suspend",)),
        (("pause", "PAUSED"), ("unpause",)),
        (("suspend", "SUSPENDED"), ("resume",)),
    ],
)
def test_a_hard_reboot_overtakes_a_step_that_hangs(site, server_id, before, hung):
    if before:
        site.admin.act(server_id, before[0]).expect(202)
        site.admin.wait_for(server_id, before[1])
    site.misbehave(change_ms=3_600_000)
    site.admin.act(server_id, *hung).expect(202)
    site.world.run_for(5)
    site.misbehave()
    site.admin.act(server_id, "reboot", {"type": "SOFT"}).expect(409)
    site.admin.act(server_id, "reboot", {"type": "HARD"}).expect(202)
    site.admin.wait_for(server_id, "ACTIVE")
    assert site.guests_of(server_id)[HOST_1].task == "rebooting_hard"


def test_a_drain_learns_at_once_that_a_move_failed_and_why(site, server_id):
    site.misbehave(boot_fails_on=("*",), boot_ms=100)
    host = site.host(HOST_1)
    begun = site.run(site.hosts.drain(None, host))
    assert list(site.run(site.hosts.outcome(None, host, begun.moving)).waiting) == [server_id]
    site.world.run_for(2)
    outcome = site.run(site.hosts.outcome(None, host, begun.moving))
    assert outcome.waiting == {}
    assert "fail every boot" in outcome.failed[server_id]
