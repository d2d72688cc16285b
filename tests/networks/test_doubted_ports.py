"""A restored site says nothing of a port that may have come or left, until its region has."""

import pytest

from skerry.recovery import awaited
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_restore import back_up
from tests.networks.neutron import ROOT, Neutron, address_of, on, path_of
from tests.networks.test_blocks import make
from tests.networks.test_forgotten_moves import deafened
from tests.networks.test_moving_ports import FIRST, NEXT, THIRD, assert_has_it, stores
from tests.networks.test_moving_ports import network as network


def assert_is_refused(fleet, port, through):
    path = f"{path_of('port')}?network_id={port['network_id']}"
    for client in (fleet.tenant.at(through), fleet.admin.at(through)):
        Neutron(client).get("port", port).expect(503)
        Neutron(client).put("port", port, name="lost").expect(503)
        Neutron(client).delete("port", port).expect(503)
        client.get(path).expect(503)


@pytest.mark.parametrize("in_backup", ["nowhere", "free", "at a server"])
def test_one_that_has_left_is_neither_shown_nor_denied(fleet, neutron, network, in_backup):
    site, flat = Site(fleet, FIRST), neutron.named("network", FIRST)
    local, backup = neutron.port(flat), back_up(site)
    port = neutron.port(network)
    old_server = in_backup == "at a server" and fleet.tenant.boot(site=FIRST, **on(port))
    backup = backup if in_backup == "nowhere" else back_up(site)
    if old_server:
        neutron.destroy(old_server)
    server_id = fleet.tenant.boot(site=NEXT, **on(port))
    with deafened(FIRST):
        go_back(site, backup)
        fleet.cut(FIRST)
        assert_is_refused(fleet, port, FIRST)
        fleet.tenant.at(FIRST).launch(site=FIRST, **on(port)).expect(503)
        assert neutron.at(FIRST).ids("port", f"network_id={flat['id']}") == [local["id"]]
        neutron.at(FIRST).put("port", local, name="served").expect(200)
        assert [wait.resource for wait in awaited(stores(fleet)[FIRST])] == ["moved ports"]
        fleet.heal()
    fleet.world.run_for(20)
    assert_has_it(fleet, neutron, server_id, port)
    assert not awaited(stores(fleet)[FIRST])


def test_one_that_has_come_is_missing_from_no_list(fleet, neutron, network):
    site, port = Site(fleet, FIRST), neutron.port(network)
    neutron.destroy(fleet.tenant.boot(site=NEXT, **on(port)))
    backup = back_up(site)
    neutron.destroy(fleet.tenant.boot(site=FIRST, **on(port)))
    with deafened(FIRST):
        go_back(site, backup)
        assert_is_refused(fleet, port, THIRD)
        fleet.admin.get(path_of("port")).expect(503)
        fleet.tenant.get(f"{ROOT}/quotas/{fleet.tenant.project_id}/details").expect(503)
        fleet.cut(FIRST)
        assert_is_refused(fleet, port, FIRST)
        fleet.heal()
    fleet.world.run_for(20)
    assert_has_it(fleet, neutron, "", port)


@pytest.mark.usefixtures("no_archives")
def test_a_deleted_one_whose_address_has_left_is_not_shown(fleet, neutron, network):
    """Nor is its floating address, which would lead to another port's address."""
    neutron.router(network)
    site, port = Site(fleet, FIRST), make(neutron, network, FIRST)
    floating = neutron.floating(port_id=port["id"]).json["floatingip"]
    backup = back_up(site)
    neutron.delete("port", port).expect(204)
    make(neutron, network, NEXT, address_of(port))
    with deafened(FIRST):
        go_back(site, backup)
        neutron.get("port", port).expect(503)
        neutron.put("port", port, name="lost").expect(503)
        neutron.get("floatingip", floating).expect(503)
        fleet.tenant.get(path_of("port")).expect(503)
        aged = fleet.tenant.get(f"{path_of('port')}?freshness=true").expect(200).json
        assert aged["freshness"]["unavailable_sites"] == [FIRST]
        assert port["id"] not in [each["id"] for each in aged["ports"]]
    fleet.world.run_for(20)
    neutron.get("port", port).expect(404)
    assert neutron.show("floatingip", floating)["port_id"] is None
