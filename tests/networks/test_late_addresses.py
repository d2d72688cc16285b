"""A site's first launch on a network is accepted at once, and built when its address has come."""

import pytest

from skerry.compute.attachments.ports.late import GIVE_UP_AFTER_S, LateNics
from skerry.models.ports import LateNic
from skerry.runtime.errors import Unavailable
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.neutron import in_groups, on

FAR = "site-004"


@pytest.fixture
def network(fleet, neutron):
    fleet.tenant.boot(1, "site-001", **on(network := neutron.network()))
    neutron.make("security_group", name="web")
    fleet.tenant.boot(1, FAR)  # So that it has rights.
    fleet.world.run_for(3)
    return network


def launch(fleet, network, **fields):
    return fleet.tenant.at(FAR).launch(1, FAR, **in_groups("web") | on(network), **fields)


def accepted_in_a_cut(fleet, network):
    fleet.cut(FAR)
    server_id = launch(fleet, network).expect(202).id
    fleet.world.run_for(10)
    assert fleet.tenant.at(FAR).show(server_id).server["status"] == "BUILD"
    return server_id


def assert_built(fleet, neutron, server_id):
    server = fleet.tenant.wait_for(server_id, "ACTIVE").server
    (port,) = neutron.ports_of(server_id)
    assert server["addresses"]["net"][0]["addr"] == port["fixed_ips"][0]["ip_address"]
    assert server["security_groups"] == [{"name": "web"}] and len(port["security_groups"]) == 1
    assert not Site(fleet, FAR).store.query(LateNic).all()


def test_it_waits_for_no_region_and_a_repeat_gets_the_same_server(fleet, neutron, network):
    began_at = fleet.world.now
    server_id = launch(fleet, network, key="once").expect(202).id
    assert fleet.world.now - began_at < 0.015
    assert launch(fleet, network, key="once").id == server_id
    assert_built(fleet, neutron, server_id)


def test_it_outlasts_a_cut_and_its_sites_leader(fleet, neutron, network):
    server_id = accepted_in_a_cut(fleet, network)
    launch(fleet, network).expect(503)
    (leader := fleet.leader(FAR)).kill()
    fleet.heal()
    assert_built(fleet, neutron, server_id)
    leader.start()


def test_a_long_cut_ends_it_in_error_and_frees_its_room(fleet, network):
    server_id = accepted_in_a_cut(fleet, network)
    fleet.world.run_for(GIVE_UP_AFTER_S + 15)
    server = fleet.tenant.at(FAR).show(server_id).server
    assert server["status"] == "ERROR" and "address" in server["fault"]["message"]


def test_it_can_be_deleted_meanwhile(fleet, neutron, network):
    neutron.at(FAR).destroy(accepted_in_a_cut(fleet, network))
    fleet.heal()
    fleet.world.run_for(10)
    assert not Site(fleet, FAR).store.query(LateNic).all()
    assert len(neutron.listed("port", f"network_id={network['id']}")) == 1


@pytest.mark.parametrize("is_built", [True, False])
def test_a_restore_gives_it_no_second_port(fleet, neutron, network, is_built, monkeypatch):
    async def refuse(*_):
        raise Unavailable("The region is slow.")

    monkeypatch.setattr(LateNics, "_try", refuse)
    server_id, ports = launch(fleet, network).expect(202).id, []
    backup = back_up(site := Site(fleet, FAR))
    if is_built:
        monkeypatch.undo()
        fleet.tenant.wait_for(server_id, "ACTIVE")
        ports = neutron.ports_of(server_id)
    go_back(site, backup)
    monkeypatch.undo()
    fleet.world.run_for(15)
    # As any other launch that its host had yet to build.
    assert fleet.tenant.show(server_id).server["status"] == ("ACTIVE" if is_built else "ERROR")
    assert [port["id"] for port in neutron.ports_of(server_id)] == [port["id"] for port in ports]
    assert not site.store.query(LateNic).all()
    neutron.destroy(server_id)


def test_a_launch_on_a_subnet_that_has_filled_up_gets_its_answer_first(fleet, neutron):
    network = neutron.network(cidr="192.168.1.0/25")
    neutron.make("security_group", name="web")
    for _ in range(60):
        neutron.port(network)
    fleet.tenant.boot(1, FAR)
    fleet.world.run_for(3)
    server_id = launch(fleet, network).expect(202).id
    assert fleet.tenant.at(FAR).show(server_id).server["addresses"]
