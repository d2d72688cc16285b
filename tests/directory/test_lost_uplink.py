"""A site's leader loses its way to the WAN, and its followers keep theirs."""

import pytest

from simulation.fleet import COMPUTE

SITE = "site-004"


def block_uplink(fleet, node):
    far = [p.name for p in fleet.world.processes.values() if p.identity.site != SITE]
    fleet.world.internet.partition([node.name], far)


@pytest.mark.parametrize("regions", [1, 2])
def test_a_revocation_arrives_in_time_and_a_follower_takes_over(make_fleet, regions):
    fleet = make_fleet(sites=4 * regions, regions=regions, hosts=1)
    leaver, other = fleet.new_tenant("leaver"), fleet.new_tenant("other")
    fleet.world.run_for(3)
    leader, followers = fleet.leader(SITE), fleet.followers(SITE)
    block_uplink(fleet, leader)
    fleet.admin.delete(f"/identity/v3/users/{leaver.user_id}").expect(204)
    fleet.world.run_for(5)
    for node in fleet.nodes(SITE):
        leaver.at(node).get(f"{COMPUTE}/flavors").expect(401)

    fleet.world.run_for(6)
    assert fleet.leader(SITE) in followers
    other.at(followers[0]).launch(site=SITE).expect(202)


def test_a_cut_and_its_healing_move_no_leader(make_fleet):
    fleet = make_fleet(sites=4, hosts=1)
    leader = fleet.leader(SITE)
    for cut_s in (3, 7, 20, 60):
        fleet.cut(SITE)
        fleet.world.run_for(cut_s)
        fleet.heal()
        fleet.world.run_for(15)
    assert fleet.leader(SITE) is leader
    assert leader.runtime.counts["store_terms_led"] == 1
