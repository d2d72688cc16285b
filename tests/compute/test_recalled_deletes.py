"""A restore undoes no delete that a host remembers, and erases nothing that is wanted again."""

import pytest

from simulation.fleet.racks import RackHost
from tests.compute.sites import HOST_1, HOST_2, cores_used
from tests.compute.test_adoption import go_back, shown
from tests.compute.test_restore import back_up, kinds
from tests.compute.test_restored_guests import do, migrate, running


@pytest.fixture
def site(make_site):
    site = make_site(hosts=3)
    site.configure(network="192.0.2.0/29")
    return site


def boot(site, **more):
    return site.admin.boot(1, f"{site.name}:{HOST_1}", **more)


def delete(site, server_id):
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(1)
    site.admin.show(server_id).expect(404)


def fence(site, host):
    site.switch_off(host)
    site.change(host, fenced=True)
    site.world.run_for(10)


def test_a_server_that_moved_before_it_was_deleted_stays_gone(site):
    server_id = boot(site)
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    do(site, server_id, "confirmResize")
    delete(site, server_id)

    for _ in range(2):
        go_back(site, backup)
        site.admin.show(server_id).expect(404)
        assert (cores_used(site.admin), kinds(site)) == (0, {})
        site.assert_books_balance()


def test_the_server_that_got_a_deleted_ones_address_keeps_it(site):
    old = site.admin.boot(1, f"{site.name}:{HOST_2}", networks="auto")
    while site.admin.launch(1, site.name, networks="auto").expect(202, 409).status == 202:
        pass
    backup = back_up(site)
    delete(site, old)
    before = shown(site, new := boot(site, networks="auto"))

    go_back(site, backup)
    site.admin.show(old).expect(404)
    assert shown(site, new) == before


@pytest.mark.parametrize("is_in_the_backup", [True, False])
@pytest.mark.parametrize("is_evacuated", [True, False])
def test_a_fenced_host_does_not_bring_back_a_server_that_was_deleted_meanwhile(
    site, is_in_the_backup, is_evacuated
):
    backup = back_up(site)
    server_id = boot(site)
    backup = back_up(site) if is_in_the_backup else backup
    fence(site, HOST_1)
    if is_evacuated:
        do(site, server_id, "evacuate", {})
    delete(site, server_id)

    go_back(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)
    assert site.host(HOST_1).fenced
    site.change(HOST_1, fenced=False)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)
    assert (kinds(site), running(site)) == ({}, [])


def test_a_guest_that_is_missing_does_not_pass_for_deleted(site):
    server_id = boot(site)
    backup = back_up(site)
    migrate(site, server_id, HOST_2)
    do(site, server_id, "confirmResize")
    site.switch_off(HOST_2)

    go_back(site, backup)
    site.change(HOST_2, fenced=True)
    site.world.run_for(30)
    assert site.host_of(server_id) == HOST_2


def test_a_moves_old_copy_does_not_bring_a_deleted_server_back(site):
    backup = back_up(site)
    migrate(site, server_id := boot(site), HOST_2)
    fence(site, HOST_1)
    do(site, server_id, "confirmResize")
    delete(site, server_id)

    go_back(site, backup)
    site.switch_on(HOST_1)
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)


@pytest.mark.parametrize("fault", ["off", "full disk", "new leader"])
def test_other_hosts_keep_a_delete_that_its_own_did_not_save(site, fault):
    rack = RackHost(site.fleet, site.name, 1, 16)
    rack.agent.start()
    site.world.run_for(5)
    server_id = site.admin.boot(1, f"{site.name}:{rack.name}")
    backup = back_up(site)
    if fault == "full disk":
        rack.agent.drive.full = True
    else:
        rack.power_off()
    site.admin.destroy(server_id).expect(204)
    if fault == "new leader":
        (leader := site.fleet.leader(site.name)).kill()
        site.world.run_for(5)
        leader.start()
    site.world.run_for(2)
    rack.power_off()

    go_back(site, backup)
    rack.is_on = True
    rack.agent.start()
    site.world.run_for(10)
    site.admin.show(server_id).expect(404)
    assert not rack.running()
