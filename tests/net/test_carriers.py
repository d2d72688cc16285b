"""A call outlasts the neighbours and hubs that carry it, and says why if it does not."""

import pytest

from skerry.net import dialer, failure_log, retries, routes
from skerry.net.mesh import Mesh
from skerry.net.rpc import HEDGE_AFTER_S
from skerry.net.topology import Identity
from skerry.runtime.errors import OutcomeUnknown, Unavailable
from skerry.runtime.strain import Strain
from tests.net.sweep import sweep
from tests.net.test_routes import WHO, start_nodes
from tests.store.test_replication import starve

TIMEOUT_S = 4.0
HOMES, HUBS = ["b/1", "b/2", "b/3"], ["r/1", "r/2", "r/3", "r/4", "r/5"]


@pytest.fixture
def nodes(world, monkeypatch):
    """The caller, a/1, may dial nothing but hubs. Its door to b is a/2, if that has the link."""
    monkeypatch.setattr(dialer, "BACKGROUND_DIALS_A_CHECK", 0)
    monkeypatch.setattr(Mesh, "relays_in", lambda *_: HUBS)
    next_hop = routes.Routes.next_hop

    def never_direct(self, member, shunned):
        is_far = self.far_site_of(member) and member not in self._dialer.open
        hop = next_hop(self, member, shunned)
        return min(HUBS, key=self._dialer.health) if is_far and hop == member else hop

    def door_to(self, site, member):
        is_held = member in nodes["a/2"].program._dialer.open
        return "a/2" if is_held and self._dialer.health("a/2") is dialer.Health.SOUND else None

    monkeypatch.setattr(routes.Routes, "next_hop", never_direct)
    monkeypatch.setattr(routes.Routes, "_door_to", door_to)
    sites = [Identity("site", name[0], name) for name in ["a/1", "a/2", *HOMES]]
    nodes = start_nodes(world, [*sites, *(Identity("region", "b", name) for name in HUBS)])
    link(nodes, "a/1", ["a/2", *HUBS])
    return nodes


def link(nodes, name, targets):
    for target in targets:
        nodes[name].call(nodes[name].program._dialer.dial, target)
    nodes[name].world.run_for(3)


def begin(nodes, members=None):
    rpc = nodes["a/1"].program
    return nodes["a/1"].begin(rpc.call_group("b", WHO, None, TIMEOUT_S, HEDGE_AFTER_S, members))


def time_a_call(nodes, members=None):
    call = begin(nodes, members)
    call.result()
    return call.ended_at - call.began_at


def failures(caplog):
    return [line for line in caplog.records if line.name == failure_log.__name__]


def test_a_call_passes_a_frozen_neighbour_that_holds_the_links_to_every_live_member(world, nodes):
    nodes["b/1"].kill()
    link(nodes, "a/2", ["b/2", "b/3"])
    nodes["a/2"].pause()
    world.run_for(0.5)
    assert time_a_call(nodes) < 1.5


def test_a_member_is_tried_again_while_its_attempt_is_stuck_in_a_carrier(nodes):
    link(nodes, "a/2", ["b/1"])
    nodes["a/2"].pause()
    assert time_a_call(nodes, ["b/1"]) < 1.5


def test_a_member_is_tried_again_when_its_hub_cannot_be_dialled(world, nodes):
    for hub in HUBS:
        world.internet.reset_links(hub)
    nodes["r/1"].kill()
    world.run_for(1)
    assert time_a_call(nodes, ["b/1"]) < 1


@pytest.mark.parametrize("frozen_home", HOMES)
def test_a_call_passes_a_frozen_neighbour_hub_and_member_in_turn(nodes, frozen_home):
    link(nodes, "a/2", HOMES)
    for name in ("a/2", "r/1", frozen_home):
        nodes[name].pause()
    assert time_a_call(nodes) < 2.5


def test_a_carrier_that_keeps_talking_is_not_gone_around(world, nodes):
    link(nodes, "a/2", HOMES)
    nodes["b/1"].pause()
    stuck = begin(nodes, ["b/1"])
    while not stuck.done:
        time_a_call(nodes, ["b/2"])
        world.run_for(0.2)
    assert not any(nodes[hub].runtime.counts["calls_relayed"] for hub in HUBS)


def test_when_every_carrier_is_silent_few_calls_make_more_attempts(world, nodes):
    for name in HOMES:
        nodes[name].pause()
    calls = [begin(nodes) for _ in range(200)]
    world.run_until(lambda: all(call.done for call in calls))
    permits = retries.MAX_PERMITS + retries.PERMITS_PER_S * TIMEOUT_S
    relayed = sum(nodes[hub].runtime.counts["calls_relayed"] for hub in HUBS)
    assert relayed <= len(HOMES) * (len(calls) + permits)


def test_a_node_that_is_short_of_cpu_makes_no_second_attempt_at_a_member(world, nodes):
    nodes["b/1"].pause()
    starve(world, [nodes["a/1"]], 3)
    begin(nodes, ["b/1"])
    starve(world, [nodes["a/1"]], TIMEOUT_S)
    assert sum(nodes[hub].runtime.counts["calls_relayed"] for hub in HUBS) == 1


def test_a_failed_call_logs_the_way_and_the_ending_of_each_attempt(nodes, caplog):
    caplog.set_level("INFO")
    link(nodes, "a/2", ["b/1"])
    time_a_call(nodes)
    assert not failures(caplog)
    nodes["a/2"].pause()
    nodes["b/1"].kill()
    with pytest.raises(OutcomeUnknown):
        time_a_call(nodes, ["b/1"])
    [line] = failures(caplog)
    assert (line.group, line.method, line.attempt_count) == ("b", "who", 2)
    first, second = line.attempts
    assert (first["target"], first["next_hop"], first["began_ms"]) == ("b/1", "a/2", 0)
    assert (second["target"], second["next_hop"]) == ("b/1", "r/1")
    assert second["began_ms"] == pytest.approx(1000 * HEDGE_AFTER_S + 75, abs=5)
    assert first["ending"] == "OutcomeUnknown: b/1 did not answer in time."
    assert second["ending"].startswith("Unavailable: b/1 is unreachable")


def test_calls_to_a_dead_site_do_not_flood_the_log(world, nodes, caplog):
    caplog.set_level("INFO")
    for name in HOMES:
        nodes[name].kill()
    for pause_s in [0] * 49 + [failure_log.SAME_CALL_EVERY_S, 0]:
        with pytest.raises(Unavailable):
            time_a_call(nodes)
        world.run_for(pause_s)
    assert [line.skipped for line in failures(caplog)] == [0, 49]


@pytest.mark.parametrize("seed", [4, 8, 13, 102])
def test_overlapping_minority_faults_fail_no_call_between_sites(seed):
    assert [result for result in sweep(seed) if not result.is_served or result.took_s > 2.5] == []


def test_a_slow_relay_that_is_the_only_way_refuses_no_call(world, nodes):
    slow, *others = HUBS
    link(nodes, slow, HOMES)
    for name in others:
        nodes[name].kill()
    nodes[slow].stutter(0.33, 0.04)
    world.run_for(8)
    assert nodes[slow].runtime.strain.shed_share
    for call in [begin(nodes) for _ in range(40)]:
        call.result()


def test_a_late_process_sends_its_hedge_past_a_silent_hub_and_adds_no_attempt(nodes, monkeypatch):
    monkeypatch.setattr(Strain, "was_late_lately", True)
    monkeypatch.setattr(dialer.Dialer, "health", lambda *_: dialer.Health.SOUND)
    nodes["r/1"].pause()
    assert time_a_call(nodes) < 2
    assert sum(nodes[hub].runtime.counts["calls_relayed"] for hub in HUBS) == 1
