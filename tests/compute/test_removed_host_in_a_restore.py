"""A host that is removed takes with it the only note of its servers' deletes."""

import pytest

from simulation.fleet.racks import add_rack
from skerry.models.hosts import Host
from tests.compute.test_recalled_deletes import delete
from tests.compute.test_restore import back_up, restore

STILL_OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/removed-host-takes-its-deletes.md"
)


@pytest.mark.parametrize("is_removed", [False, pytest.param(True, marks=STILL_OPEN)])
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
