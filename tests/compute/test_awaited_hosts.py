"""Which silent hosts a cut site awaits after a power cut, in case its disks have gone back."""

import pytest

from simulation.fleet.racks import RackHost
from skerry.compute.restores import region_witness
from tests.compute import test_restored_guests
from tests.compute.sites import HOST_2
from tests.compute.test_restored_guests import as_if_cut, do, power_cycle

site, server_id = test_restored_guests.site, test_restored_guests.server_id


@pytest.mark.parametrize(
    ("was_down", "others", "power_cuts"),
    [
        (False, "off", 1),
        (True, "off", 1),
        (True, "off", 2),
        (True, "off after a harmless power cut", 1),
        (False, "parted", 1),
        (True, "long parted", 1),
        (True, "parted", 1),
        (True, "parted from the leader", 1),
    ],
)
def test_hosts_that_missed_the_lost_writes_do_not_speak_for_a_silent_one(
    make_site, monkeypatch, was_down, others, power_cuts
):
    """Only the nodes' disks go back."""
    site = make_site(hosts=4)
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    (silent := RackHost(site.fleet, site.name, 1, 16)).start()
    site.world.run_for(5)
    if was_down:
        silent.power_off()
        site.world.run_for(30)
    if "harmless" in others:
        power_cycle(site)
        site.world.run_for(30)
    if are_off := others.startswith("off"):
        site.agent.power_off()
    else:
        leader = site.fleet.leader(site.name)
        nodes = [leader] if "leader" in others else site.fleet.nodes(site.name)
        site.world.internet.partition([site.agent.name], (node.name for node in nodes))
        site.world.run_for(30 if others == "long parted" else 0)
    images = {node: node.drive.image() for node in site.fleet.nodes(site.name)}
    if was_down:
        silent.start()
    site.world.run_for(30)
    server_id = site.admin.boot(1, f"{site.name}:{silent.name}")
    site.world.run_for(3)
    silent.power_off()

    def go_back(node):
        node.drive.restore(images[node])
        site.world.internet.blocked.clear()

    power_cycle(site, go_back)
    if are_off:
        site.agent.start()
    site.world.run_for(30)
    for _ in range(power_cuts - 1):
        power_cycle(site)
        site.world.run_for(30)
    answers = site.admin.show(server_id).status, site.admin.launch().status
    silent.start()
    site.world.run_for(20)
    site.admin.show(server_id).expect(200)
    assert answers == (503, 503)


@pytest.mark.parametrize("then_s", [3, 0])
def test_a_running_agent_shows_the_loss_of_a_down_hosts_return(make_site, monkeypatch, then_s):
    site = make_site(hosts=4)
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    (silent := RackHost(site.fleet, site.name, 1, 16)).start()
    site.world.run_for(5)
    silent.power_off()
    site.world.run_for(30)
    images = {node: node.drive.image() for node in site.fleet.nodes(site.name)}
    silent.start()
    site.world.run_until(lambda: site.host(silent.name).up)
    server_id = site.admin.boot(1, f"{site.name}:{silent.name}")
    site.world.run_for(then_s)
    silent.power_off()
    power_cycle(site, lambda node: node.drive.restore(images[node]))
    site.world.run_for(30)
    assert site.admin.show(server_id).status == 503


@pytest.mark.parametrize("dead_for_s", [30, 0])
@pytest.mark.parametrize("all_go_off", [True, False])
def test_a_cut_site_with_a_dead_host_launches_after_a_power_cut_once_that_is_fenced(
    site, server_id, monkeypatch, dead_for_s, all_go_off
):
    monkeypatch.setattr(region_witness, "_ask", as_if_cut)
    site.switch_off(HOST_2)
    site.world.run_for(dead_for_s)
    if all_go_off:
        site.agent.power_off()
    power_cycle(site, lambda _: None)
    if all_go_off:
        site.agent.start()
    site.world.run_for(30)
    assert HOST_2.encode() in site.admin.launch().expect(503).body
    do(site, server_id, "os-stop", status="SHUTOFF")
    site.change(HOST_2, fenced=True)
    site.admin.boot()
    assert not site.store.restored_at
