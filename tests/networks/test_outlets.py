"""A guest comes behind a router on a real host only if that router can send from there."""

import pytest

from simulation.fleet.client import COMPUTE
from skerry.compute.filters import outlets
from skerry.models.filters import SHARED_DOMAIN
from tests.compute.sites import HOST_1, HOST_2
from tests.compute.test_filters import told
from tests.compute.test_real_hosts import real_image
from tests.networks.neutron import on
from tests.networks.test_floating_on_real_hosts import boot
from tests.networks.test_floating_on_real_hosts import fleet as fleet
from tests.networks.test_floating_on_real_hosts import site as site


@pytest.fixture
def network(site, neutron):
    site.configure(network="192.0.2.0/29")
    neutron.router(network := neutron.network())
    return network


def leave_free(neutron, count):
    for _ in range(5 - count):
        neutron.floating().expect(201)


def launch(site, network, **more):
    return site.tenant.launch(1, site.name, imageRef=real_image(site), **on(network), **more)


def outside_of(site, server_id):
    told(site, host := site.host_of(server_id))
    site.world.run_for(30)
    (router,) = told(site, host).filters.routers.values()
    return router.outside


def test_a_launch_on_a_full_network_is_refused(site, neutron, network):
    leave_free(neutron, 0)
    assert "to send from" in str(launch(site, network).expect(409).json)


def test_a_launch_takes_the_last_address_before_its_host_asks(site, neutron, network):
    leave_free(neutron, 1)
    server_id = launch(site, network).expect(202).id
    neutron.floating().expect(409)
    assert outside_of(site, server_id).outlet


def test_a_list_from_before_the_launch_does_not_free_it(site, neutron, network):
    leave_free(neutron, 1)
    host = site.host_of(boot(site, network))
    leader = site.fleet.leader(site.name)
    leader.run(leader.program.homes.write(site.name, outlets.SET, (host, [])))
    neutron.floating().expect(409)


def test_it_is_freed_with_the_last_guest(site, neutron, network):
    start_hosts(site)
    leave_free(neutron, 3)
    host = site.host_of(server_id := boot(site, network))
    neutron.floating().expect(409)
    neutron.destroy(server_id)
    told(site, host)
    neutron.floating().expect(201)


def test_guests_on_one_host_share_it(site, neutron, network):
    leave_free(neutron, 1)
    site.change(HOST_2, disabled=True)
    launch(site, network, min_count=2, max_count=2).expect(202)
    launch(site, network).expect(202)


def test_a_port_with_a_floating_address_needs_none(site, neutron, network):
    leave_free(neutron, 1)
    neutron.floating(port_id=(port := neutron.port(network))["id"]).expect(201)
    assert outside_of(site, boot(site, port)).floating


def test_an_attachment_on_a_full_network_is_refused(site, neutron, network):
    server_id = boot(site, neutron.network(cidr="10.77.0.0/24"))
    leave_free(neutron, 0)
    body = {"interfaceAttachment": {"net_id": network["id"]}}
    reply = site.tenant.post(f"{COMPUTE}/servers/{server_id}/os-interface", body)
    assert "to send from" in str(reply.expect(409).json)


@pytest.mark.parametrize(("free", "status"), [(1, 409), (2, 202)])
def test_so_is_a_move(site, neutron, network, free, status):
    leave_free(neutron, free)
    site.change(HOST_2, disabled=True)
    server_id = boot(site, network)
    site.change(HOST_2, disabled=False)
    site.admin.act(server_id, "migrate", None).expect(status)
    neutron.floating().expect(409)


@pytest.mark.parametrize("count", [1, 3])
def test_a_launch_on_a_full_network_goes_to_the_host_that_has_one(site, neutron, network, count):
    leave_free(neutron, 1)
    host = site.host_of(boot(site, network))
    server_id = launch(site, network, min_count=count, max_count=count).expect(202).id
    assert site.host_of(server_id) == host


def shared_outlet_of(site, server_id):
    site.world.run_for(3)
    routers = told(site, site.host_of(server_id)).filters.routers
    shared = routers.pop(SHARED_DOMAIN)
    assert [router.shares_outlet for router in routers.values()] == [True]
    assert site.findings() == []
    return shared.outside.outlet


def start_hosts(site):
    """They ask for their filters before the operator has chosen the site's network."""
    for network in ("10.9.0.0/24", "192.0.2.0/29"):
        site.configure(network=network)
        for host in (HOST_1, HOST_2):
            told(site, host)


def test_a_guest_that_gets_its_router_later_has_a_way_out(site, neutron):
    start_hosts(site)
    server_id = boot(site, network := neutron.network())
    taken = [neutron.floating().expect(201).json["floatingip"] for _ in range(3)]
    neutron.floating().expect(409)
    neutron.router(network)
    outlet = shared_outlet_of(site, server_id)
    assert outlet.startswith("192.0.2.") and outlet not in {f["floating_ip_address"] for f in taken}
    neutron.delete("floatingip", taken[0]).expect(204)
    assert outside_of(site, server_id).outlet == taken[0]["floating_ip_address"]


def test_so_has_one_that_loses_its_floating_address(site, neutron):
    start_hosts(site)
    neutron.router(network := neutron.network())
    bound = neutron.floating(port_id=(port := neutron.port(network))["id"]).expect(201)
    leave_free(neutron, 3)
    server_id = boot(site, port)
    neutron.put("floatingip", bound.json["floatingip"], port_id=None).expect(200)
    assert shared_outlet_of(site, server_id)
