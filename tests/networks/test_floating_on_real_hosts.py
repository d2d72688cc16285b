"""Floating addresses and routers' outlets on real hosts."""

import pytest
from msgspec.structs import replace

from tests.compute.sites import Site
from tests.compute.test_filters import told
from tests.compute.test_real_hosts import SOUND, real_image, set_drivers
from tests.monitoring.test_doctor import troubles
from tests.networks.neutron import on
from tests.networks.test_host_filters import ENDS


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=1)


@pytest.fixture
def site(fleet):
    site = Site(fleet)
    set_drivers(site, *(replace(SOUND, tunnel_address=end) for end in ENDS))
    return site


@pytest.fixture
def network(neutron):
    neutron.router(network := neutron.network())
    return network


def boot(site, port):
    return site.tenant.boot(1, site.name, imageRef=real_image(site), **on(port))


def test_a_floating_address_can_leave_a_fenced_host(site, neutron, network):
    port, standby = neutron.port(network), neutron.port(network)
    host = site.host_of(boot(site, port))
    site.change(host, disabled=True)
    boot(site, standby)
    floating = neutron.floating(port_id=port["id"]).expect(201).json["floatingip"]
    site.switch_off(host)
    site.world.run_for(30)
    neutron.put("floatingip", floating, port_id=standby["id"]).expect(409)
    site.change(host, fenced=True, gives_up_disks=False)
    site.world.run_for(20)
    neutron.put("floatingip", floating, port_id=standby["id"]).expect(200)


def test_the_doctor_names_a_guest_whose_new_router_has_no_way_out(site, neutron):
    site.configure(network="192.0.2.0/29")
    host = site.host_of(boot(site, network := neutron.network()))
    for _ in range(5):
        neutron.floating().expect(201)
    before = troubles(site.fleet)
    neutron.router(network)
    told(site, host)
    site.world.run_for(30)
    assert "no_way_out" in str(troubles(site.fleet) - before)


def test_a_floating_address_shows_the_server_that_has_it(site, neutron, network):
    server_id = boot(site, port := neutron.port(network))
    floating = neutron.floating(port_id=port["id"]).expect(201).json["floatingip"]
    details = neutron.show("floatingip", floating)["port_details"]
    assert (details["device_id"], details["status"]) == (server_id, "ACTIVE")
    assert details.items() <= neutron.show("port", port).items()
