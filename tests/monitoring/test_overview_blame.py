"""The overview calls down or unreachable only what is, at every moment of a fault."""

import pytest

from tests.monitoring.test_overview import unwell


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=6, regions=2, replicas=1)


def states_over(client, group, seconds):
    states = set()
    for _ in range(2 * seconds):
        states.add(unwell(client).get(group))
        client.fleet.world.run_for(0.5)
    return states


def test_a_cut_site_never_calls_its_region_down(fleet):
    admin = fleet.admin.at("site-003")
    fleet.world.run_for(3)
    assert unwell(admin) == {}
    fleet.cut("site-003")
    assert "down" not in states_over(admin, "region-01", 12)


@pytest.mark.parametrize("site", ["site-004", "site-005", "site-006"])
def test_a_region_that_has_lost_one_node_to_a_cut_is_not_unreachable(fleet, site):
    fleet.world.run_for(3)
    assert unwell(fleet.admin) == {}
    fleet.world.run_for(10)
    fleet.cut(site)
    assert "unreachable" not in states_over(fleet.admin, "region-02", 8)


def test_dead_regions_make_no_site_cut_off(fleet):
    for region in fleet.regions:
        for node in fleet.nodes(region):
            node.kill()
    fleet.world.run_for(20)
    assert [site for site in fleet.sites if unwell(fleet.admin).get(site) == "unreachable"] == []
    fleet.cut("site-002")
    assert "unreachable" in states_over(fleet.admin, "site-002", 10)
    lost = {name for name, state in unwell(fleet.admin).items() if state == "unreachable"}
    assert lost == {*fleet.regions, "site-002"}
