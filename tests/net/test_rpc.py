"""Unavailable is a promise that nothing was done; everything unanswered is OutcomeUnknown."""

import asyncio

import pytest

from skerry.net.channel import PATIENCE_S, PROBE_TIMEOUT_S, SET_ASIDE_FOR_S
from skerry.net.group_call import NEXT_ROUND_S
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import (
    OTHER_VERSION,
    Elsewhere,
    Invalid,
    OutcomeUnknown,
    Overloaded,
    Unavailable,
)

WORK = Method("work", float, str, may_shed=True)
UPKEEP = Method("upkeep", None, None)
SERVERS = ("b/1", "b/2", "b/3")


class Group3:
    """A caller at site a, and a group at site b in which only `leader` serves."""

    def __init__(self, world):
        self.leader, self.served, self.turned_away = "b/3", [], 0
        groups = [
            Group(site, "site", number, "r", tuple(Member(n, site, n, n) for n in names))
            for number, (site, names) in enumerate({"a": ["a/1"], "b": SERVERS}.items())
        ]

        async def main(process):
            async def work(_peer, seconds):
                if process.name != self.leader:
                    self.turned_away += 1
                    raise Elsewhere("Not the leader.", self.leader)
                self.served.append(process.name)
                await asyncio.sleep(seconds)
                return process.name

            rpc = Rpc(process.runtime, process.network, Topology(groups))
            rpc.serve(WORK, work, any_node)
            rpc.serve(UPKEEP, lambda *_: asyncio.sleep(0), any_node)
            await rpc.listen(process.name)
            return rpc

        self.nodes = {
            n: world.add(Identity("site", n[0], n), main).start() for n in ("a/1", *SERVERS)
        }
        world.run_until(lambda: all(node.program for node in self.nodes.values()))
        self.caller = self.nodes["a/1"]

    def begin(self, seconds=0, timeout_s=8, **options):
        return self.caller.begin(
            self.caller.program.call_group("b", WORK, seconds, timeout_s, **options)
        )


@pytest.fixture
def group(world):
    group = Group3(world)
    assert group.begin().result() == "b/3"
    group.served.clear()
    return group


def test_a_call_rides_out_an_election(world, group):
    group.leader = None
    call = group.begin()
    world.run_for(1)
    group.leader = "b/1"
    assert call.result() == "b/1"


def test_a_group_without_a_leader_is_unavailable(group):
    group.leader = None
    with pytest.raises(Unavailable):
        group.begin().result()
    assert group.served == []


def test_after_an_unanswered_attempt_giving_up_is_never_a_refusal(world, group):
    call = group.begin(seconds=1)
    world.run_until(lambda: group.served)
    group.leader = None
    group.nodes["b/3"].kill()
    with pytest.raises(OutcomeUnknown):
        call.result()


def test_one_members_refusal_does_not_speak_for_anothers_unanswered_attempt(group):
    for name in ("b/1", "b/2"):
        rpc = group.nodes[name].program
        rpc.serve(WORK, None, lambda _: False)
    with pytest.raises(OutcomeUnknown):
        group.begin(seconds=2, hedge_after_s=0.3, has_effects=True).result()
    assert group.served == ["b/3"]


def test_a_hedged_call_passes_a_paused_member(group):
    group.nodes["b/3"].pause()
    group.leader = "b/2"
    call = group.begin(hedge_after_s=0.3)
    assert call.result() == "b/2"
    assert call.ended_at - call.began_at < 1


def test_overlapping_attempts_do_not_become_a_storm(world, group):
    group.leader = None
    group.nodes["b/3"].pause()
    call = group.begin(hedge_after_s=0.01, timeout_s=2)
    with pytest.raises(OutcomeUnknown):
        call.result()
    assert group.turned_away < 2 * 2 / (NEXT_ROUND_S / 2)


def test_a_group_that_stays_leaderless_is_asked_less_and_less(group):
    group.leader = None
    call = group.begin(timeout_s=12)
    with pytest.raises(Unavailable):
        call.result()
    assert group.turned_away < len(SERVERS) * 12 / NEXT_ROUND_S / 3
    assert call.ended_at - call.began_at < 12.5


def test_a_cut_group_is_soon_refused_at_once_and_nothing_lands_later(world, group):
    world.internet.partition(["a/1"], SERVERS)
    with pytest.raises(OutcomeUnknown):
        group.begin().result()
    world.run_for(5)
    with pytest.raises(Unavailable):
        group.begin().result()
    call = group.begin()
    with pytest.raises(Unavailable):
        call.result()
    assert call.ended_at - call.began_at < 0.01
    world.internet.heal()
    world.run_for(6)
    assert len(group.served) <= 1
    assert group.begin().result() == "b/3"


def test_a_silently_dead_connection_is_replaced_within_seconds(world, group):
    world.internet.swallow_links("a/1")
    rpc = group.caller.program
    with pytest.raises(OutcomeUnknown):
        group.caller.run(rpc.call("b/3", WORK, 0, 9))
    world.run_for(1)
    assert group.caller.run(rpc.call("b/3", WORK, 0, 1)) == "b/3"


def test_a_slow_member_is_refused_meanwhile_and_needs_no_new_connection_afterwards(world, group):
    rpc, slow, counts = group.caller.program, group.nodes["b/3"], group.caller.runtime.counts
    del world.internet.listeners["b/3"]
    slow.pause()
    with pytest.raises(OutcomeUnknown):
        group.caller.run(rpc.call("b/3", WORK, 0, 9))
    with pytest.raises(Unavailable):
        group.caller.run(rpc.call("b/3", WORK, 0, 9), within_s=0.01)
    world.run_for(15)
    slow.resume()
    world.run_for(0.1)
    assert group.caller.run(rpc.call("b/3", WORK, 0, 1)) == "b/3"
    assert counts["connections_revived"] == 1


def test_a_link_that_stays_silent_is_closed_in_the_end(world, group):
    connections = group.caller.runtime.gauges["connections"]
    world.run_for(5)
    before = connections()
    group.nodes["b/3"].pause()
    group.caller.begin(group.caller.program.call("b/3", WORK, 0, 9))
    world.run_for(SET_ASIDE_FOR_S + 6)
    assert connections() == before - 2  # The link and its twin.


def test_a_caller_that_was_stalled_itself_gives_its_peer_more_time(world, group):
    slow = group.nodes["b/3"]
    slow.pause()
    call = group.caller.begin(group.caller.program.call("b/3", WORK, 0, 10))
    world.run_for(2.5)
    group.caller.pause()
    world.run_for(4)
    group.caller.resume()
    world.run_for(1.5)
    slow.resume()
    assert call.result() == "b/3"


def test_a_handshake_that_outlasts_its_callers_is_still_finished(world, group):
    rpc = group.caller.program
    world.internet.reset_links("a/1")
    world.internet.round_trip_s = lambda *_: 2 * PROBE_TIMEOUT_S
    world.run_for(0.1)
    with pytest.raises(Unavailable):
        group.caller.run(rpc.call("b/3", WORK, 0, 9), within_s=PROBE_TIMEOUT_S + 0.1)
    world.run_until(lambda: rpc.is_connected("b/3"))
    assert not rpc.is_down("b/3")


def starve(world, node, turns):
    """It runs for an instant, twice a second."""
    for _ in range(turns):
        node.pause()
        world.run_for(0.5)
        node.resume()
        world.run_for(0.001)


def test_one_stall_or_a_short_strain_sheds_nothing(world, group):
    node = group.nodes["b/3"]
    node.pause()
    world.run_for(20)
    node.resume()
    for _ in range(100):
        world.run_for(0.02)
        assert not node.runtime.strain.shed_share
    for _ in range(4):
        starve(world, node, 1)
        assert not node.runtime.strain.shed_share


def test_a_starved_member_refuses_most_calls_for_clients_until_it_has_time_again(world, group):
    node = group.nodes["b/3"]
    starve(world, node, 12)
    calls = [group.begin(members=["b/3"]) for _ in range(20)]
    upkeep = [
        group.caller.begin(group.caller.program.call("b/3", UPKEEP, None, 5)) for _ in range(5)
    ]
    world.run_for(0.05)
    refused = 0
    for call in calls:
        try:
            call.result()
        except Overloaded:
            refused += 1
    assert [call.result() for call in upkeep] == [None] * 5
    assert 10 < refused < 20
    assert len(group.served) == 20 - refused
    world.run_for(0.5)
    assert [group.begin().result() for _ in range(20)] == ["b/3"] * 20


def test_when_every_answer_is_slow_few_calls_are_hedged_early(world, group):
    turned_away = group.turned_away
    calls = [group.begin(seconds=0.5, hedge_after_s=0.1) for _ in range(100)]
    assert [call.result() for call in calls] == ["b/3"] * 100
    assert 0 < group.turned_away - turned_away < len(calls) / 3


def test_calls_that_got_no_early_hedge_still_pass_a_paused_member(group):
    group.nodes["b/3"].pause()
    group.leader = "b/2"
    calls = [group.begin(hedge_after_s=0.1) for _ in range(100)]
    assert [call.result() for call in calls] == ["b/2"] * 100
    assert max(call.ended_at - call.began_at for call in calls) < PATIENCE_S + 0.3


def test_an_unknown_method_or_a_malformed_request_gets_an_error_reply(group):
    rpc = group.caller.program
    with pytest.raises(Unavailable, match="does not serve 'newer'"):
        group.caller.run(rpc.call("b/3", Method("newer", int, str), 0, 1))
    with pytest.raises(Invalid, match="Expected `float`"):
        group.caller.run(rpc.call("b/3", WORK, "text", 1))


@pytest.mark.parametrize("paused", [None, *SERVERS])
def test_a_call_with_an_older_way_ends_at_the_first_member_that_lacks_it(group, paused):
    if paused:
        group.nodes[paused].pause()
    newer = Method("newer", int, str, has_older_way=True)
    call = group.caller.begin(group.caller.program.call_group("b", newer, 0, 12, 0.1))
    with pytest.raises(Unavailable, match=OTHER_VERSION):
        call.result()
    assert call.ended_at - call.began_at < PATIENCE_S + 0.3
