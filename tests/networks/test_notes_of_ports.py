"""Free ports in a restore, when hosts are away or come back in any order."""

import pytest

from simulation.fleet.racks import RackHost, add_rack
from skerry.models.hosts import Host
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up, restore
from tests.networks.neutron import on

FAR = "site-004"


@pytest.fixture
def site(fleet):
    return Site(fleet, FAR)


@pytest.fixture
def flat(neutron):
    return neutron.named("network", FAR)


def test_ports_that_were_made_with_no_agent_are_archived_when_it_returns(site, neutron, flat):
    backup = back_up(site)
    site.agent.kill()
    ports = [neutron.port(flat, description="x" * 255) for _ in range(30)]
    site.agent.start()
    site.world.run_for(5)
    go_back(site, backup)
    assert {each["id"] for each in neutron.listed("port")} == {each["id"] for each in ports}


@pytest.mark.parametrize("is_used_again", [False, True])
def test_a_delete_that_is_done_again_undoes_no_later_change_to_its_port(
    site, neutron, flat, is_used_again
):
    """The deleted server's host is heard first, and has none of the port's notes."""
    rack, port = RackHost(site.fleet, FAR, 1, 16), neutron.port(flat)
    site.agent.kill()
    rack.agent.start()
    site.world.run_for(40)
    first = site.tenant.boot(1, FAR, **on(port))
    site.agent.start()
    site.world.run_for(5)
    backup = back_up(site)
    neutron.destroy(first)
    rack.agent.kill()
    site.world.run_for(40)
    neutron.put("port", port, name="later").expect(200)
    holder = site.tenant.boot(1, FAR, **on(port)) if is_used_again else ""
    site.world.run_for(2)

    site.agent.kill()
    restore(site, backup)
    for agent in rack.agent, site.agent:
        agent.start()
        site.world.run_for(15)
    shown = neutron.get("port", port).expect(200).json["port"]
    assert (shown["name"], shown["device_id"]) == ("later", holder)


@pytest.mark.parametrize("owed_for_s", [0, 25])
@pytest.mark.parametrize("whole_site", [False, True])
def test_a_new_leader_hands_out_the_notes_that_the_last_one_owed(
    site, neutron, flat, whole_site, owed_for_s
):
    edited, deleted = neutron.port(flat), neutron.port(flat)
    backup = back_up(site)
    site.agent.kill()
    neutron.port(flat, name="new")
    neutron.put("port", edited, name="edited").expect(200)
    neutron.delete("port", deleted).expect(204)
    site.world.run_for(owed_for_s)
    for node in (dead := site.fleet.nodes(FAR) if whole_site else [site.fleet.leader(FAR)]):
        node.power_off()
    site.world.run_for(5)
    for machine in (*dead, site.agent):
        machine.start()
    site.world.run_for(30)
    go_back(site, backup)
    assert sorted(each["name"] for each in neutron.listed("port")) == ["edited", "new"]


@pytest.mark.parametrize("is_flat", [True, False])
def test_no_address_is_given_out_while_only_fenced_hosts_may_know_of_a_port(
    site, neutron, flat, is_flat
):
    network = flat if is_flat else neutron.network(cidr="192.168.1.0/29", site=FAR)
    neutron.port(network)
    (spare := RackHost(site.fleet, FAR, 3, 16)).start()
    keepers = add_rack(site.fleet, FAR, 2)
    backup = back_up(site)
    spare.power_off()
    site.world.run_for(30)
    port = neutron.port(network)
    site.world.run_for(2)
    site.agent.kill()
    for host in keepers:
        host.power_off()
    restore(site, backup)
    spare.start()
    site.world.run_for(40)
    for host in site.store.query(Host).keep(lambda host: host.name != spare.name).all():
        site.change(host.name, fenced=True, gives_up_disks=False)
    neutron.post("port", network_id=network["id"], fixed_ips=port["fixed_ips"]).expect(503)
    neutron.post("port", network_id=network["id"]).expect(503)
    site.tenant.launch(1, FAR, **on(network)).expect(503)
    site.tenant.launch(1, FAR, networks="none").expect(503)
    if not is_flat:
        neutron.delete("network", network).expect(503)
    site.agent.start()
    keepers[0].start()
    site.change(keepers[1].name, fenced=True)
    site.world.run_for(30)
    assert neutron.show("port", port)["fixed_ips"] == port["fixed_ips"]
    neutron.port(network)
    assert [(each.kind, each.subject) for each in site.findings()] == [("fenced", keepers[1].name)]
    keepers[1].start()
    site.world.run_for(10)


@pytest.mark.parametrize("is_heard_between", [False, True])
def test_a_second_restore_keeps_what_hosts_have_of_the_first_ones_loss(
    site, neutron, flat, is_heard_between
):
    doomed, backup = neutron.port(flat), back_up(site)
    made, later = neutron.port(flat), neutron.port(flat)
    neutron.delete("port", doomed).expect(204)
    site.world.run_for(5)
    site.agent.kill()
    restore(site, backup)
    if is_heard_between:
        site.agent.start()
        site.world.run_for(30)
        neutron.delete("port", later).expect(204)
    site.world.run_for(30)
    go_back(site, back_up(site))
    kept = {each["id"] for each in ([made] if is_heard_between else [made, later])}
    assert {each["id"] for each in neutron.listed("port")} == kept


def test_a_removed_host_that_returns_brings_no_deleted_port_back(site, neutron, flat):
    (other := RackHost(site.fleet, FAR, 1, 16)).start()
    site.world.run_for(5)
    backup, port = back_up(site), neutron.port(flat)
    site.world.run_for(2)
    other.agent.kill()
    go_back(site, backup)
    site.change(other.name, fenced=True)
    site.world.run_for(5)
    site.run(site.hosts.remove(None, site.host(other.name)))
    neutron.delete("port", port).expect(204)
    site.world.run_for(30)
    other.agent.start()
    site.world.run_for(30)
    assert site.host(other.name).up
    neutron.get("port", port).expect(404)
