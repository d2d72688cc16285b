"""A site of three nodes and too few other hosts, whose witnesses are nodes at other sites."""

import pytest

from skerry.operator.repair.hubs import set_parent
from tests.hubs.hub import HUB, PARENT


@pytest.fixture
def hub(make_hub):
    hub = make_hub(3)
    until_witnessed(hub.fleet, HUB, PARENT)
    return hub


def until_witnessed(fleet, site, by):
    def is_witnessed():
        leader = fleet.current_leader(site)
        status = leader and leader.program.store.replica.status()
        nodes = tuple(node.name for node in fleet.nodes(by))
        outside = status and tuple(name for name in status.witnesses if "/" in name)
        return outside == nodes and len(status.in_sync) == 3

    fleet.world.run_until(is_witnessed, 30, f"witnesses at {by}")


@pytest.mark.parametrize("parent_reboots", [False, True])
def test_it_resumes_with_a_dead_machine_and_an_old_disk(hub, parent_reboots):
    server_id = hub.launch()
    dead, old, sound = hub.nodes
    image = old.drive.image()
    hub.rename_s(server_id, "last")
    dead.power_off()
    old.power_off()
    old.drive.restore(image)
    hub.reboot(old, sound, *hub.fleet.nodes(PARENT) * parent_reboots)
    assert hub.name_of(server_id, old) == "last"
    hub.launch(sound)


def test_it_refuses_if_the_survivor_with_every_write_went_back(hub):
    server_id = hub.launch()
    dead, (old, behind) = hub.fleet.leader(HUB), hub.fleet.followers(HUB)
    image = old.drive.image()
    behind.power_off()
    hub.rename_s(server_id, "last", dead)
    dead.power_off()
    hub.reboot(old, disk=lambda drive: drive.restore(image))
    behind.start()
    hub.world.run_for(30)
    hub.tenant.at(old).show(server_id).expect(503)
    dead.start()
    assert hub.name_of(server_id, old) == "last"


def test_in_a_cut_it_does_without_them_and_survives_a_death(hub):
    server_id = hub.launch()
    hub.fleet.cut(HUB)
    hub.world.run_for(3)
    hub.fleet.leader(HUB).power_off()
    hub.world.run_for(1.5)
    hub.rename_s(server_id, "cut", hub.fleet.leader(HUB))


def test_they_follow_a_new_parent_and_the_old_ones_fall_silent(hub):
    hub.office.run(set_parent, [HUB], "site-002")
    until_witnessed(hub.fleet, HUB, "site-002")
    hub.world.run_for(200)
    assert not any(
        "witness" in task.get_name()
        for node in hub.fleet.nodes(PARENT)
        for task in node.runtime._tasks
        if task.get_name() != "invite witnesses" and "leader's duty" not in task.get_name()
    )


def test_a_site_with_no_parent_uses_its_regions_nodes_but_none_that_stands_there(make_fleet):
    fleet = make_fleet(sites=4)
    until_witnessed(fleet, "site-004", "region-01")
    tenant = fleet.tenant.at("site-004")
    server_id = tenant.boot()
    fleet.cut("site-004")
    fleet.leader("site-004").power_off()
    fleet.world.run_for(1.5)
    tenant.destroy(server_id).expect(204)  # Its two hosts stored who was left out.
    assert not fleet.leader("site-001").program.store.replica.status().witnesses
