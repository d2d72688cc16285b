"""Confirmed changes that no guest shows, and that a site's restore must not undo."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import RackHost
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot
from tests.compute.test_restore import back_up, restore

AGGREGATES = f"{COMPUTE}/os-aggregates"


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


def test_a_restore_keeps_a_host_disabled(site):
    backup = back_up(site)
    site.change(HOST_2, disabled=True)
    site.world.run_for(5)
    go_back(site, backup)
    assert site.host(HOST_2).disabled


def create(site, name):
    body = {"aggregate": {"name": name, "availability_zone": site.name}}
    return site.admin.post(AGGREGATES, body)


def make(site, name):
    return f"{AGGREGATES}/{create(site, name).expect(200).json['aggregate']['id']}"


def rename(site, path, name):
    site.admin.put(path, {"aggregate": {"name": name}}).expect(200)


def state_of(site):
    hosts = [(site.host(n).disabled, site.host(n).disabled_reason) for n in (HOST_1, HOST_2)]
    return hosts, site.admin.get(AGGREGATES).expect(200).json["aggregates"]


def test_a_restored_site_gives_no_aggregates_id_out_again(site):
    backup, first = back_up(site), make(site, "first")
    site.world.run_for(5)
    site.agent.kill()
    restore(site, backup)
    site.world.run_for(10)
    assert "has yet to hear" in str(create(site, "second").expect(503).json)
    site.admin.get(first).expect(503)
    site.agent.start()
    site.world.run_for(30)
    assert make(site, "second") != first


@pytest.mark.parametrize("is_stale_host_first", [False, True])
def test_the_later_change_counts_whichever_host_tells_first(site, is_stale_host_first):
    (stale := RackHost(site.fleet, site.name, 1, 16)).start()
    site.world.run_for(5)
    a, b, gone = (make(site, name) for name in ("a", "b", "reused"))
    site.change(HOST_2, disabled=True)
    backup, brief = back_up(site), make(site, "brief")
    rename(site, a, "spare")
    site.change(HOST_1, disabled=True)
    site.world.run_for(2)
    stale.agent.kill()
    rename(site, b, "a")
    rename(site, a, "b")
    for path in (gone, brief):
        site.admin.delete(path).expect(200)
    new = make(site, "reused")
    site.admin.post(f"{new}/action", {"add_host": {"host": HOST_1}}).expect(200)
    site.admin.post(f"{new}/action", {"set_metadata": {"metadata": {"ssd": "yes"}}}).expect(200)
    for host in (HOST_1, HOST_2):
        site.change(host, disabled=False)
    site.world.run_for(2)
    before = state_of(site)
    agents = (stale.agent, site.agent) if is_stale_host_first else (site.agent, stale.agent)
    site.agent.kill()
    restore(site, backup)
    for agent in agents:
        agent.start()
        site.world.run_for(15)
    assert state_of(site) == before


def test_a_name_that_passed_to_another_aggregate_waits_for_no_earlier_note(site):
    (other := RackHost(site.fleet, site.name, 1, 16)).start()
    site.world.run_for(5)
    old, backup = make(site, "a"), back_up(site)
    other.agent.kill()
    rename(site, old, "b")
    site.world.run_for(20)
    site.agent.kill()
    other.agent.start()
    site.world.run_for(10)
    make(site, "a")
    site.world.run_for(2)
    before = state_of(site)
    restore(site, backup)
    site.world.run_for(20)
    site.agent.start()
    site.world.run_for(15)
    assert state_of(site) == before
