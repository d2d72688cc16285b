"""A site that serves and is in reach is not named for an index node's troubles."""

from functools import partial

import pytest

from skerry.listing.routes import index_line


def named(fleet, at):
    reply = fleet.tenant.at(at).list("freshness=true").expect(200)
    return reply.json["freshness"]["unavailable_sites"]


@pytest.mark.parametrize("cut_for_s", [7, 12])
def test_listings_are_fresh_10_s_after_a_heal_while_the_other_index_stays_cut(
    make_fleet, cut_for_s
):
    fleet = make_fleet(sites=5)
    fleet.tenant.boot(site="site-004")
    fleet.cut("site-001")
    fleet.world.run_for(20)
    fleet.cut("site-002")
    fleet.world.run_for(cut_for_s)
    fleet.heal()
    fleet.cut("site-001")
    fleet.world.run_for(10)
    assert named(fleet, "site-004") == ["site-001"]


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=9, regions=3, replicas=1)
    fleet.tenant.boot(site="site-001")
    fleet.world.run_for(15)
    topology = fleet["site-001/node-1"].program.homes.topology
    line = index_line(topology, topology.group("site-001"))
    fleet.near = [name for _, members in line[:2] for name in members]
    return fleet


def test_a_third_region_answers_while_the_nearest_two_are_silent(fleet):
    for name in fleet.near:
        fleet[name].pause()
    answered = fleet.tenant.at("site-001").list("freshness=true").expect(200)
    # It has yet to take over the sites that those collected, but it has its own region's.
    assert len(answered.json["freshness"]["unavailable_sites"]) < len(fleet.sites) - 1


def test_a_third_region_answers_while_the_nearest_two_catch_up(fleet):
    for name in fleet.near:
        fleet[name].pause()
    fleet.world.run_for(20)
    everybody = [node.name for group in fleet.groups for node in fleet.nodes(group)]
    others = [name for name in everybody if name not in (*fleet.near, "site-001/node-1")]
    fleet.world.internet.partition(fleet.near, others)
    for name in fleet.near:
        fleet[name].resume()
    for _ in range(5):
        fleet.world.run_for(1)
        assert named(fleet, "site-001") == []


@pytest.mark.parametrize("stall_s", [1.2, 2, 2.8])
def test_a_site_that_is_within_the_bound_is_not_named_for_one_slow_page(make_fleet, stall_s):
    """Its rows reach the index late, and the page's own way takes the rest of the bound."""
    fleet = make_fleet(sites=4)
    for node in fleet.nodes("site-004"):
        mirror = node.program.listing._mirror
        mirror.index.hold = partial(hold_earlier, mirror.index.hold, 5.1 - stall_s - 0.35)
    fleet.world.run_for(20)
    node = fleet["site-003/node-1"]
    for _ in range(5):
        assert named(fleet, node.name) == []
        page = fleet.tenant.at(node.name).begin("GET", "/compute/v2.1/servers?freshness=true")
        fleet.world.run_for(0.003)
        node.pause()
        fleet.world.run_for(stall_s)
        node.resume()
        assert page.result().expect(200).json["freshness"]["unavailable_sites"] == []
        fleet.world.run_for(3.1)


def hold_earlier(hold, lag_s, copy, as_of):
    hold(copy, as_of - lag_s)
