"""Healthy sites stay within the bound when index nodes fail, and a slow fleet changes no hands.

Sixteen sites stand in four regions, and one frame in a hundred is sent again.
"""

import asyncio
import math

import pytest

from simulation.world.network import Weather
from skerry.listing.protocol import PUSH
from skerry.listing.rounds import ROUND_S
from skerry.listing.routes import index_line
from skerry.listing.streams import feed
from skerry.operator.install import index_places

SITE = "site-003"


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=16, regions=4)
    fleet.world.internet.weather = Weather(retransmit=0.01)
    fleet.servers = {site: fleet.tenant.at(site).boot(name=site) for site in fleet.sites[:4]}
    fleet.world.run_for(15)
    return fleet


def in_line(fleet, site=SITE):
    """The index nodes, starting with the site's collector."""
    topology = fleet.nodes(site)[0].program.homes.topology
    near = [name for _, names in index_line(topology, topology.group(site)) for name in names]
    others = [node.name for region in fleet.regions for node in fleet.nodes(region)[:2]]
    return [fleet[name] for name in dict.fromkeys(near + others)]


def worst_age_s(fleet, watchers, seconds):
    """Of any site at any of these index nodes, while the first region's servers keep changing."""
    worst_s = 0
    for step in range(seconds * 10):
        site = fleet.sites[step % 4]
        path, body = f"/compute/v2.1/servers/{fleet.servers[site]}", {"server": {"name": str(step)}}
        fleet.tenant.at(site).begin("PUT", path, body)
        fleet.world.run_for(0.1)
        for node in watchers:
            oldest = min(node.program.listing.index.watermarks.values())
            worst_s = max(worst_s, node.runtime.clock.monotonic() - oldest)
    return worst_s


def unavailable(fleet, at):
    return fleet.tenant.at(at).list("freshness=true").json["freshness"]["unavailable_sites"]


def subscriptions(fleet):
    nodes = [node for site in fleet.sites for node in fleet.nodes(site)]
    return sum(len(node.program.listing._publisher._leases) for node in nodes)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("lost", [1, 2])
def test_site_with_a_frozen_replica_stays_in_bound_when_its_collectors_fail(fleet, fault, lost):
    line = in_line(fleet)
    for node in line[:lost]:
        getattr(node, fault)()
    for node in {fleet[f"{SITE}/node-1"], fleet.leader("site-002")}:
        node.pause()
    # The rest of the bound is for the reader's own request.
    assert worst_age_s(fleet, line[lost:], 9) < 4.5


def test_third_region_collects_and_answers_when_the_nearest_two_are_dead(fleet):
    line = in_line(fleet)
    for node in line[:4]:
        node.kill()
    assert unavailable(fleet, SITE) == []
    assert worst_age_s(fleet, line[4:], 9) < 5
    assert unavailable(fleet, SITE) == []
    for node in line[:4]:
        node.start()
    fleet.world.run_for(25)
    # A collector hedges a late push by hearing a second replica for a moment.
    for site in fleet.sites:
        leases = [node.program.listing._publisher._leases for node in fleet.nodes(site)]
        assert set().union(*leases) == {in_line(fleet, site)[0].name}
    fleet.world.run_for(1)
    assert subscriptions(fleet) == len(fleet.sites)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_last_index_node_serves_the_whole_fleet_in_the_end(fleet, fault):
    for node in in_line(fleet)[:-1]:
        getattr(node, fault)()
    for _ in range(8):
        fleet.world.run_for(2)
        unavailable(fleet, SITE)
    assert unavailable(fleet, SITE) == []


def test_index_node_that_wakes_takes_over_nothing(fleet):
    node = in_line(fleet)[0]
    node.pause()
    fleet.world.run_for(6)
    before = node.runtime.counts["listing_takeovers"]
    node.resume()
    fleet.world.run_for(5)
    assert node.runtime.counts["listing_takeovers"] == before


def test_cut_draws_in_no_index_beyond_the_nearest_two_regions(fleet):
    line = in_line(fleet)
    before = [node.runtime.counts["listing_far_attempts"] for node in line]
    fleet.cut(SITE)
    fleet.world.run_for(20)
    assert [node.runtime.counts["listing_far_attempts"] for node in line] == before
    fleet.heal()
    fleet.cut("site-001")
    fleet.world.run_for(20)
    cut_off = fleet["region-01/node-1"]
    assert cut_off.runtime.counts["listing_far_attempts"] == before[line.index(cut_off)]


def test_slow_fleet_keeps_to_few_subscriptions(fleet):
    fleet.world.internet.weather = Weather(retransmit=0.3)
    for _ in range(20):
        fleet.world.run_for(1)
        assert subscriptions(fleet) <= 1.5 * len(fleet.sites)
    assert not any(node.runtime.counts["listing_far_attempts"] for node in in_line(fleet))


@pytest.mark.parametrize("delay_s", [1.0, 1.5, 2.5])
def test_slow_site_ages_by_little_more_than_its_own_delay(fleet, delay_s):
    for node in fleet.nodes(SITE):
        mirror = node.program.listing._mirror

        async def refresh_slowly(since=math.inf, refresh=mirror.refresh):
            await asyncio.sleep(delay_s)
            return await refresh(since)

        mirror.refresh = refresh_slowly
    assert worst_age_s(fleet, in_line(fleet), 15) < delay_s + 1.4


def hold_back_pushes(node, delay_s):
    """As a lost packet does to its connection."""
    rpc = node.program.homes.rpc
    send = rpc.send

    def send_late(member, method, message):
        wait_s = delay_s if method is PUSH else 0
        asyncio.get_running_loop().call_later(wait_s, send, member, method, message)

    rpc.send = send_late


def test_site_whose_connection_stalls_is_fed_by_another_replica_within_the_round(fleet):
    fleet.world.internet.weather = Weather()
    for node in fleet.nodes(SITE):
        fleet.tenant.at(node.name).list().expect(200)
    collector = in_line(fleet)[0]
    (feeder,) = [n for n in fleet.nodes(SITE) if n.program.listing._publisher._leases]
    hold_back_pushes(feeder, 1.6)
    assert worst_age_s(fleet, [collector], 3) < 2 * ROUND_S + 0.1
    assert subscriptions(fleet) == len(fleet.sites)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_regions_that_keep_no_index_use_the_nearest_and_outlive_it(make_fleet, monkeypatch, fault):
    monkeypatch.setattr(index_places, "INDEX_REGIONS", 2)
    monkeypatch.setattr(index_places, "FAR_MS", 1000)
    fleet = make_fleet(sites=8, regions=4, replicas=1)
    nodes = [node for region in fleet.regions for node in fleet.nodes(region)]
    indexes = [node for node in nodes if node.program.listing]
    assert len(indexes) == 4
    fleet.servers = {site: fleet.tenant.at(site).boot(name=site) for site in fleet.sites}
    fleet.world.run_for(5)
    for node in indexes[:2]:
        getattr(node, fault)()
    assert worst_age_s(fleet, indexes[2:], 9) < 4.5
    for site in fleet.sites:
        assert len(fleet.tenant.at(site).list("complete=true").expect(200).json["servers"]) == 8


def test_a_busy_leader_leaves_the_pushing_to_a_follower_and_no_age_shows_it(
    make_fleet, monkeypatch
):
    fleet = make_fleet()
    tenant = fleet.tenant.at("site-003")

    def pushers():
        return [n for n in fleet.nodes("site-003") if n.program.listing._publisher._leases]

    (first,) = pushers()
    if (leader := fleet.leader("site-003")) is not first:
        leader.run(leader.program.homes.replica.hand_over(first.name))
    server_id = tenant.boot()
    assert pushers() == [fleet.leader("site-003")]
    monkeypatch.setattr(feed, "BUSY_CHANGES", 0)
    for number in range(60):
        tenant.put(f"/compute/v2.1/servers/{server_id}", {"server": {"name": f"{number}"}})
        fleet.world.run_for(0.1)
        assert int(fleet.tenant.at("site-001").list().headers["skerry-age-ms"]) < 1500
    assert len(pushers()) == 1 and pushers() != [fleet.leader("site-003")]
