"""A site notices a loss, and is then restored onto empty disks from a backup that is older."""

import pytest

from tests.directory.test_wrong_dates import DAY_S, set_clocks
from tests.quota.probes import fill, settle_at
from tests.quota.test_repair import back_up, restore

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
