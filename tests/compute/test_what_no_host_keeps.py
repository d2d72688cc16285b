"""What a restore would undo, as no host was told of it."""

import pytest

from simulation.fleet.client import COMPUTE
from simulation.fleet.racks import RackHost
from skerry.agent.fake import Faults
from skerry.compute.servers.history import MAX_ACTIONS, NOT_DONE
from skerry.models.servers import History
from tests.compute.sites import HOST_1
from tests.compute.test_adoption import go_back
from tests.compute.test_recalled_deletes import boot, delete
from tests.compute.test_restore import back_up, restore
from tests.compute.test_restored_guests import do

LARGE = {f"key-{number}": "x" * 255 for number in range(100)}


def test_a_new_leader_hands_out_a_delete_that_has_ended(site):
    server_id, backup = boot(site), back_up(site)
    site.agent.kill()
    site.world.run_for(40)
    site.change(HOST_1, fenced=True)
    delete(site, server_id)
    (leader := site.fleet.leader(site.name)).kill()
    site.world.run_for(5)
    leader.start()
    RackHost(site.fleet, site.name, 1, 16).start()
    site.world.run_for(30)
    go_back(site, backup)
    site.admin.show(server_id).expect(404)


@pytest.mark.parametrize("leader_dies", [False, True])
@pytest.mark.parametrize("is_own_host_first", [False, True])
@pytest.mark.parametrize("metadata", [{}, LARGE])
def test_a_restore_keeps_the_edits_that_a_down_host_missed(
    site, metadata, is_own_host_first, leader_dies
):
    (other := RackHost(site.fleet, site.name, 1, 16)).start()
    site.world.run_for(5)
    old, backup, new = boot(site), back_up(site), boot(site)
    site.agent.kill()
    for each in (old, new):
        site.admin.put(f"{COMPUTE}/servers/{each}/metadata", {"metadata": metadata}).expect(200)
        site.admin.put(f"{COMPUTE}/servers/{each}", {"server": {"name": "later"}}).expect(200)
    if leader_dies:
        (leader := site.fleet.leader(site.name)).kill()
        leader.start()
    site.world.run_for(10)
    other.agent.kill()
    restore(site, backup)
    for agent in (site.agent, other.agent) if is_own_host_first else (other.agent, site.agent):
        agent.start()
        site.world.run_for(10)
    assert [site.admin.show(each).server["name"] for each in (old, new)] == ["later"] * 2


def actions_of(site, server_id):
    path = f"{COMPUTE}/servers/{server_id}/os-instance-actions"
    return site.admin.get(path).json["instanceActions"]


@pytest.mark.parametrize("rounds", [1, MAX_ACTIONS])
def test_a_restore_keeps_a_servers_actions(site, rounds):
    do(site, old := boot(site), "os-stop", status="SHUTOFF")
    backup, new = back_up(site), boot(site)
    do(site, old, "os-start")
    for each in (old, new) * rounds:
        do(site, each, "os-stop", status="SHUTOFF")
        do(site, each, "os-start")
    before = [actions_of(site, each) for each in (old, new)]
    for _ in range(2):
        go_back(site, backup)
        assert [actions_of(site, each) for each in (old, new)] == before


def test_an_action_that_its_host_kept_but_never_did_shows_as_failed(site):
    server_id, backup = boot(site), back_up(site)
    site.hypervisor.faults = Faults(change_ms=60_000)
    site.admin.act(server_id, "os-stop").expect(202)
    site.world.run_for(1)
    go_back(site, backup)
    assert site.admin.show(server_id).server["status"] == "ACTIVE"
    latest = site.store.get(History, server_id).actions[-1]
    assert (latest.action, latest.error) == ("stop", NOT_DONE)


@pytest.mark.parametrize("is_former_host_first", [False, True])
def test_no_action_shows_as_failed_because_its_server_moved_since_the_backup(
    site, is_former_host_first
):
    (other := RackHost(site.fleet, site.name, 1, 16)).start()
    site.world.run_for(5)
    server_id, backup = boot(site), back_up(site)
    do(site, server_id, "migrate", {"host": other.name}, "VERIFY_RESIZE")
    do(site, server_id, "confirmResize")
    site.world.run_for(2)
    before, agents = actions_of(site, server_id), [other.agent, site.agent]
    for agent in agents:
        agent.kill()
    restore(site, backup)
    for agent in reversed(agents) if is_former_host_first else agents:
        agent.start()
        site.world.run_for(10)
    assert actions_of(site, server_id) == before
