import asyncio

from skerry.api.admission import MAX_TURNS_A_PROJECT, MAX_WAITING, TURN_S, Admission
from skerry.net.topology import Identity
from skerry.runtime.errors import Overloaded


def serve(world, requests, seconds):
    """When each (project) request started to work, or None if it was shed."""
    process = world.add(Identity("operator", "", "node")).start()
    admission = Admission(process.runtime.clock)

    async def one(project_id):
        try:
            turn = admission.enter(project_id)
            if turn.granted:
                await turn.granted
        except Overloaded:
            return None
        started = world.now
        await asyncio.sleep(seconds)
        admission.leave(turn)
        return started

    async def everyone():
        return await asyncio.gather(*map(one, requests))

    return process.run(everyone())


def test_a_flood_is_shed_and_delays_no_other_project(world):
    *flood, other = serve(world, ["flood"] * 2000 + ["other"], 0.01)
    assert sum(start is not None for start in flood) == MAX_WAITING // 2 + MAX_TURNS_A_PROJECT
    assert other == flood[0]


def test_requests_that_wait_on_something_far_away_hold_up_no_others_for_long(world):
    starts = serve(world, ["one"] * 3 * MAX_TURNS_A_PROJECT, 5.0)
    assert 2 * TURN_S <= max(starts) - min(starts) < 3 * TURN_S
