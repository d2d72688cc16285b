"""Confirmed changes that a site's restore undoes, though no leader died and hosts were in reach."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import RackHost
from tests.compute.sites import HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot
from tests.compute.test_restore import back_up


def still_open(entry):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{entry}.md")


@pytest.mark.parametrize("is_host_down", [False, True])
def test_a_restore_keeps_a_lock(site, is_host_down):
    server_id = boot(site)
    RackHost(site.fleet, site.name, 1, 16).start()
    site.world.run_for(5)
    backup = back_up(site)
    if is_host_down:
        site.agent.kill()
    site.admin.post(f"{COMPUTE}/servers/{server_id}/action", {"lock": None}).expect(202)
    site.world.run_for(30)
    go_back(site, backup)
    assert site.admin.show(server_id).expect(200).server["locked"]


@still_open("restore-undoes-drains-and-aggregates")
def test_a_restore_keeps_a_host_disabled(site):
    backup = back_up(site)
    site.change(HOST_2, disabled=True)
    site.world.run_for(5)
    go_back(site, backup)
    assert site.host(HOST_2).disabled


@still_open("restore-undoes-drains-and-aggregates")
def test_a_restored_site_gives_no_aggregates_id_out_again(site):
    def make(name):
        body = {"aggregate": {"name": name, "availability_zone": site.name}}
        reply = site.admin.post(f"{COMPUTE}/os-aggregates", body).expect(200)
        return reply.json["aggregate"]["id"]

    backup = back_up(site)
    first = make("first")
    site.world.run_for(5)
    go_back(site, backup)
    assert make("second") != first
