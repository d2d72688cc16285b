"""A leader loses its way to a region, and its followers keep theirs."""

import pytest

from simulation.fleet import COMPUTE
from skerry.directory.beat import BEAT
from skerry.directory.placement import home_of
from skerry.net.rpc import Rpc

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


def delete_a_user_across(fleet, deaf, after_s=0):
    """Those nodes lose region-01, which then deletes a user."""
    topology = fleet.leader("region-01").program.homes.topology
    tenants = (fleet.new_tenant(f"leaver-{number}") for number in range(30))
    leaver = next(t for t in tenants if home_of(topology, t.user_id).name == "region-01")
    fleet.world.run_for(3)
    far = [node.name for node in fleet.nodes("region-01")]
    fleet.world.internet.partition([node.name for node in deaf], far)
    fleet.world.run_for(after_s)
    fleet.admin.at(SITE).delete(f"/identity/v3/users/{leaver.user_id}").expect(204)
    fleet.world.run_for(5)
    for site in fleet.sites:
        leaver.at(site).get(f"{COMPUTE}/flavors").expect(401)


def test_a_regions_leader_that_alone_lost_the_other_region_hides_no_revocation(make_fleet):
    fleet = make_fleet(sites=8, regions=2, hosts=1)
    leader, followers = fleet.leader("region-02"), fleet.followers("region-02")
    delete_a_user_across(fleet, [leader])
    fleet.world.run_for(10)
    assert fleet.leader("region-02") in followers


@pytest.mark.parametrize("after_s", [0, 20])
@pytest.mark.parametrize("regions", [2, 3])
def test_sites_that_reach_both_regions_hear_of_a_revocation_while_those_are_apart(
    make_fleet, regions, after_s
):
    """Of three, the two that are deaf stand in for each other."""
    fleet = make_fleet(sites=4 * regions, regions=regions, hosts=1)
    deaf = [node for region in fleet.regions[1:] for node in fleet.nodes(region)]
    delete_a_user_across(fleet, deaf, after_s)


def test_sites_go_around_their_region_only_while_it_is_deaf(make_fleet, monkeypatch):
    fleet = make_fleet(sites=8, regions=2, hosts=1)
    call_group, answered = Rpc.call_group, []

    async def noted(rpc, group, method, *rest, **more):
        reply = await call_group(rpc, group, method, *rest, **more)
        answered.append((rpc.site, group, method.name))
        return reply

    monkeypatch.setattr(Rpc, "call_group", noted)
    delete_a_user_across(fleet, fleet.nodes("region-02"))
    fleet.heal()
    fleet.world.run_for(15)
    before = answered.count(way_round := ("site-008", "region-01", BEAT.name))
    fleet.world.run_for(15)
    assert answered.count(way_round) == before > 0


def test_a_cut_between_regions_and_its_healing_move_no_leader(make_fleet):
    fleet = make_fleet(sites=8, regions=2, hosts=1)
    regions = ("region-01", "region-02")
    leaders = [fleet.leader(region) for region in regions]
    for cut_s in (3, 7, 20):
        fleet.world.internet.partition(*([n.name for n in fleet.nodes(r)] for r in regions))
        fleet.world.run_for(cut_s)
        fleet.heal()
        fleet.world.run_for(15)
    assert [fleet.leader(region) for region in regions] == leaders
    assert [leader.runtime.counts["store_terms_led"] for leader in leaders] == [1, 1]
