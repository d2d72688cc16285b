"""Listings of a simulated fleet whose sites, links, clocks and index nodes fail.

With six sites in two regions, the index nodes stand at sites 1, 2, 4 and 5.
"""

import random

import pytest

from simulation.world.network import Weather
from skerry.listing import BOUND_MS, rows
from skerry.listing.copies.site_copy import Update
from skerry.listing.indexing import archive
from skerry.listing.protocol import PUSH, Codec, Push
from skerry.listing.streams import transfers
from skerry.mapper import replace


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    fleet.servers = {site: fleet.tenant.at(site).boot(name=site) for site in fleet.sites}
    fleet.world.run_for(2)
    return fleet


def listed(fleet, at, query=""):
    """Each server's status by name, and the unavailable sites."""
    body = fleet.tenant.at(at).list(f"freshness=true&{query}").expect(200).json
    statuses = {server["name"]: server["status"] for server in body["servers"]}
    return statuses, body["freshness"]["unavailable_sites"]


def all_active_but(fleet, *unavailable):
    statuses = {site: "UNKNOWN" if site in unavailable else "ACTIVE" for site in fleet.sites}
    return statuses, list(unavailable)


def index_nodes(fleet, region):
    return fleet.nodes(region)[:2]


def test_cut_sites_servers_stay_listed_as_unknown_with_their_true_age(fleet):
    fleet.cut("site-003")
    cut_at, server_id = fleet.world.now, fleet.servers["site-003"]
    fleet.world.run_for(20)
    for microversion in ("2.1", "2.79"):
        tenant = fleet.tenant.at("site-006").using(microversion)
        reply = tenant.list("freshness=true&name=site-003&status=ACTIVE").expect(200)
        (server,) = reply.json["servers"]
        assert (server["id"], server["status"]) == (server_id, "UNKNOWN")
        assert 0 <= server["skerry:age_ms"] - (fleet.world.now - cut_at) * 1000 < 1500
        assert reply.headers["skerry-unavailable-sites"] == "1"
        assert b"site-003" in tenant.list("complete=true").expect(503).body
        assert tenant.show(server_id).server["status"] == "UNKNOWN"
    only = listed(fleet, "site-006", "availability_zone=site-003")
    assert only == ({"site-003": "UNKNOWN"}, ["site-003"])
    fleet.heal()
    fleet.world.run_for(10)
    assert listed(fleet, "site-006") == listed(fleet, "site-003") == all_active_but(fleet)


def test_cut_site_lists_its_own_servers_and_names_every_other_site(fleet):
    fleet.cut("site-003")
    others = [site for site in fleet.sites if site != "site-003"]
    assert listed(fleet, "site-003") == all_active_but(fleet, *others)


def test_cut_site_with_an_index_node_also_lists_what_it_last_knew(fleet):
    fleet.cut("site-001")
    fleet.world.run_for(10)
    assert listed(fleet, "site-001") == all_active_but(fleet, *fleet.sites[1:])
    assert listed(fleet, "site-002") == all_active_but(fleet, "site-001")


@pytest.mark.parametrize("fault", ["kill", "pause", "power_off"])
def test_losing_a_collector_makes_no_site_unavailable(fleet, fault):
    getattr(fleet["region-01/node-1"], fault)()
    for _ in range(16):
        fleet.world.run_for(0.5)
        assert listed(fleet, "site-002") == listed(fleet, "site-006") == all_active_but(fleet)


def test_busy_endpoint_spreads_its_pages_and_gets_past_a_node_that_stalls(fleet):
    tenant, nodes = fleet.tenant.at("site-003"), index_nodes(fleet, "region-01")

    def burst():
        before = [node.runtime.counts["listing_pages_served"] for node in nodes]
        for page in [tenant.begin("GET", "/compute/v2.1/servers/detail") for _ in range(20)]:
            assert len(page.result().json["servers"]) == len(fleet.sites)
        after = [node.runtime.counts["listing_pages_served"] for node in nodes]
        return [now - then for now, then in zip(after, before, strict=True)]

    for node in nodes:
        node.pause()
        burst()
        node.resume()
        fleet.world.run_for(10)
    served = burst()
    assert sum(served) == 20 and min(served) >= 8
    nodes[0].pause()
    assert burst() == [0, 20]


def test_site_stays_fresh_when_the_replica_that_feeds_the_index_dies(make_fleet):
    fleet = make_fleet()
    fleet.tenant.at("site-003").boot(name="far")
    fleet.world.run_for(2)
    fleet["site-003/node-1"].power_off()
    for _ in range(16):
        fleet.world.run_for(0.5)
        assert listed(fleet, "site-001") == ({"far": "ACTIVE"}, [])


def test_site_without_a_quorum_lists_its_own_servers_from_the_index(make_fleet):
    fleet = make_fleet()
    fleet.tenant.at("site-003").boot(name="own")
    fleet.world.run_for(2)
    for node in fleet.nodes("site-003")[1:]:
        node.kill()
    fleet.world.run_for(8)
    assert listed(fleet, "site-003") == ({"own": "UNKNOWN"}, ["site-003"])
    fleet.cut("site-003")
    fleet.tenant.at("site-003").list().expect(503)


def test_server_launched_just_before_its_site_lost_quorum_is_listed_there(make_fleet):
    fleet = make_fleet()
    leader, followers = fleet.leader("site-003"), fleet.followers("site-003")
    fleet.tenant.at(leader).boot(name="old")
    fleet.world.run_for(2)
    for node in fleet.nodes("site-003"):
        node.program.listing._publisher.publish = lambda *_: None
    fleet.tenant.at(leader).launch(name="new").expect(202)
    for node in followers:
        node.pause()
    assert listed(fleet, leader) == ({"old": "UNKNOWN", "new": "UNKNOWN"}, ["site-003"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/lone-follower-lacks-its-last-write.md"
)
def test_a_follower_lists_its_last_launch_though_its_site_then_lost_quorum(make_fleet):
    fleet = make_fleet()
    leader, (follower, other) = fleet.leader("site-003"), fleet.followers("site-003")
    fleet.tenant.at(follower).boot(name="old")
    fleet.world.run_for(2)
    fleet.tenant.at(follower).launch(name="new").expect(202)
    for node in (leader, other):
        node.power_off()
    assert listed(fleet, follower) == ({"old": "UNKNOWN", "new": "UNKNOWN"}, ["site-003"])


def test_sites_turn_to_another_region_and_come_back(fleet):
    for node in index_nodes(fleet, "region-01"):
        node.kill()
    fleet.tenant.at("site-003").boot(name="meanwhile")
    fleet.world.run_for(8)
    expected = all_active_but(fleet)[0] | {"meanwhile": "ACTIVE"}, []
    assert listed(fleet, "site-002") == listed(fleet, "site-006") == expected
    for node in index_nodes(fleet, "region-01"):
        node.start()
    fleet.world.run_for(20)
    assert listed(fleet, "site-002") == expected
    served = [n.runtime.counts["listing_pages_served"] for n in index_nodes(fleet, "region-01")]
    assert sum(served) == 1
    assert list(fleet["site-003/node-1"].program.listing._publisher._leases) == ["region-01/node-2"]


def test_rebuilding_index_never_drops_a_cut_sites_servers(fleet, monkeypatch):
    monkeypatch.setattr(transfers, "PART_BYTES", 1)
    fleet.tenant.at("site-003").boot(name="site-003")
    fleet.world.run_for(2)
    fleet.cut("site-003")
    fleet.world.run_for(6)
    for region in fleet.regions:
        for node in index_nodes(fleet, region):
            node.kill()
            node.start()
        for _ in range(12):
            assert listed(fleet, "site-002") == all_active_but(fleet, "site-003")
            fleet.world.run_for(0.3)
    assert len(fleet.tenant.at("site-006").list("name=site-003").json["servers"]) == 2


def test_index_that_restarted_while_cut_off_is_passed_over_until_it_has_caught_up(fleet):
    fleet.cut("site-003")
    node, peers = fleet["region-01/node-1"], ["region-01/node-2"]
    peers += [peer.name for peer in index_nodes(fleet, "region-02")]
    fleet.world.internet.partition([node.name], peers)
    fleet.world.internet.partition([node.name], [f"{site}/node-1" for site in fleet.sites[3:]])
    node.kill()
    node.start()
    fleet.world.run_for(15)
    assert node.program.listing.collection.is_ready
    assert listed(fleet, "site-001") == all_active_but(fleet, "site-003")
    assert node.runtime.counts["listing_pages_served"] == 1


def test_index_answers_in_the_end_without_a_site_that_nobody_has(fleet):
    fleet.cut("site-003")
    for region in fleet.regions:
        for node in index_nodes(fleet, region):
            node.kill()
            node.start()
    fleet.world.run_for(15)
    statuses, unavailable = listed(fleet, "site-002")
    assert (len(statuses), unavailable) == (5, ["site-003"])
    assert fleet.tenant.at("site-002").show(fleet.servers["site-003"]).status == 503


def test_site_put_back_to_an_old_copy_of_its_disk_is_reloaded(fleet, monkeypatch):
    """With no sign of a reboot, so that the site itself never notices."""
    monkeypatch.setattr("skerry.store.raft.Raft.announce_blackout", lambda _: None)
    node, tenant = fleet["site-003/node-1"], fleet.tenant.at("site-003")
    old_disk = node.drive.image()
    tenant.destroy(fleet.servers["site-003"]).expect(204)
    tenant.boot(name="lost")
    fleet.world.run_for(2)
    assert "lost" in listed(fleet, "site-006")[0]
    fleet.agent("site-003").kill()
    node.power_off()
    node.drive.restore(old_disk)
    node.start()
    fleet.world.run_for(10)
    assert listed(fleet, "site-006") == all_active_but(fleet)


def test_retired_site_is_neither_listed_nor_missed(fleet):
    fleet.cut("site-003")
    retired = replace(fleet.groups["site-003"], retired=True)
    for group in fleet.groups:
        for node in fleet.nodes(group) if group != "site-003" else ():
            node.call(node.program.homes.topology.put, retired)
    fleet.world.run_for(6)
    assert listed(fleet, "site-006") == ({s: "ACTIVE" for s in fleet.sites if s != "site-003"}, [])


def test_retired_site_is_not_listed_from_an_index_that_has_yet_to_hear_of_that(fleet):
    retired = replace(fleet.groups["site-003"], retired=True)
    for node in fleet.nodes("site-006"):
        node.call(node.program.homes.topology.put, retired)
    assert listed(fleet, "site-006") == ({s: "ACTIVE" for s in fleet.sites if s != "site-003"}, [])


def test_site_can_feed_only_its_own_rows(fleet, make_server):
    node, project_id = fleet["site-003/node-1"], fleet.tenant.project_id
    feed = node.program.listing._publisher
    real = feed._index.copies[3]
    for number, row in (
        (2, rows.pack(make_server(site=2, project_id=project_id, revision=10**6))),
        (3, rows.pack(make_server(site=2, project_id=project_id, revision=10**6))),
        (3, rows.pack(make_server(site=3, project_id=project_id, revision=10**6))[:-1]),
    ):
        held = fleet["region-01/node-1"].program.listing.index.copies[number]
        digest, as_of = held.digest_after((row,), ()), real.as_of + 1
        forged = Update(number, 10**6, digest, as_of, (row,), forgotten=0)
        for collector in feed._leases:
            node.call(
                feed._rpc.send, collector, PUSH, Push(feed.run, Codec().pack_updates([forged]))
            )
        fleet.world.run_for(0.4)
        assert listed(fleet, "site-001") == all_active_but(fleet)
    assert fleet["region-01/node-2"].runtime.counts["listing_pushes_dropped"] == 3


@pytest.mark.parametrize(
    "seed", [1, 2, *(pytest.param(s, marks=pytest.mark.slow) for s in range(3, 30))]
)
def test_age_is_an_upper_bound_through_pauses_delays_and_clock_steps(make_fleet, seed):
    fleet, chance = make_fleet(seed, sites=4, regions=2), random.Random(seed)
    world, writer = fleet.world, fleet.tenant.at("site-004")
    server_id = writer.boot(name="0")
    acknowledged, pages = [world.now], []
    world.internet.weather = Weather(retransmit=0.03, drop=0.01, reorder=0.03, repeat=0.03)
    nodes = [node for group in fleet.groups if group != "site-004" for node in fleet.nodes(group)]
    nodes += fleet.nodes("site-004")[1:]
    for _ in range(80):
        body = {"server": {"name": str(len(acknowledged))}}
        if writer.put(f"/compute/v2.1/servers/{server_id}", body).status == 200:
            acknowledged.append(world.now)
        if chance.random() < 0.25:
            victim = chance.choice(nodes)
            victim.pause()
            world.after(chance.uniform(0.5, 7), victim.resume)
            chance.choice(nodes).wall_skew_s = chance.choice((-3600, 0, 3600))
        reader = fleet.tenant.at(chance.choice(fleet.sites[:3]))
        pages.append(reader.begin("GET", "/compute/v2.1/servers/detail?freshness=true"))
        world.run_for(0.3)
    checked = 0
    for page in pages:
        if page.result().status == 200:
            freshness, servers = page.result().json["freshness"], page.result().json["servers"]
            assert freshness["age_ms"] <= BOUND_MS
            ages = [server["skerry:age_ms"] for server in servers]
            ages += [] if "site-004" in freshness["unavailable_sites"] else [freshness["age_ms"]]
            seen = int(servers[0]["name"]) if servers else -1
            for age_ms in ages:
                assert all(at >= page.ended_at - age_ms / 1000 for at in acknowledged[seen + 1 :])
                checked += 1
    assert checked > 80


def reboot_every_index_node(fleet, meanwhile=lambda node: None):
    nodes = [node for region in fleet.regions for node in index_nodes(fleet, region)]
    for node in nodes:
        node.power_off()
        meanwhile(node)
    for node in nodes:
        node.start()
    fleet.world.run_for(25)


@pytest.mark.parametrize("cut_for_s", [0, 10])
def test_cut_sites_servers_stay_listed_when_every_index_node_reboots(fleet, cut_for_s):
    fleet.world.run_for(archive.REFRESH_S + 10 if cut_for_s == 0 else 10)
    fleet.cut("site-003")
    cut_at = fleet.world.now
    fleet.world.run_for(cut_for_s)
    reboot_every_index_node(fleet)
    for endpoint in ("site-002", "site-006"):
        assert listed(fleet, endpoint) == all_active_but(fleet, "site-003")
    (row,) = fleet.tenant.list("freshness=true&name=site-003").json["servers"]
    assert row["skerry:age_ms"] >= (fleet.world.now - cut_at) * 1000

    fleet.tenant.at("site-003").destroy(fleet.servers["site-003"]).expect(204)
    fleet.heal()
    fleet.world.run_for(10)
    assert listed(fleet, "site-006") == ({s: "ACTIVE" for s in fleet.sites if s != "site-003"}, [])


def test_index_node_that_reboots_at_a_cut_site_still_lists_what_it_knew(fleet):
    fleet.world.run_for(10)
    fleet.cut("site-001")
    fleet.world.run_for(7)
    node = fleet["region-01/node-1"]
    node.power_off()
    node.start()
    fleet.world.run_for(15)
    assert listed(fleet, "site-001") == all_active_but(fleet, *fleet.sites[1:])


def test_a_damaged_saved_copy_is_passed_over_for_a_peers(fleet):
    def damage(node):
        if node.name != "region-01/node-1":
            node.drive.files["listing-3"][-20] ^= 1

    fleet.world.run_for(10)
    fleet.cut("site-003")
    fleet.world.run_for(10)
    reboot_every_index_node(fleet, damage)
    assert listed(fleet, "site-006") == all_active_but(fleet, "site-003")


def test_index_that_restarted_at_a_cut_site_drops_no_row_as_the_link_returns(fleet):
    internet, node = fleet.world.internet, fleet["region-01/node-1"]
    fleet.world.run_for(10)
    fleet.cut("site-001")
    fleet.tenant.at("site-006").boot(name="made meanwhile")
    node.kill()
    node.start()
    fleet.world.run_for(15)
    # Its neighbours come back before the other index nodes do.
    peers = [fleet["region-01/node-2"], *index_nodes(fleet, "region-02")]
    far = [peer.name for peer in peers] + [f"{site}/node-1" for site in fleet.sites[3:]]
    internet.heal()
    internet.partition([node.name, "site-001/node-1"], far)
    for _ in range(30):
        fleet.world.run_for(0.2)
        statuses, unavailable = listed(fleet, "site-001")
        assert "made meanwhile" in statuses or unavailable == fleet.sites[1:]
    internet.heal()
    fleet.world.run_for(10)
    assert listed(fleet, "site-001")[0]["made meanwhile"] == "ACTIVE"


@pytest.mark.parametrize("outage", ["cut", "frozen"])
@pytest.mark.parametrize("at", ["site-001", "site-003"])
def test_index_that_was_away_vouches_for_no_site_until_it_has_caught_up(fleet, outage, at):
    internet, node = fleet.world.internet, fleet["region-01/node-1"]
    if outage == "cut":
        fleet.cut("site-001")
    else:
        node.pause()
    fleet.world.run_for(20)
    fleet.tenant.at("site-006").boot(name="made meanwhile")
    fleet.world.run_for(40)
    # Its neighbours come back before the other index nodes do.
    peers = [fleet["region-01/node-2"], *index_nodes(fleet, "region-02")]
    far = [peer.name for peer in peers] + [f"{site}/node-1" for site in fleet.sites[3:]]
    internet.heal()
    internet.partition([node.name, "site-001/node-1", "site-003/node-1"], far)
    node.resume()
    others, began = [site for site in fleet.sites if site != at], fleet.world.now
    while fleet.world.now < began + 6:
        fleet.world.run_for(0.2)
        statuses, unavailable = listed(fleet, at)
        assert "made meanwhile" in statuses or unavailable == others
    internet.heal()
    fleet.world.run_for(5)
    statuses, unavailable = listed(fleet, at)
    assert (statuses["made meanwhile"], unavailable) == ("ACTIVE", [])


def test_index_that_was_cut_off_does_not_wait_for_a_site_that_no_peer_has_heard_from(fleet):
    internet = fleet.world.internet
    fleet.cut("site-001")
    fleet.cut("site-003")
    fleet.world.run_for(30)
    internet.heal()
    fleet.cut("site-003")
    others = [fleet["region-01/node-2"], *index_nodes(fleet, "region-02")]
    internet.partition(["site-002/node-1"], [node.name for node in others[1:]])
    fleet.world.run_for(6)
    others[0].kill()
    assert listed(fleet, "site-002") == all_active_but(fleet, "site-003")


@pytest.mark.parametrize("is_cut_meanwhile", [False, True])
def test_page_that_waits_seconds_for_its_own_site_is_fetched_again(make_fleet, is_cut_meanwhile):
    fleet = make_fleet(sites=4)
    fleet.tenant.at("site-001").boot(name="far")
    leader = fleet.leader("site-004")
    fleet.tenant.at(leader.name).boot(name="own")
    fleet.world.run_for(3)
    # So that the index's first answer is past the bound for site-001 by the end of the wait.
    for node in fleet.nodes("site-001"):
        node.pause()
    fleet.world.run_for(3)
    for node in fleet.nodes("site-004"):
        if node is not leader:
            node.pause()
    page = fleet.tenant.at(leader.name).begin("GET", "/compute/v2.1/servers?freshness=true")
    for site, wait_s in (("site-001", 0.2), ("site-004", 2.0)):
        fleet.world.run_for(wait_s)
        if is_cut_meanwhile:
            fleet.cut("site-004")
        for node in fleet.nodes(site):
            node.resume()
    body = page.result().json
    assert {server["name"] for server in body["servers"]} == {"far", "own"}
    assert bool(body["freshness"]["unavailable_sites"]) == is_cut_meanwhile


def test_site_without_a_quorum_still_sees_the_only_other_site_as_available(make_fleet):
    fleet = make_fleet(sites=2)
    for site in fleet.sites:
        fleet.tenant.at(site).boot(name=site)
    fleet.world.run_for(2)
    for node in fleet.nodes("site-002")[:2]:
        node.kill()
    fleet.world.run_for(20)
    assert listed(fleet, "site-002/node-3") == all_active_but(fleet, "site-002")


def test_index_nodes_that_stall_for_a_moment_during_a_cut_still_vouch_for_the_other_sites(fleet):
    fleet.cut("site-004")
    fleet.world.run_for(20)
    nodes = [*index_nodes(fleet, "region-01"), fleet["region-02/node-2"]]
    for node in nodes:
        node.pause()
    fleet.world.run_for(2)
    for node in nodes:
        node.resume()
    for _ in range(10):
        fleet.world.run_for(0.5)
        assert listed(fleet, "site-003") == all_active_but(fleet, "site-004")
