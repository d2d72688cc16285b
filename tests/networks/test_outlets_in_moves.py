"""While a site's network is full, a guest that moves goes to a host that has its outlet."""

import pytest
from msgspec.structs import replace

from simulation.fleet.racks import add_rack
from tests.compute.sites import Site
from tests.compute.test_adoption import go_back
from tests.compute.test_filters import told
from tests.compute.test_real_hosts import SOUND, set_drivers
from tests.compute.test_restore import back_up
from tests.networks.test_floating_on_real_hosts import boot
from tests.networks.test_outlets import leave_free, outside_of
from tests.networks.test_outlets import network as network


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=1, hosts=3)


@pytest.fixture
def site(fleet):
    site = Site(fleet)
    set_drivers(site, *(replace(SOUND, tunnel_address=f"198.51.100.{n}") for n in (1, 2, 3)))
    return site


@pytest.mark.parametrize("way", ["migrate", "evacuate"])
def test_a_guest_that_leaves_its_host_goes_to_one_that_has_a_way_out(site, neutron, network, way):
    leave_free(neutron, 2)
    leaving, staying = (boot(site, network) for _ in range(2))
    source, target = site.host_of(leaving), site.host_of(staying)
    assert source != target
    if way == "evacuate":
        site.change(source, fenced=True)
    site.admin.act(leaving, way, {} if way == "evacuate" else None).expect(200, 202)
    site.world.run_for(30)
    assert site.host_of(leaving) == target


def test_a_restored_site_lets_its_dead_hosts_be_emptied(site, network):
    server_id = boot(site, network)
    source, rack = site.host_of(server_id), add_rack(site.fleet, site.name, 2)
    backup = back_up(site)
    site.switch_off(source)
    for host in rack:
        host.power_off()
    go_back(site, backup)
    for name in source, *(host.name for host in rack):
        site.change(name, fenced=True)
    site.world.run_for(20)
    site.admin.act(server_id, "evacuate", {}).expect(200)
    site.world.run_for(30)
    assert site.host_of(server_id) != source
    told(site, site.host_of(server_id))
    site.run(site.hosts.remove(None, site.host(source)))
    assert outside_of(site, server_id).outlet
