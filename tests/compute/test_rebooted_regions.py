"""Launches that a region decides go on within 10 s of its return from a reboot."""

import pytest

from tests.recovery.lost_deposits import deposits  # noqa: F401

REGION = "region-01"
MENDS_WITHIN_S = 10


@pytest.mark.usefixtures("deposits")
@pytest.mark.parametrize("loses_its_leader", [False, True])
def test_a_new_leader_does_not_begin_a_rebooted_regions_wait_again(fleet, loses_its_leader):
    tenant = fleet.new_tenant("web", cores=4)
    tenant.launch(1, key="before").expect(202)
    for node in fleet.nodes(REGION):
        node.power_off()
    for node in fleet.nodes(REGION):
        node.start()
    fleet.world.run_until(lambda: fleet.current_leader(REGION))
    fleet.world.run_for(MENDS_WITHIN_S - 3)
    if loses_its_leader:
        fleet.leader(REGION).kill()
    fleet.world.run_for(3)
    tenant.launch(1, key="after").expect(202)


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_rebooted_region_waits_for_no_site_that_a_project_never_used(make_fleet, is_cut):
    fleet = make_fleet(sites=5)
    if is_cut:
        fleet.cut("site-005")
    for node in fleet.nodes(REGION):
        node.power_off()
    for node in fleet.nodes(REGION):
        node.start()
    fleet.world.run_for(60)
    fleet.tenant.launch(1, key="after").expect(202)
