"""The simulator's faults really happen, since every other test's worth depends on it."""

import asyncio
import errno

import pytest

from simulation.world import ProcessDied, Weather, World
from simulation.world.loop import Livelock
from skerry.net.rpc import Method, Rpc, any_node
from skerry.net.topology import Group, Identity, Member, Topology
from skerry.runtime.errors import OutcomeUnknown, Unavailable

ECHO = Method("echo", int, int)
NOTE = Method("note", int, None)
NAMES = ("a/1", "b/1")


def talking_pair(world):
    """Two processes at different sites, and the list of numbers that either has received."""
    heard = []
    groups = [
        Group(name[0], "site", number, "r", (Member(name, name[0], name, name),))
        for number, name in enumerate(NAMES)
    ]

    async def echo(_peer, number):
        heard.append(number)
        return number

    async def main(process):
        rpc = Rpc(process.runtime, process.network, Topology(groups))
        rpc.serve(ECHO, echo, any_node)
        rpc.receive(NOTE, lambda _peer, number: heard.append(number), any_node)
        await rpc.listen(process.name)
        return rpc

    a, b = (world.add(Identity("site", name[0], name), main).start() for name in NAMES)
    world.run_until(lambda: a.program and b.program)
    assert a.run(a.program.call(b.name, ECHO, 0, 1.0)) == 0
    heard.clear()
    return a, b, heard


def lone_process(world):
    return world.add(Identity("operator", "", "lone")).start()


def test_an_hour_of_sleep_takes_an_hour_of_virtual_time(world):
    lone_process(world).run(asyncio.sleep(3600), within_s=3601)
    assert world.now == pytest.approx(3600)


def test_a_call_takes_one_round_trip(world):
    a, b, _ = talking_pair(world)
    call = a.begin(a.program.call(b.name, ECHO, 1, 1.0))
    assert call.result() == 1
    assert 0.03 <= call.ended_at - call.began_at <= 0.036


def test_a_call_sent_into_a_cut_lands_after_the_heal(world):
    a, b, heard = talking_pair(world)
    world.internet.isolated_sites.add("b")
    with pytest.raises(OutcomeUnknown):
        a.run(a.program.call(b.name, ECHO, 1, 1.0))
    assert heard == []
    world.internet.heal()
    world.run_until(lambda: heard == [1])


def test_a_one_way_cut_delivers_the_call_but_not_the_answer(world):
    a, b, heard = talking_pair(world)
    world.internet.block([b.name], [a.name])
    with pytest.raises(OutcomeUnknown):
        a.run(a.program.call(b.name, ECHO, 1, 1.0))
    assert heard == [1]


def test_peers_notice_a_kill_at_once_but_not_a_power_cut(world):
    a, b, _ = talking_pair(world)
    b.kill()
    world.run_for(0.1)
    with pytest.raises(Unavailable):
        a.run(a.program.call(b.name, ECHO, 1, 1.0))
    b.start()
    world.run_until(lambda: a.program.is_connected(b.name))
    b.power_off()
    world.run_for(0.5)
    assert a.program.is_connected(b.name)


def test_a_paused_process_does_its_work_when_it_wakes(world):
    a, b, heard = talking_pair(world)
    b.pause()
    a.call(a.program.send, b.name, NOTE, 1)
    world.run_for(0.5)
    assert heard == []
    b.resume()
    world.run_until(lambda: heard == [1], within_s=0.001)


def stormy_run(seed):
    with World(seed) as world:
        a, b, heard = talking_pair(world)
        world.internet.weather = Weather(drop=0.1, repeat=0.1, reorder=0.1, retransmit=0.1)
        a.call(lambda: [a.program.send(b.name, NOTE, number) for number in range(200)])
        world.run_for(2)
        return heard, world.digest


def test_bad_weather_drops_repeats_and_reorders():
    heard, _ = stormy_run(1)
    assert len(set(heard)) < 200
    assert len(set(heard)) < len(heard)
    assert heard != sorted(heard)


def test_a_seed_replays_exactly_and_another_differs():
    assert stormy_run(1) == stormy_run(1) != stormy_run(2)


def test_work_in_a_killed_process_never_finishes(world):
    process = lone_process(world)

    async def write_when_leaving(memory):
        try:
            await asyncio.sleep(1)
        finally:
            memory.write(b"too late")

    work = process.begin(write_when_leaving(process.boot_memory))
    world.run_for(0.5)
    process.kill()
    with pytest.raises(ProcessDied):
        work.result()
    assert process.boot_memory.read() is None


def test_a_background_failure_reaches_the_test(world):
    process = lone_process(world)

    async def fail():
        raise KeyError("planted")

    with pytest.raises(KeyError):
        process.call(process.runtime.spawn, fail(), "fail")
        world.run_for(1)
    assert not process.running


def test_a_busy_loop_is_reported(world, monkeypatch):
    monkeypatch.setattr("simulation.world.loop.MAX_CALLBACKS_AT_ONE_INSTANT", 1000)

    async def spin():
        while True:
            await asyncio.sleep(0)

    with pytest.raises(Livelock):
        lone_process(world).run(spin())


def finish(process, operation):
    async def wait():
        return await operation()

    return process.run(wait())


def test_power_loss_keeps_synced_writes_and_loses_or_tears_the_rest():
    tails = set()
    for seed in range(30):
        with World(seed) as world:
            process = lone_process(world)
            disk = process.disk
            finish(process, lambda disk=disk: disk.replace("log", [b"old"]))
            finish(process, lambda disk=disk: disk.write_synced("log", 3, b"synced"))
            process.call(disk.write_synced, "log", 9, b"x" * 640)
            process.boot_memory.write(b"mark")
            process.power_off()
            content = process.drive.image()["log"]
            assert content.startswith(b"oldsynced")
            assert process.boot_memory.read() is None
            tails.add(content.count(b"x"))
    assert {0, 640} < tails


def test_a_full_disk_refuses_writes(world):
    process = lone_process(world)
    process.drive.full = True
    with pytest.raises(OSError, match=str(errno.ENOSPC)):
        finish(process, lambda: process.disk.replace("log", [b"data"]))
