"""Launches that a region decides go on within 10 s of its return from a reboot."""

import pytest

from skerry.directory.log import is_restoring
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


def test_its_directory_does_not_wait_out_a_call_to_a_cut_site(make_fleet):
    fleet = make_fleet(sites=8, regions=2)
    fleet.world.run_for(3)
    fleet.cut("site-008")
    for node in fleet.nodes(REGION):
        node.power_off()
    for node in fleet.nodes(REGION):
        node.start()
    store = fleet.leader(REGION).program.homes.local
    assert is_restoring(store)
    fleet.world.run_for(2.5)
    assert not is_restoring(store)
