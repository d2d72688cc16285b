"""Every node of a fleet shares one core with other programs, which never rest."""

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import Core, Meter
from skerry.directory.standing import TRUST_S
from skerry.runtime import strain
from tests.overload.loads import refused, share, steadily, took_s

HERE, THERE = "site-001", "site-002"
CALLBACK_S, OTHER_PROGRAMS = 0.0001, 50


@pytest.fixture
def fleet(make_fleet):
    return crowded(make_fleet(hosts=20))


def crowded(fleet):
    fleet.web = fleet.new_tenant("web", instances=-1, cores=-1, ram=-1).at(fleet.leader(HERE))
    fleet.paths = {site: f"{COMPUTE}/servers/{fleet.web.boot(site=site)}" for site in fleet.sites}
    fleet.everybody = [node for group in fleet.groups for node in fleet.nodes(group)]
    fleet.core = Core(fleet.world.timeline, Meter(CALLBACK_S))
    fleet.core.runnable += OTHER_PROGRAMS
    for node in fleet.everybody:
        node.run_on(fleet.core)
    return fleet


def load(fleet, seconds):
    world, client = fleet.world, fleet.web
    launches = steadily(world, 2, seconds, lambda _: client.begin_launch(1, HERE))
    reads = steadily(world, 4, seconds, lambda _: client.begin("GET", fleet.paths[HERE]))
    steadily(world, 1, seconds, lambda _: client.begin("GET", fleet.paths[THERE]))
    world.run_for(seconds)
    return launches, reads


def test_a_crowded_node_refuses_nothing_while_it_knows_of_no_slow_one(fleet):
    launches, reads = load(fleet, 20)
    assert fleet.leader(HERE).runtime.strain.crowding > 3 * strain.CROWDED
    assert not refused(launches + reads)


def test_one_stall_of_a_crowded_machine_refuses_nothing(fleet):
    load(fleet, 10)
    for node in fleet.everybody:
        fleet.world.after(1, node.pause)
        fleet.world.after(1.7, node.resume)
    assert not any(map(refused, load(fleet, 10)))


def test_room_for_a_node_that_was_slow_only_briefly_ends_sooner(fleet):
    load(fleet, 10)
    end = (slow := fleet.leader(HERE)).stutter(0.25, 0.05)
    fleet.world.run_until(lambda: slow.runtime.strain.shed_share)
    end()
    fleet.world.run_for(strain.MOST_ROOM_S / 2)
    assert not any(map(refused, load(fleet, 15)))


def test_it_makes_room_for_a_slow_one_by_refusing_dear_work_first(fleet):
    ends = [node.stutter(0.5, 0.09) for node in fleet.nodes(THERE)]
    load(fleet, 10)
    for end in ends:
        end()
    launches, reads = load(fleet, 30)
    assert share(launches, 429) > 0.6 and share(reads, 200) > 0.8
    assert took_s(refused(launches), 50) < 0.1
    for call in launches:
        if call.result().expect(202, 429).status == 202:
            fleet.web.wait_for(call.result().id, "ACTIVE", within_s=5)

    fleet.core.runnable -= OTHER_PROGRAMS
    fleet.world.run_for(5)
    assert not any(map(refused, load(fleet, 10)))


def test_a_status_call_that_takes_the_long_way_is_not_refused_as_dear_work(fleet, monkeypatch):
    node = fleet.followers(HERE)[0]
    monkeypatch.setattr(strain.Strain, "_make_room", lambda *_: None)
    node.runtime.strain.refused_share = node.runtime.strain.refused_lists_share = 1.0
    fleet.world.run_for(2 * TRUST_S)
    for path in fleet.paths.values():
        fleet.web.at(node).get(path).expect(200)
    fleet.web.at(node).launch(1, HERE).expect(429)


def test_it_gives_up_lists_before_launches(fleet):
    load(fleet, 10)
    runtime = fleet.leader(HERE).runtime
    runtime.strain.note_slow_process(runtime.clock.monotonic(), for_s=6)
    fleet.core.runnable -= OTHER_PROGRAMS - 5
    lists = steadily(fleet.world, 2, 20, lambda _: fleet.web.begin("GET", f"{COMPUTE}/servers"))
    launches, _ = load(fleet, 20)
    assert share(lists, 429) > share(launches, 429) + 0.3


@pytest.mark.slow
def test_a_lull_that_its_refusals_cause_does_not_end_them(make_fleet):
    for seed in range(2, 10):
        test_it_gives_up_lists_before_launches(crowded(make_fleet(seed, hosts=20)))


def saturate(fleet):
    fleet.core.runnable += 3 * OTHER_PROGRAMS
    return fleet.leader(HERE).runtime.strain


def test_a_node_with_no_idle_moment_makes_room_before_it_counts_as_slow(fleet):
    load(fleet, 5)
    leaders = saturate(fleet)
    steadily(fleet.world, 20, 10, lambda _: fleet.web.begin("GET", fleet.paths[HERE]))
    fleet.world.run_until(lambda: leaders.refused_share)
    assert not leaders.shed_share


def test_it_makes_room_first_however_fast_its_queue_grows(make_fleet):
    for seed in range(2, 17):
        fleet = crowded(make_fleet(seed, hosts=20))
        test_a_node_with_no_idle_moment_makes_room_before_it_counts_as_slow(fleet)


def test_a_node_rests_only_while_it_makes_room_on_a_crowded_core(fleet):
    load(fleet, 10)
    assert not any(node.runtime.strain.wants_rests.is_set() for node in fleet.everybody)
    runtime = fleet.leader(HERE).runtime
    runtime.strain.note_slow_process(runtime.clock.monotonic())
    load(fleet, 3)
    assert runtime.strain.rest_s == strain.LONGEST_REST_S
    fleet.core.runnable -= OTHER_PROGRAMS
    load(fleet, 6)
    assert not any(node.runtime.strain.wants_rests.is_set() for node in fleet.everybody)


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="A starved node refuses a call only when it next runs.",
)
def test_a_node_with_no_idle_moment_refuses_within_100_ms(fleet):
    saturate(fleet)
    reads = steadily(fleet.world, 20, 10, lambda _: fleet.web.begin("GET", fleet.paths[HERE]))
    fleet.world.run_for(10)
    assert took_s(refused(reads), 99) < 0.1


def test_crowded_followers_wait_longer_for_a_stalled_leader_but_not_for_a_dead_one(fleet):
    fleet.core.runnable += 4 * OTHER_PROGRAMS
    fleet.world.run_for(10)
    (leader := fleet.leader(HERE)).pause()
    fleet.world.run_for(2.5)
    leader.resume()
    fleet.world.run_for(5)
    assert fleet.leader(HERE) is leader
    others = fleet.followers(HERE)
    leader.kill()
    fleet.world.run_for(1)
    assert leader.name not in [node.program.homes.leader for node in others]
    assert fleet.leader(HERE) in others


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="Launches are refused long before status calls are."
)
def test_launches_get_half_the_share_that_status_calls_do(fleet):
    load(fleet, 10)
    runtime = fleet.leader(HERE).runtime
    runtime.strain.note_slow_process(runtime.clock.monotonic())
    launches, reads = load(fleet, 15)
    assert share(launches, 202) > share(reads, 200) / 2
