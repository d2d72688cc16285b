"""A group notices a loss, and is then restored onto empty disks from a backup that is older."""

import pytest

from skerry.store import restored_revision
from tests.directory.test_wrong_dates import DAY_S, set_clocks
from tests.networks.neutron import Neutron
from tests.quota.probes import fill, settle_at
from tests.quota.test_repair import back_up, restore
from tests.recovery.test_deposits import each_node, reboot, store_of

SITE, OTHER = "site-002", "site-003"


@pytest.mark.parametrize("skew_s", [0, DAY_S])
def test_the_whole_quota_can_be_launched_whatever_the_clocks_showed_at_the_loss(make_fleet, skew_s):
    fleet = make_fleet(sites=4, regions=1, hosts=2, host_vcpus=32)
    tenant, nodes = fleet.new_tenant("web", cores=12), fleet.nodes(SITE)
    settle_at(tenant, SITE, 2)
    backup = back_up(fleet, SITE)
    images = {node: node.drive.image() for node in nodes}
    settle_at(tenant, SITE, 2)
    fleet.world.run_for(10)

    for node in nodes:
        node.power_off()
        node.drive.restore(images[node])
    set_clocks(fleet, skew_s, [SITE])
    for node in nodes:
        node.start()
    fleet.world.run_for(30)
    set_clocks(fleet, 0)
    fleet.world.run_for(30)
    assert fleet.leader(SITE).program.homes.local.restored_at
    settle_at(tenant, OTHER, 3)

    restore(fleet, SITE, backup)
    fleet.world.run_for(60)
    assert len(fill(tenant, OTHER)) == 12 - 7


@pytest.mark.parametrize("do_sites_reboot", [False, True])
def test_a_region_below_its_own_loss_keeps_each_limit_and_network(make_fleet, do_sites_reboot):
    fleet = make_fleet(sites=4, regions=1, hosts=2, host_vcpus=32)
    tenant, (region,) = fleet.new_tenant("web", cores=20), fleet.regions
    settle_at(tenant, SITE, 2)
    backup = back_up(fleet, region)
    for node in fleet.nodes(region):
        node.wall_skew_s = DAY_S
    reboot(fleet, region)
    fleet.world.run_for(30)
    set_clocks(fleet, 0)
    fleet.world.run_for(30)
    lost_at = store_of(fleet, region).restored_at
    assert lost_at > restored_revision(backup, fleet.operator.runtime.clock.wall())
    fleet.admin.set_limits(tenant.project_id, cores=11).expect(200)
    settle_at(tenant, OTHER, 3)
    router = Neutron(tenant).make("router")

    each_node(fleet, [region], "kill")
    reboot(fleet, *fleet.sites * do_sites_reboot)
    restore(fleet, region, backup)
    fleet.world.run_for(60)
    assert store_of(fleet, region).restored_at > lost_at
    assert len(fill(tenant, OTHER)) + len(fill(tenant, SITE)) == 11 - 5
    Neutron(tenant).get("router", router).expect(200)
    fleet.admin.set_limits(tenant.project_id, cores=12).expect(200)
    assert len(fill(tenant, SITE)) == 1
