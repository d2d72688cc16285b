"""Every node of a fleet shares one core with other programs, which never rest."""

import pytest

from simulation.fleet import COMPUTE
from simulation.world.cores import Core, Meter
from skerry.models.servers import Server
from skerry.runtime import strain
from tests.overload.loads import refused, share, steadily, took_s

HERE, THERE = "site-001", "site-002"
CALLBACK_S, OTHER_PROGRAMS = 0.0001, 50
RECOVERY_S, STOPS_FOR_S = 5, 0.3


@pytest.fixture(params=[1, *(pytest.param(n, marks=pytest.mark.slow) for n in range(2, 14))])
def fleet(make_fleet, request):
    fleet = make_fleet(request.param, hosts=20)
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


def test_a_crowded_node_refuses_nothing_while_it_keeps_up(fleet):
    launches, reads = load(fleet, 20)
    assert fleet.leader(HERE).runtime.strain.crowding > 3 * strain.CROWDED
    assert not refused(launches + reads)


def test_one_stall_of_a_crowded_machine_refuses_nothing(fleet):
    load(fleet, 10)
    for node in fleet.everybody:
        fleet.world.after(1, node.pause)
        fleet.world.after(1.7, node.resume)
    assert not any(map(refused, load(fleet, 10)))


def test_a_slow_nodes_refusals_end_with_its_queue(fleet):
    load(fleet, 10)
    end = fleet.leader(HERE).stutter(0.5, 0.09)
    assert any(map(refused, load(fleet, 20)))
    end()
    load(fleet, RECOVERY_S)
    assert not any(map(refused, load(fleet, 15)))


def test_slow_nodes_at_another_site_cause_no_refusal_here(fleet):
    ends = [node.stutter(0.5, 0.09) for node in fleet.nodes(THERE)]
    assert not any(map(refused, load(fleet, 10)))
    assert any(node.runtime.strain.shed_share for node in fleet.nodes(THERE))
    for end in ends:
        end()
    launches, reads = load(fleet, 30)
    assert share(reads, 200) == 1
    for call in launches:
        fleet.web.wait_for(call.result().expect(202).id, "ACTIVE", within_s=5)


def starve(fleet, seconds):
    fleet.core.runnable += 3 * OTHER_PROGRAMS
    more = steadily(fleet.world, 16, seconds, lambda _: fleet.web.begin("GET", fleet.paths[HERE]))
    launches, reads = load(fleet, seconds)
    return launches, reads + more


def test_a_starved_node_finishes_what_it_acknowledged_and_recovers_at_once(fleet):
    before = [fleet.web.begin_launch(1, HERE) for _ in range(10)]
    accepted = [call.result().expect(202).id for call in before]
    assert any(fleet.leader(HERE).program.homes.local.get(Server, id).task for id in accepted)
    launches, _ = starve(fleet, 40)
    fleet.core.runnable -= 4 * OTHER_PROGRAMS
    load(fleet, RECOVERY_S)
    assert refused(launches)
    for id in accepted + [call.result().id for call in launches if call.result().status == 202]:
        fleet.web.wait_for(id, "ACTIVE", within_s=5)
    launches, reads = load(fleet, 10)
    assert share(launches, 202) == share(reads, 200) == 1


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="A starved node refuses a call only when it next runs.",
)
def test_a_node_with_no_idle_moment_refuses_within_100_ms(fleet):
    fleet.core.runnable += 3 * OTHER_PROGRAMS
    reads = steadily(fleet.world, 20, 10, lambda _: fleet.web.begin("GET", fleet.paths[HERE]))
    fleet.world.run_for(10)
    assert refused(reads) and took_s(refused(reads), 99) < 0.1


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="A starved node lets in more than it can finish."
)
def test_a_starved_node_accepts_or_refuses_each_launch(fleet):
    launches, _ = starve(fleet, 40)
    fleet.core.runnable -= 4 * OTHER_PROGRAMS
    assert share(launches, 202) and share(launches, 202, 429) == 1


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


def test_a_site_that_keeps_stopping_but_keeps_up_refuses_nothing(fleet):
    fleet.core.runnable -= OTHER_PROGRAMS
    for node in fleet.nodes(HERE):
        node.stutter(STOPS_FOR_S, 0.05)
    load(fleet, 10)
    launches, reads = load(fleet, 60)
    assert share(launches, 202) == share(reads, 200) == 1
