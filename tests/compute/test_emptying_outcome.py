"""A drain or an evacuation counts a server as moved only if it rests on another working host."""

import pytest

from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_restore import back_up, restore


@pytest.fixture
def server_id(site):
    return site.admin.boot(4, f"{site.name}:{HOST_1}")


def outcome(site, *sent):
    return site.run(site.hosts.outcome(None, site.host(HOST_1), sent))


def test_a_server_that_waits_for_a_dead_host_has_not_moved(site, server_id):
    site.switch_off(HOST_2)
    site.change(HOST_1, fenced=True)
    assert site.run(site.hosts.evacuate(None, site.host(HOST_1))).moving == (server_id,)
    assert list(outcome(site, server_id).waiting) == [server_id]
    site.world.run_for(30)
    assert f"{HOST_2}, which is down" in outcome(site, server_id).failed[server_id]


def test_a_failed_move_is_one_whatever_its_tenant_does_next(site, server_id):
    site.misbehave(boot_fails_on=(HOST_2,), boot_ms=500)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(5)
    site.admin.act(server_id, "reboot", {"type": "SOFT"}).expect(202)
    assert list(outcome(site, server_id).failed) == [server_id]
    site.admin.wait_for(server_id, "ACTIVE")
    assert f"still on {HOST_1}" in outcome(site, server_id).failed[server_id]


def test_a_move_counts_until_its_new_host_is_down(site, server_id):
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    site.world.run_for(5)
    ended = outcome(site, server_id)
    assert (ended.waiting, ended.failed) == ({}, {})
    site.switch_off(HOST_2)
    site.world.run_for(30)
    assert f"{HOST_2}, which is down" in outcome(site, server_id).failed[server_id]


@pytest.mark.usefixtures("no_archives")
def test_a_host_that_runs_an_unknown_guest_is_not_drained(site):
    backup = back_up(site)
    running, stopped = (site.admin.boot(1, f"{site.name}:{HOST_1}") for _ in range(2))
    site.admin.act(stopped, "os-stop").expect(202)
    site.admin.wait_for(stopped, "SHUTOFF")
    restore(site, backup)
    site.world.run_for(10)
    site.run(site.hosts.drain(None, site.host(HOST_1)))
    assert list(outcome(site).failed) == [running]
    site.change(HOST_1, fenced=True)
    assert outcome(site).failed == {}
