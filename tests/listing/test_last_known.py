"""Old rows show that a name is free only if nothing later is known to have been listed."""

import pytest

from tests.listing.test_absence import CUT, NODES, found
from tests.listing.test_restarts import restart
from tests.quota.test_reserves import reserve

FAR = "site-004"


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=4)
    members = fleet[NODES[0]].program.homes.topology.group("region-01").members
    assert [node.site for node in members if node.keeps_index] == ["site-001", "site-002"]
    for site in ("site-001", CUT, FAR):
        fleet.tenant.at(site).boot(site=site, name="old")
    fleet.world.run_for(6)
    return fleet


def launch_web(fleet, seen_at):
    fleet.tenant.at(FAR).boot(site=FAR, name="other")
    fleet.world.run_for(15)
    fleet.tenant.at(FAR).boot(site=FAR, name="web")
    fleet.world.run_for(10)
    assert found(fleet.tenant.at(seen_at).list("name=web")) == {"web": "ACTIVE"}


def searches(fleet, nodes, name="web"):
    """What each finds over half a minute. None is a refusal."""
    results = set()
    for wait_s in (0, 1, 4, 10, 15):
        fleet.world.run_for(wait_s)
        for node in nodes:
            reply = fleet.tenant.at(node).list(f"name={name}").expect(200, 503)
            results.add(tuple(found(reply)) if reply.status == 200 else None)
    return results


def lose_uplink(fleet, name, site):
    topology = fleet[name].program.homes.topology
    far = [m.name for group in topology.groups() for m in group.members if m.site != site]
    fleet.world.internet.partition([name], far)


@pytest.mark.parametrize("fault", ["frozen", "no uplink"])
def test_a_cut_site_does_not_believe_its_index_node_that_lost_touch_earlier(fleet, fault):
    index = fleet["region-01/node-1"]
    index.pause() if fault == "frozen" else lose_uplink(fleet, index.name, "site-001")
    launch_web(fleet, "site-001")
    fleet.cut("site-001")
    fleet.world.run_for(3)
    index.resume()
    assert searches(fleet, fleet.nodes("site-001")) == {("web",)}


@pytest.mark.parametrize("asleep_s", [0, 3, 30])
def test_a_node_that_was_frozen_until_its_site_was_cut_denies_nothing(fleet, asleep_s):
    fleet[NODES[2]].pause()
    launch_web(fleet, NODES[0])
    fleet.cut(CUT)
    fleet.world.run_for(asleep_s)
    fleet[NODES[2]].resume()
    assert () not in searches(fleet, NODES)
    assert searches(fleet, NODES[:2], "free") == {()}


@pytest.mark.parametrize("after_s", [0, 2, 15])
def test_a_node_with_no_uplink_denies_nothing_that_its_neighbours_list(fleet, after_s):
    lose_uplink(fleet, NODES[2], CUT)
    fleet.world.run_for(after_s)
    fleet.tenant.at(NODES[0]).boot(site=FAR, name="web")
    fleet.world.run_for(2)
    assert searches(fleet, NODES[2:]) == {("web",)}
    fleet.tenant.at(FAR).boot(site=FAR, name="db")
    fleet.world.run_for(2)
    assert searches(fleet, NODES[2:], "db") == {("db",)}


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_site_denies_nothing_that_was_launched_while_only_its_leader_had_no_uplink(
    fleet, is_listed
):
    leader = fleet.leader(CUT).name
    lose_uplink(fleet, leader, CUT)
    fleet.tenant.at(FAR).boot(site=FAR, name="web")
    fleet.world.run_for(1.5 if is_listed else 15)
    if is_listed:
        assert "web" in found(fleet.tenant.at(min(set(NODES) - {leader})).list())
    fleet.cut(CUT)
    assert () not in searches(fleet, NODES)


def test_a_site_doubts_its_rows_while_only_its_leader_reaches_no_index(fleet, monkeypatch):
    async def fail_to_hand_over(*_):
        return False

    leader = fleet.leader(CUT)
    monkeypatch.setattr(leader.program.homes.replica, "hand_over", fail_to_hand_over)
    fleet.world.internet.partition([leader.name], ["region-01/node-1", "region-01/node-2"])
    fleet.world.run_for(10)
    fleet.tenant.at(FAR).boot(site=FAR, name="web")
    fleet.world.run_for(15)
    assert fleet.leader(CUT) is leader
    fleet.cut(CUT)
    assert searches(fleet, NODES) == {None}


@pytest.mark.parametrize("way", ["launched", "listed", "renamed"])
def test_no_node_denies_what_another_showed_just_before_the_cut(fleet, way):
    near, far = fleet.tenant.at(NODES[1]), fleet.tenant.at(FAR)
    if way == "renamed":
        (row,) = far.list(f"availability_zone={FAR}").json["servers"]
        near.put(f"/compute/v2.1/servers/{row['id']}", {"server": {"name": "web"}}).expect(200)
    else:
        (near if way == "launched" else far).launch(site=FAR, name="web").expect(202)
    if way == "listed":
        assert "web" in found(near.list(f"availability_zone={FAR}"))
    fleet.cut(CUT)
    assert () not in searches(fleet, NODES)


@pytest.mark.parametrize("has_server_there", [False, True])
@pytest.mark.parametrize("wait_s", [0, 0.1, 0.2, 0.3, 0.5])
def test_a_site_that_is_cut_as_it_gets_a_reserve_denies_no_earlier_launch(
    fleet, has_server_there, wait_s
):
    tenant = fleet.tenant = fleet.new_tenant("chain", cores=20)
    if has_server_there:
        tenant.at(CUT).boot(site=CUT)
    tenant.at(FAR).boot(site=FAR)
    fleet.world.run_for(5 + wait_s)
    tenant.at(FAR).launch(site=FAR, name="web").expect(202)
    reserve(tenant, CUT, 4, via=CUT).expect(200)
    fleet.world.run_for(wait_s)
    fleet.cut(CUT)
    assert () not in searches(fleet, NODES)


@pytest.mark.parametrize("fault", ["frozen", "no uplink"])
def test_a_node_that_lost_touch_before_its_site_lists_what_its_neighbours_kept(fleet, fault):
    fleet[NODES[2]].pause() if fault == "frozen" else lose_uplink(fleet, NODES[2], CUT)
    launch_web(fleet, NODES[0])
    fleet.cut(CUT)
    fleet[NODES[2]].resume()
    for wait_s in (0, 10):
        fleet.world.run_for(wait_s)
        assert found(fleet.tenant.at(NODES[2]).list()).get("web") == "UNKNOWN"


def test_it_denies_nothing_once_they_have_restarted_in_a_cut(fleet):
    lose_uplink(fleet, NODES[2], CUT)
    launch_web(fleet, NODES[0])
    fleet.cut(CUT)
    for node in NODES[:2]:
        restart(fleet[node])
    fleet.world.run_for(10)
    assert () not in searches(fleet, NODES)


@pytest.mark.parametrize("site", ["site-001", CUT])
@pytest.mark.parametrize("idle_s", range(6))
def test_every_node_of_a_site_that_was_cut_at_once_finds_a_name_free(fleet, site, idle_s):
    fleet.tenant.at(site).list().expect(200)
    fleet.world.run_for(idle_s)
    fleet.cut(site)
    assert searches(fleet, fleet.nodes(site), "free") == {()}


@pytest.mark.parametrize(
    ("other", "expected"), [("restarts", ("web",)), ("dies", None), ("is cut", None)]
)
def test_an_index_that_missed_a_cut_sites_last_servers_denies_none(fleet, other, expected):
    tenant = fleet.tenant = fleet.new_tenant("far")  # No site keeps its rows.
    first, second, _ = fleet.nodes("region-01")
    fleet.cut("site-001") if other == "is cut" else first.pause()
    launch_web(fleet, CUT)
    fleet.cut(FAR)
    fleet.world.run_for(10)
    assert found(tenant.at(CUT).list("name=web")) == {"web": "UNKNOWN"}
    if other == "is cut":
        fleet.heal()
        fleet.cut(FAR, "site-002")
    else:
        second.kill()
        first.resume()
    if other == "restarts":
        second.start()
    assert searches(fleet, NODES) <= {expected, None}
    assert searches(fleet, NODES) == {expected}


@pytest.mark.parametrize("fault", ["frozen", "restarted", "cut"])
def test_an_index_that_was_away_and_missed_nothing_finds_a_name_free(fleet, fault):
    first, second, _ = fleet.nodes("region-01")
    fleet.cut(FAR)
    fleet.world.run_for(10)
    {"frozen": first.pause, "restarted": first.kill, "cut": lambda: fleet.cut("site-001")}[fault]()
    fleet.world.run_for(15)
    fleet.heal()
    fleet.cut(FAR)
    first.start() if fault == "restarted" else first.resume()
    fleet.world.run_for(10)
    second.kill()
    assert searches(fleet, NODES, "free") == {()}
