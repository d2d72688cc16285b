"""A restore brings back no host that was removed since the backup, nor its deleted servers."""

from types import SimpleNamespace

import pytest

from simulation.fleet.racks import add_rack
from skerry.compute.agents import safekeeping
from skerry.compute.restores.removed_hosts import HOST_REMOVED
from skerry.compute.site import rosters
from skerry.models.hosts import Host
from skerry.runtime.errors import Unavailable
from tests.compute.sites import HOST_1
from tests.compute.test_recalled_deletes import delete
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import do, migrate


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_server_stays_deleted_whatever_became_of_its_host(site, is_removed):
    host, *_ = add_rack(site.fleet, site.name, 3)
    server_id, backup = site.admin.boot(1, f"{site.name}:{host.name}"), back_up(site)
    delete(site, server_id)
    site.world.run_for(5)
    if is_removed:
        site.run(site.hosts.remove(None, site.host(host.name)))
        host.power_off()
    site.world.run_for(5)
    restore(site, backup)
    site.world.run_for(30)
    if is_removed and site.store.get(Host, host.name):
        site.change(host.name, fenced=True)
        site.world.run_for(15)
        site.run(site.hosts.evacuate(None, site.host(host.name)))
        site.world.run_for(15)
    assert site.admin.show(server_id).status == 404


def remove(site, host):
    site.run(site.hosts.remove(None, site.host(host.name)))
    host.power_off()
    site.world.run_for(5)


@pytest.mark.parametrize("was", ["at rest", "leaving", "arriving", "evacuated"])
def test_the_host_goes_again_and_its_moved_server_stays_where_it_went(site, was):
    (host,) = add_rack(site.fleet, site.name, 1)
    first = HOST_1 if was == "arriving" else host.name
    server_id = site.admin.boot(1, f"{site.name}:{first}")
    if was in ("leaving", "arriving"):
        migrate(site, server_id, HOST_1 if was == "leaving" else host.name)
    backup = back_up(site)
    if was == "evacuated":
        host.power_off()
        site.change(host.name, fenced=True)
        do(site, server_id, "evacuate", {"host": HOST_1})
    else:
        if was == "at rest":
            migrate(site, server_id, HOST_1)
        do(site, server_id, "revertResize" if was == "arriving" else "confirmResize")
    site.world.run_for(2)
    remove(site, host)
    restore(site, backup)
    site.world.run_for(30)
    assert site.store.get(Host, host.name) is None
    assert site.admin.show(server_id).server["status"] == "ACTIVE"
    assert site.powers_of(server_id) == {HOST_1: "running"} and site.host_of(server_id) == HOST_1
    site.admin.boot()
    assert site.findings() == []


def test_a_server_whose_delete_the_site_had_forgotten_is_not_started_again(site, monkeypatch):
    (host,) = add_rack(site.fleet, site.name, 1)
    server_id, backup = site.admin.boot(1, f"{site.name}:{host.name}"), back_up(site)
    delete(site, server_id)
    site.world.run_for(15)
    monkeypatch.setattr(safekeeping, "deletions", SimpleNamespace(recorded_after=lambda *_: ()))
    remove(site, host)
    restore(site, backup)
    site.world.run_for(30)
    assert site.admin.show(server_id).server["fault"]["message"] == HOST_REMOVED
    assert site.store.get(Host, host.name) is None
    delete(site, server_id)
    assert site.findings() == []


@pytest.mark.parametrize("in_a_restore", [False, True])
def test_a_host_that_rejoined_under_its_name_is_awaited(site, in_a_restore):
    (host,) = add_rack(site.fleet, site.name, 1)
    backup = back_up(site)
    remove(site, host)
    if in_a_restore:
        site.agent.kill()
        restore(site, backup)
    host.start()
    site.world.run_for(10)
    if in_a_restore:
        site.agent.start()
        site.world.run_for(20)
    server_id = site.admin.boot(1, f"{site.name}:{host.name}")
    host.power_off()
    site.world.run_for(5)
    restore(site, backup)
    site.world.run_for(30)
    site.admin.launch().expect(503)
    host.start()
    site.world.run_for(10)
    assert site.host_of(server_id) == host.name


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_host_is_awaited_though_no_other_was_told_that_it_rejoined(site, monkeypatch, is_cut):
    async def never(*_):
        raise Unavailable("The region is out of reach.")

    (host,) = add_rack(site.fleet, site.name, 1)
    backup = back_up(site)
    remove(site, host)
    site.agent.kill()
    host.start()
    site.world.run_for(30)
    server_id = site.admin.boot(1, f"{site.name}:{host.name}")
    site.world.run_for(5)
    host.power_off()
    if is_cut:
        monkeypatch.setattr(rosters, "_take_back_hosts", never)
    restore(site, backup)
    site.agent.start()
    site.world.run_for(30)
    site.admin.show(server_id).expect(503)
    host.start()
    site.world.run_for(10)
    assert site.host_of(server_id) == host.name
