"""A process that has restarted is no proof that nothing was listed before it began."""

import pytest

from tests.listing.test_absence import CUT, NODES, found
from tests.listing.test_last_known import FAR, launch_web, lose_uplink, searches
from tests.listing.test_restarts import restart


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=4)
    for site in ("site-001", CUT, FAR):
        fleet.tenant.at(site).boot(site=site, name="old")
    fleet.world.run_for(6)
    return fleet


@pytest.mark.parametrize("fault", ["frozen", "unplugged"])
@pytest.mark.parametrize("second", ["restarts", "dies"])
def test_a_node_denies_nothing_if_its_neighbours_restart_before_it_can_ask(fleet, fault, second):
    node, internet = fleet[NODES[2]], fleet.world.internet
    others = [each.name for group in fleet.groups for each in fleet.nodes(group) if each != node]
    node.pause() if fault == "frozen" else internet.partition([node.name], others)
    launch_web(fleet, NODES[0])
    for name in NODES[:2]:
        fleet[name].kill()
    fleet.heal()
    fleet.cut(CUT)
    for name in NODES[: 1 + (second == "restarts")]:
        fleet[name].start()
    fleet.world.run_for(5)
    node.resume()
    assert () not in searches(fleet, NODES[2:])


def test_a_site_doubts_its_index_node_once_those_that_knew_better_have_restarted(fleet):
    fleet.tenant = fleet.new_tenant("far")  # No site keeps its rows.
    index, nodes = fleet["region-01/node-1"], fleet.nodes("site-001")
    lose_uplink(fleet, index.name, "site-001")
    launch_web(fleet, "site-001")
    fleet.cut("site-001")
    for node in nodes:
        restart(node)
    fleet.world.run_for(3)
    assert () not in searches(fleet, nodes)


@pytest.mark.parametrize("site", ["site-001", CUT])
def test_a_node_finds_a_name_free_while_its_neighbours_restart_in_turn(fleet, site):
    *neighbours, node = fleet.nodes(site)
    fleet.cut(site)
    for neighbour in neighbours:
        fleet.world.run_for(15)
        neighbour.kill()
        fleet.world.run_for(15)
        neighbour.start()
    fleet.world.run_for(5)
    assert searches(fleet, [node], "free") == {()}


@pytest.mark.parametrize("fault", ["frozen", "parted"])
def test_a_name_is_free_after_all_of_a_cut_sites_nodes_lost_sight_of_each_other(fleet, fault):
    fleet.cut(CUT)
    fleet.world.run_for(15)
    for name in NODES:
        others = [other for other in NODES if other != name]
        fleet[name].pause() if fault == "frozen" else fleet.world.internet.block([name], others)
    fleet.world.run_for(15)
    fleet.heal()
    fleet.cut(CUT)
    for name in NODES:
        fleet[name].resume()
    fleet.world.run_for(10)
    assert searches(fleet, NODES, "free") == {()}


def test_an_index_denies_nothing_on_the_word_of_region_nodes_that_have_restarted(fleet):
    tenant = fleet.tenant = fleet.new_tenant("far")  # No site keeps its rows.
    first, second, third = fleet.nodes("region-01")
    first.pause()
    launch_web(fleet, CUT)
    fleet.cut(FAR)
    fleet.world.run_for(10)
    assert found(tenant.at(CUT).list("name=web")) == {"web": "UNKNOWN"}
    second.kill()
    restart(third)
    first.resume()
    assert () not in searches(fleet, NODES)
    second.start()
    assert () not in searches(fleet, NODES)
    assert searches(fleet, NODES) == {("web",)}
    assert searches(fleet, NODES, "free") == {()}


@pytest.mark.parametrize(("cut_site", "gap_s"), [(FAR, 0), (FAR, 20), ("site-002", 20)])
def test_a_name_is_free_once_every_region_node_has_restarted_during_a_cut(fleet, cut_site, gap_s):
    fleet.tenant = fleet.new_tenant("far")
    fleet.cut(cut_site)
    fleet.world.run_for(15)
    for node in fleet.nodes("region-01"):
        restart(node)
        fleet.world.run_for(gap_s)
    fleet.world.run_for(25)
    assert searches(fleet, NODES, "free") == {()}


def test_two_nodes_of_five_do_not_vouch_for_each_other(make_fleet):
    fleet = make_fleet(sites=4, replicas=5)
    fleet.tenant.at(CUT).boot(site=CUT, name="old")
    fleet.world.run_for(60)
    *most, fourth, fifth = fleet.nodes(CUT)
    pair = [fourth.name, fifth.name]
    everybody = (each.name for group in fleet.groups for each in fleet.nodes(group))
    fleet.world.internet.partition(pair, [name for name in everybody if name not in pair])
    launch_web(fleet, NODES[0])
    for node in most:
        node.kill()
    fleet.heal()
    fleet.cut(CUT)
    for node in most:
        node.start()
    fleet.world.run_for(10)
    assert () not in searches(fleet, pair)


def part_first_node(fleet, site=CUT):
    """It alone keeps its uplink, with any region's node on its machine."""
    first, *others = (node.name for node in fleet.nodes(site))
    for name in others:
        lose_uplink(fleet, name, site)
    topology = fleet[first].program.homes.topology
    beside = [m.name for m in topology.group("region-01").members if m.site == site]
    fleet.world.internet.partition([first, *beside], others)
    return fleet[first]


@pytest.mark.parametrize("site", ["site-001", CUT])
@pytest.mark.parametrize("query", ["", "name=web", f"availability_zone={FAR}"])
def test_a_parted_node_lists_no_server_that_the_rest_of_its_site_would_deny(fleet, site, query):
    tenant = fleet.tenant.at(part_first_node(fleet, site))
    fleet.world.run_for(25)
    assert "old" in found(tenant.list(query.replace("web", "old")))
    fleet.tenant.at(FAR).boot(site=FAR, name="web")
    fleet.world.run_for(2)
    assert b"no majority" in tenant.list(query).expect(503).body


def test_the_site_learns_what_a_parted_node_gave_a_client_that_reads_ages(fleet):
    node = part_first_node(fleet)
    fleet.tenant.at(FAR).boot(site=FAR, name="web")
    fleet.world.run_for(25)
    assert "web" in found(fleet.tenant.at(node).list("freshness=true"))
    fleet.heal()
    fleet.cut(CUT)
    fleet.world.run_for(10)
    assert () not in searches(fleet, NODES)


@pytest.mark.parametrize("is_shown", [False, True])
def test_the_rest_of_a_site_answers_the_same_whatever_a_parted_node_showed(fleet, is_shown):
    """To refuse because it might have shown a server, a site would have to refuse in both."""
    node = part_first_node(fleet)
    fleet.world.run_for(25)
    if is_shown:
        fleet.tenant.at(FAR).boot(site=FAR, name="web")
        fleet.world.run_for(2)
        assert "web" in found(fleet.tenant.at(node).list("freshness=true"))
    for name in NODES[1:]:
        reply = fleet.tenant.at(name).list("name=web&freshness=true")
        assert found(reply) == {}
        assert FAR in reply.json["freshness"]["unavailable_sites"]
        fleet.tenant.at(name).list("name=web&complete=true").expect(503)


def test_a_node_that_has_rejoined_its_site_leaves_no_doubt_when_it_restarts(fleet):
    node = part_first_node(fleet)
    fleet.tenant.at(FAR).boot(site=FAR, name="web")
    fleet.world.run_for(25)
    fleet.heal()
    fleet.world.run_for(60)
    fleet.cut(CUT)
    fleet.world.run_for(15)
    restart(node)
    assert searches(fleet, NODES[1:], "free") == {()}
