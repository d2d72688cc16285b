"""A site that went back with no operator learns from its region which hosts it has forgotten."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import add_rack
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.compute.test_usage import ALWAYS, core_seconds


def test_a_report_is_refused_or_has_the_usage_of_a_host_that_is_newer_than_the_backup(site):
    backup = back_up(site)
    (host,) = add_rack(site.fleet, site.name, 1)
    server_id = site.admin.boot(1, f"{site.name}:{host.name}")
    site.world.run_for(30)
    site.admin.destroy(server_id).expect(204)
    site.world.run_for(30)
    used = core_seconds(site.admin)
    host.power_off()
    go_back(site, backup)
    site.admin.get(f"{COMPUTE}/os-simple-tenant-usage?{ALWAYS}").expect(503)
    host.start()
    site.world.run_for(10)
    assert core_seconds(site.admin) == pytest.approx(used, abs=0.1)
