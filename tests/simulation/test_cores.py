"""On a core, work takes simulated time, so the simulator can find a step that stalls a node."""

import weakref
from random import Random

import pytest

from simulation.world.cores import CallMeter, Core, Meter
from skerry.api.compute.server_view import in_json
from skerry.net.topology import Identity

CALL_S = 20e-6


@pytest.mark.parametrize(("rows", "is_deposed"), [(500, False), (100_000, True)])
def test_a_transaction_that_does_too_much_deposes_its_leader(fleet, rows, is_deposed):
    (leader := fleet.leader("site-001")).run_on(CallMeter(CALL_S, fleet.world.random_for("looks")))

    async def write():
        await leader.program.homes.write_now(lambda _: sum(1 for _ in range(rows)))

    leader.begin(write())
    fleet.world.run_for(5)
    assert leader.loop.thread.longest_turn_s > rows * CALL_S
    assert (fleet.leader("site-001") is not leader) == is_deposed


def test_processes_that_are_busy_at_once_share_their_core_equally(world):
    core = Core(world.timeline, Meter(0.001))
    processes = [world.add(Identity("operator", "", name)).start() for name in "abcd"]

    def spin(loop):
        loop.call_soon(spin, loop)

    for process in processes:
        process.run_on(core)
        spin(process.loop)
    world.run_for(2)
    for process in processes:
        assert process.loop.core_time == pytest.approx((0.5, 1.5), rel=0.02)


def test_a_count_of_calls_does_not_depend_on_what_ran_before():
    def cost():
        with (meter := CallMeter(CALL_S, Random(1))).running():
            in_json("a text that is cached")
            assert [[] for _ in range(200_000)]  # Enough to set off the collector.
        return meter.read()

    first, litter = cost(), Meter()
    litter.itself = litter
    weakref.finalize(litter, lambda: None)
    del litter
    assert cost() == first
