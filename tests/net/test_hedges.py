"""A call waits for a silent member as long as its way's measured round trip calls for."""

import pytest

from skerry.net import retries
from skerry.net.channel import KEEP_ALIVE_S, PATIENCE_S
from skerry.net.rpc import HEDGE_AFTER_S, HEDGE_URGENT_POST_AFTER_S, any_node
from skerry.net.topology import Identity
from tests.net.test_posts import HOMES, NOTE
from tests.net.test_routes import WHO, start_nodes

# The simulated network delays each frame by up to this much more.
JITTER = 0.2


def start(world, round_trip_s):
    """The fleet map gives no distances."""
    world.internet.round_trip_s = lambda one, other: round_trip_s if "a" in (one, other) else 0.02
    sites = [Identity("site", name[0], name) for name in ["a/1", "a/2", "a/3", *HOMES]]
    nodes = start_nodes(world, [*sites, *(Identity("region", "h", f"r/{n}") for n in (1, 2, 3))])
    world.run_for(10)
    return nodes


def begin(node):
    return node.begin(node.program.call_group("b", WHO, None, 8, HEDGE_AFTER_S))


@pytest.mark.parametrize("round_trip_s", [0.02, 0.25])
@pytest.mark.parametrize("caller", ["a/1", "a/2"], ids=["a door", "its neighbour"])
def test_a_call_passes_a_frozen_door_sooner_if_it_is_near(world, caller, round_trip_s):
    nodes = start(world, round_trip_s)
    nodes["b/2"].pause()
    call = begin(nodes[caller])
    call.result()
    beyond_s = call.ended_at - call.began_at - 2 * round_trip_s
    assert HEDGE_AFTER_S < beyond_s < HEDGE_AFTER_S + 0.07 + 2 * JITTER * round_trip_s


@pytest.mark.parametrize("round_trip_s", [0.02, 0.25])
def test_an_urgent_post_passes_a_frozen_door_sooner_still(world, round_trip_s):
    nodes, arrivals = start(world, round_trip_s), []
    for name in HOMES:
        nodes[name].program.receive(NOTE, lambda *_: arrivals.append(world.now), any_node)
    nodes["b/2"].pause()
    began = world.now
    nodes["a/1"].call(lambda: nodes["a/1"].program.post("b", NOTE, "", is_urgent=True))
    world.run_for(2)
    [beyond_s] = [at - began - 1.5 * round_trip_s for at in arrivals]
    assert 0 < beyond_s - HEDGE_URGENT_POST_AFTER_S < 0.02 + 1.5 * JITTER * round_trip_s


@pytest.mark.parametrize("caller", ["a/1", "a/2"])
def test_a_sound_member_is_asked_once_however_far_it_is(world, caller):
    nodes = start(world, 0.6)
    begin(nodes[caller]).result()
    assert not any(node.runtime.counts["calls_relayed"] for node in nodes.values())


def test_a_link_notices_that_its_way_has_grown_longer_or_shorter(world):
    nodes = start(world, 0.02)
    routes = nodes["a/1"].program._routes
    for delay_s, wait_s in ((0.1, KEEP_ALIVE_S + 5), (0.01, 0)):
        for end in world.internet.ends:
            if {end.owner.identity.name, end.peer.name} == {"a/1", "b/2"}:
                end._delay_s = delay_s
        world.run_for(wait_s)
        begin(nodes["a/1"]).result()
        world.run_for(1)
        assert 1 <= routes.round_trip_s("b/2") / (2 * delay_s) < 1.05 + JITTER


def test_early_hedges_stop_when_the_budget_is_spent(world):
    nodes = start(world, 0.02)
    nodes["b/2"].pause()
    calls = [begin(nodes["a/1"]) for _ in range(50)]
    world.run_until(lambda: all(call.done for call in calls))
    early = sum(call.ended_at - call.began_at < PATIENCE_S for call in calls)
    assert early == retries.MAX_PERMITS - retries.KEPT_FOR_FAULTS


def test_hedges_that_pass_a_frozen_member_do_not_use_the_budget_up(world):
    nodes = start(world, 0.02)
    nodes["b/2"].pause()
    calls = []
    for _ in range(30):
        calls.append(begin(nodes["a/1"]))
        world.run_for(0.02)
    world.run_until(lambda: all(call.done for call in calls))
    assert max(call.ended_at - call.began_at for call in calls) < PATIENCE_S / 2
