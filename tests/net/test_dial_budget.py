"""Wanting many links must not make a fleet late, and being late must not make it want more."""

import asyncio
from contextlib import suppress
from functools import partial

import pytest

from simulation.world.cores import Core, Meter
from skerry.net.channel import SET_ASIDE_FOR_S
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import SkerryError

PING = Method("ping", None, None)
# Measured with OpenSSL 3.0.
HANDSHAKE_S, CALLBACK_S = 0.004, 0.00002


def start_nodes(world, count):
    """Each is a region of its own, and keeps no link unasked."""
    names = [f"r{number}/1" for number in range(count)]
    groups = [
        Group(name[:-2], "region", number, name[:-2], (Member(name, f"s{number}", name, name),))
        for number, name in enumerate(names)
    ]

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(groups))
        rpc._dialer.kept = list
        rpc._routes.next_hop = lambda member, _: member
        rpc.serve(PING, lambda *_: asyncio.sleep(0), any_node)
        await rpc.listen(process.name)
        return rpc

    identities = [Identity("region", f"s{number}", name) for number, name in enumerate(names)]
    nodes = [world.add(identity, main).start() for identity in identities]
    world.run_until(lambda: all(node.program for node in nodes))
    return nodes


async def took_s(node, target, timeout_s=5):
    began_at = node.runtime.clock.monotonic()
    with suppress(SkerryError):
        await node.program.call(target.name, PING, None, timeout_s)
        return node.runtime.clock.monotonic() - began_at
    return float("inf")


async def ask_all(node, targets):
    return max(await asyncio.gather(*(took_s(node, target) for target in targets)))


async def keep_asking(node, targets):
    while True:
        await asyncio.gather(ask_all(node, targets), asyncio.sleep(1))


def links_opened(nodes):
    return sum(node.runtime.counts["connections_opened"] for node in nodes) // 2


def storm(world, crowd, others):
    """A crowd shares a core, and each of them wants a link to all others at once.

    Returns what their calls took meanwhile, over links that they had already.
    """
    nodes = start_nodes(world, crowd + others)
    core, times = Core(world.timeline, Meter(CALLBACK_S)), []
    pairs = [(nodes[number], nodes[(number + 1) % crowd]) for number in range(crowd)]

    def shake_hands(adopt, link, is_own):
        core.meter.spent_s += 2 * HANDSHAKE_S  # The other end stands on this core too.
        adopt(link, is_own)

    async def serve_clients(node, partner):
        while True:
            due = node.runtime.clock.monotonic() + 0.2
            await asyncio.sleep(0.2)
            times.append(node.runtime.clock.monotonic() - due + await took_s(node, partner))

    for node, partner in pairs:
        node.run(took_s(node, partner))
        node.run_on(core)
        node.program._dialer.adopt = partial(shake_hands, node.program._dialer.adopt)
    for node, partner in pairs:
        node.begin(serve_clients(node, partner))
        node.begin(ask_all(node, nodes[crowd:]))
    world.run_for(60)
    return times


def test_a_crowd_that_wants_many_links_at_once_keeps_serving(world):
    times = storm(world, crowd=10, others=200)
    assert max(times) < 2


def test_a_late_node_dials_slowly_and_leaves_its_handshakes_to_finish(world, monkeypatch):
    caller, *others = start_nodes(world, 101)
    caller.stutter(0.2, 0.1)
    world.run_for(3)
    dialled, connect = [], caller.network.connect
    monkeypatch.setattr(caller.network, "connect", lambda to: dialled.append(to) or connect(to))
    for node in others:
        node.pause()
    caller.begin(keep_asking(caller, others))
    world.run_for(20)
    assert 5 <= len(dialled) == len(set(dialled)) <= 15


def test_a_node_that_is_on_time_opens_200_links_within_a_calls_patience(world):
    caller, *others = start_nodes(world, 201)
    world.internet.round_trip_s = lambda *_: 0.25
    assert caller.run(ask_all(caller, others)) < 3


def test_members_that_stay_silent_do_not_keep_a_node_from_dialling_another(world):
    caller, live, *cut = start_nodes(world, 102)
    world.internet.isolated_sites |= {node.identity.site for node in cut}
    caller.begin(keep_asking(caller, cut))
    world.run_for(40)
    assert caller.run(took_s(caller, live)) < 0.2


def test_a_cut_node_has_its_links_again_soon_after_the_heal(world):
    caller, *others = start_nodes(world, 101)
    caller.begin(keep_asking(caller, others))
    world.run_for(5)
    world.internet.isolated_sites.add(caller.identity.site)
    world.run_for(2 * SET_ASIDE_FOR_S)
    assert not any(caller.program.is_connected(node.name) for node in others)
    world.internet.heal()
    world.run_until(lambda: all(caller.program.is_connected(n.name) for n in others), within_s=3)


@pytest.mark.parametrize("is_late", [False, True])
def test_a_silent_link_is_replaced_at_once_only_by_a_process_that_is_on_time(world, is_late):
    caller, other = nodes = start_nodes(world, 2)
    caller.begin(keep_asking(caller, [other]))
    world.run_for(2)
    if is_late:
        caller.stutter(0.2, 0.1)
    world.internet.swallow_links(caller.name)
    world.run_for(SET_ASIDE_FOR_S)
    assert links_opened(nodes) == (1 if is_late else 2)
    world.run_until(lambda: caller.program.is_connected(other.name), within_s=SET_ASIDE_FOR_S)
