"""Slow jobs wake with a heartbeat, and never wait long for one."""

import asyncio

import pytest

from simulation.world import World
from skerry.net.topology import Identity
from skerry.runtime.beat import MOST_EARLY_S, MOST_LATE_S
from tests.store.group import SimulatedGroup


def ended_at(process, duration_s):
    sleep = process.begin(process.runtime.beat.sleep(duration_s))
    sleep.result()
    return sleep.ended_at - sleep.began_at


@pytest.fixture
def lone():
    with World() as world:
        yield world.add(Identity("agent", "site-1", "host")).start()


def ring(process):
    process.call(lambda: process.runtime.beat.ring(process.loop.time()))


@pytest.mark.parametrize("kind", ["site", "region"])
def test_jobs_of_every_length_add_no_wake_up_to_a_replica(kind):
    with World() as world:
        node = SimulatedGroup(world, kind=kind).roles()[1]
        beat, ends = node.runtime.beat, []

        async def job(duration_s):
            for _ in range(5):
                began_at = node.loop.time()
                await beat.sleep(duration_s)
                now = node.loop.time()
                ends.append((now - began_at - duration_s, now == beat._rang_at))

        world.run_for(2)
        for each in [node.begin(job(duration_s)) for duration_s in (0.5, 0.7, 1.0, 2.6)]:
            each.result()
        assert len(ends) == 20
        assert all(-MOST_EARLY_S <= late_s <= MOST_LATE_S and shared for late_s, shared in ends)


def test_with_no_heartbeat_a_sleep_is_exact(lone):
    assert ended_at(lone, 1.0) == pytest.approx(1.0)


def test_a_sleep_ends_though_the_heartbeats_stop(lone):
    ring(lone)
    assert ended_at(lone, 1.0) == pytest.approx(1.0 + MOST_LATE_S)


def test_a_short_sleep_waits_for_no_heartbeat(lone):
    ring(lone)
    assert ended_at(lone, 0.05) == pytest.approx(0.05)


def test_a_sleep_that_is_woken_or_cancelled_leaves_nothing_behind(lone):
    beat = lone.runtime.beat

    async def work():
        woken = asyncio.get_running_loop().create_future()
        sleeps = [asyncio.create_task(beat.sleep(60, each)) for each in (woken, None)]
        await asyncio.sleep(0.1)
        assert len(beat._sleepers) == 2
        woken.set_result(None)
        sleeps[1].cancel()
        await asyncio.wait(sleeps)

    ring(lone)
    lone.run(work(), within_s=1)
    assert not beat._sleepers


def test_rounds_keep_their_length_and_come_to_share_a_leaders_heartbeat():
    with World() as world:
        node = SimulatedGroup(world).roles()[0]
        beat, ends = node.runtime.beat, []

        async def job():
            for _ in range(60):
                began_at = node.loop.time()
                await beat.round(0.5)
                ends.append((node.loop.time() - began_at, node.loop.time() == beat._rang_at))

        world.run_for(2.1)
        node.begin(job()).result(within_s=40)
        assert all(0.5 - MOST_EARLY_S <= took_s < 0.512 for took_s, _ in ends)
        assert all(is_shared for _, is_shared in ends[40:])
