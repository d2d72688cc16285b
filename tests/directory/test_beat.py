"""The beat carries changes and true ages over a grid, and lateness adds little to it."""

import asyncio
import math
from collections import Counter

import pytest

from simulation.scenarios.homes import KEY_PAIRS, PUBLIC_KEY
from simulation.world.network import SimulatedNetwork
from skerry.directory import beat, feed, permits
from skerry.directory.beat import BEAT, FeedSource, Step, grid
from skerry.directory.copy import Copy
from skerry.directory.dating import Dates
from skerry.directory.log import position
from skerry.directory.standing import Standing
from skerry.models.directory import KeyPair
from skerry.net.channel import encode
from skerry.net.rpc import Rpc
from skerry.net.topology import Group, group_of
from skerry.runtime.strain import Strain
from skerry.store.requests import READ
from tests.directory.test_endings_outlive_their_home import honouring, kill, revoke
from tests.directory.test_late_changes import BOUND_S, FLAVORS, V3, local, tenants_of

# The grid is 3 by 3. The last region shares no row or column with the first.
NEAR, FAR = "region-01", "region-09"
BETWEEN = ("region-03", "region-07")


@pytest.mark.parametrize("count", [1, 2, 8, 9, 10, 15, 50, 250])
def test_a_region_asks_few_others_and_gets_every_log_fresh(count):
    regions = [Group(f"r{n}", "region", n, f"r{n}", ()) for n in range(1, count + 1)]
    ways = {region.name: grid(regions, region.name) for region in regions}
    in_row = {n: {n} | {s for step, s, _ in each if step == Step.ROW} for n, each in ways.items()}
    for name, each in ways.items():
        assert len(each) <= max(beat.ONE_ROW - 1, 2 * math.isqrt(count))
        relayed = [(s, g.name) for step, s, logs in each if step == Step.COLUMN for g in logs]
        assert all(origin in in_row[source] for source, origin in relayed)
        assert in_row[name] | {origin for _, origin in relayed} == ways.keys()


@pytest.fixture
def fleet(make_fleet):
    fleet = make_fleet(sites=9, regions=9, replicas=1, region_replicas=1, index_nodes=1, hosts=1)
    fleet.world.run_for(3)
    return fleet


@pytest.fixture
def calls(monkeypatch):
    """Between groups, by the caller and the method or procedure."""
    counted, call_group = Counter(), Rpc.call_group

    async def count(rpc, group, method, request, *rest, **more):
        name = request.name if method is READ else method.name
        if group != rpc.group and name.startswith("directory."):
            counted[rpc.group, name] += 1
        return await call_group(rpc, group, method, request, *rest, **more)

    monkeypatch.setattr(Rpc, "call_group", count)
    return counted


def set_clocks_apart(fleet):
    for number, region in enumerate(fleet.regions):
        for node in fleet.nodes(region):
            node.wall_skew_s = number * 0.37


def test_lists_at_every_site_add_no_call_between_groups(fleet, calls):
    fleet.world.run_for(10)
    quiet = calls.total()
    calls.clear()
    for _ in range(10):
        for site in fleet.sites:
            fleet.tenant.at(site).begin("GET", FLAVORS)
        fleet.world.run_for(1)
    assert {name for _, name in calls} == {BEAT.name}
    assert calls.total() == quiet == 10 * (9 + 9 * 4)


def test_a_quiet_sites_question_and_answer_name_no_log(fleet, monkeypatch):
    sizes, call_group = [], Rpc.call_group

    async def measure(rpc, group, method, request, *rest, **more):
        reply = await call_group(rpc, group, method, request, *rest, **more)
        if method is BEAT and rpc.identity.role == "site":
            sizes.append(len(encode(request)) + len(encode(reply)))
        return reply

    monkeypatch.setattr(Rpc, "call_group", measure)
    fleet.world.run_for(5)
    assert sizes and max(sizes) < 60


@pytest.mark.parametrize("clocks", ["agree", "differ"])
@pytest.mark.parametrize("dead", [(), BETWEEN, (NEAR, *BETWEEN)], ids=len)
@pytest.mark.parametrize("is_busy", [False, True], ids=["quiet", "busy"])
def test_no_age_is_too_young_and_no_living_home_is_named(fleet, dead, clocks, is_busy, monkeypatch):
    if is_busy:
        monkeypatch.setattr(feed, "MANY_LOGS", -1)
    (tenant,) = tenants_of(fleet, FAR, 1)
    admin, home = fleet.admin.at(fleet.sites[-1]), fleet.leader(FAR).program.homes
    if clocks == "differ":
        set_clocks_apart(fleet)
    node = fleet.leader(fleet.sites[0])
    dates = node.call(Dates, node.program.homes)
    node.run(dates.prepare(fleet.regions))
    fleet.world.run_for(3)
    for region in dead:
        kill(fleet, region)
    logged_at, oldest_s = {}, 0
    for step in range(240):
        if step % 7 == 0:
            admin.begin("PUT", f"{V3}/projects/{tenant.project_id}/tags/t{step}")
        fleet.world.run_for(0.05)
        logged_at.setdefault(
            position(home.local, fleet.groups[FAR].number).sequence, fleet.world.now
        )
        shown, now = dates.shown(), node.runtime.clock.monotonic()
        missed_s = [fleet.world.now - at for end, at in logged_at.items() if end > shown[FAR]]
        assert now - dates.as_of(FAR, shown) >= max(missed_s, default=0)
        living = (name for name in fleet.regions if name not in dead)
        oldest_s = max(oldest_s, *(now - dates.as_of(name, shown) for name in living))
    assert len(logged_at) > 30
    assert oldest_s < (2 if clocks == "agree" and not dead else 4.75)
    named = fleet.tenant.at(node).get(FLAVORS).expect(200).headers["skerry-unavailable-sites"]
    assert int(named) == len(dead)


@pytest.mark.parametrize("clocks", ["agree", "differ"])
@pytest.mark.parametrize("how", ["kill", "pause"])
def test_a_revocation_crosses_a_grid_whose_ways_have_just_failed(fleet, how, clocks):
    leaver = tenants_of(fleet, FAR, 1)[0].at(fleet.sites[-1])
    if clocks == "differ":
        set_clocks_apart(fleet)
    fleet.world.run_for(5)
    for region in BETWEEN:
        getattr(fleet.leader(region), how)()
    revoke(leaver)
    kill(fleet, FAR)
    fleet.world.run_for(BOUND_S)
    assert honouring(fleet, leaver) == []


def test_a_site_that_wakes_with_all_of_its_neighbours_does_not_take_their_word(fleet):
    site, topology = fleet.sites[0], fleet.operator.program.topology
    *near, far = topology.regions_around(NEAR)[:4] + topology.regions_around(NEAR)[-1:]
    (leaver,) = tenants_of(fleet, far, 1)
    leaver = leaver.at(entry := fleet.groups[far].housing[0])
    fleet.world.run_for(3)
    asleep = [node for group in (site, *near) for node in fleet.nodes(group)]
    for node in asleep:
        node.pause()
    fleet.world.run_for(3)
    revoke(leaver.at(entry))
    fleet.world.run_for(15)
    for node in asleep:
        node.resume()
    pending = []
    for _ in range(100):
        pending.append(leaver.at(site).begin("GET", FLAVORS))
        fleet.world.run_for(0.02)
    assert 200 not in {each.result().status for each in pending}
    leaver.at(site).get(FLAVORS).expect(401)


def test_regions_that_are_all_late_are_asked_no_more_than_the_permits_allow(
    fleet, calls, monkeypatch
):
    transit_s, seconds = SimulatedNetwork.transit_s, 30

    def late(network, peer, *rest):
        group = group_of(network.identity.name)
        is_late = group in fleet.regions and group_of(peer.name) != group
        return transit_s(network, peer, *rest) + 3 * is_late

    fleet.world.run_for(seconds)
    usual = Counter(group for group, _ in calls.elements())
    calls.clear()
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedNetwork, "transit_s", late)
        fleet.world.run_for(seconds)
    more = Counter(group for group, _ in calls.elements()) - usual
    assert 0 < max(more.values()) <= permits.MAX_PERMITS + permits.PERMITS_PER_S * seconds

    fleet.world.run_for(10)
    calls.clear()
    fleet.world.run_for(5)
    assert {name for _, name in calls} == {BEAT.name}
    assert calls.total() == usual.total() * 5 / seconds


@pytest.mark.parametrize("is_late", [False, True])
def test_a_node_that_is_short_of_cpu_asks_no_witness(make_fleet, calls, monkeypatch, is_late):
    fleet, confirm = make_fleet(sites=4, replicas=1, hosts=1), Standing.confirm
    fleet.world.run_for(5)

    async def slowly(standing):
        await asyncio.sleep(1 if standing._homes.group == "site-004" else 0)
        await confirm(standing)

    monkeypatch.setattr(Standing, "confirm", slowly)
    monkeypatch.setattr(Standing, "is_level_for_errand", lambda _: False)
    monkeypatch.setattr(Strain, "_note_lateness", lambda *_: None)
    fleet.leader("site-004").runtime.strain.late_s = 0.06 * is_late
    fleet.tenant.at("site-004").get(FLAVORS).expect(200)
    assert calls["site-004", "directory.check_token"] == (not is_late)


def test_a_site_takes_changes_to_many_logs_once_a_beat(fleet, calls, monkeypatch):
    monkeypatch.setattr(feed, "MANY_LOGS", 2)
    leaver = tenants_of(fleet, FAR, 1)[0].at(fleet.sites[-1])
    for step in range(100):
        flavor = {"id": f"f{step}", "name": f"f{step}", "vcpus": 1, "ram": 1, "disk": 1}
        fleet.admin.at(fleet.sites[-1]).begin("POST", FLAVORS, {"flavor": flavor})
        fleet.world.run_for(0.08)
        if step == 30:
            revoke(leaver)
            began_at = fleet.world.now
            calls.clear()
    assert calls["site-002", BEAT.name] <= fleet.world.now - began_at + 2
    assert honouring(fleet, leaver) == []


def test_a_busy_region_stores_the_answers_of_a_step_at_one_moment(fleet, monkeypatch):
    monkeypatch.setattr(feed, "MANY_LOGS", 2)
    moments, homes = [], fleet.leader(NEAR).program.homes
    store = Copy.store

    def note(copy, *rest):
        moments.extend([fleet.world.now] * (copy._homes is homes))
        return store(copy, *rest)

    monkeypatch.setattr(Copy, "store", note)
    for step in range(300):
        flavor = {"id": f"f{step}", "name": f"f{step}", "vcpus": 1, "ram": 1, "disk": 1}
        fleet.admin.at(fleet.sites[-1]).begin("POST", FLAVORS, {"flavor": flavor})
        fleet.world.run_for(0.02)
        if step == 100:
            moments.clear()
    assert len(moments) > 12 and len(set(moments)) <= 2 * 4 + 1


def test_in_a_large_fleet_only_regions_search_for_a_dead_home(fleet, calls, monkeypatch):
    monkeypatch.setattr(feed, "MOST_SITES_THAT_SEARCH", 8)
    tenant = tenants_of(fleet, FAR, 1)[0].at(fleet.sites[-1])
    fleet.world.run_for(5)

    async def unless_far(source, *question, read=FeedSource._read):
        await asyncio.sleep(60 * (source._homes.group == FAR))
        return await read(source, *question)

    monkeypatch.setattr(FeedSource, "_read", unless_far)
    tenant.post(KEY_PAIRS, {"keypair": {"name": "last", "public_key": PUBLIC_KEY}}).expect(201)
    kill(fleet, FAR)
    calls.clear()
    fleet.world.run_for(BOUND_S)
    for site in fleet.sites[:-1]:
        assert local(fleet, site).get(KeyPair, tenant.user_id, "last")
        assert {name for group, name in calls if group == site} == {BEAT.name}
        assert calls[site, BEAT.name] <= BOUND_S + 2
