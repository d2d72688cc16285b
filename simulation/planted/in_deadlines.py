"""Bugs that let a call take effect after its client has given up on it."""

import asyncio

from simulation.planted import Bugs
from skerry.runtime.errors import OutcomeUnknown

IN_FLEET, IN_STORE = Bugs("fleet"), Bugs("store")
PROMISE = "an abandoned call undoes nothing"


@IN_FLEET.plant("net.link_clock.LinkClock.deadline_of", PROMISE)
def count_a_timeout_from_the_arrival(_deadline_of, _clock, term, now):
    return now + term.within_s


@IN_STORE.plant("net.rpc.Rpc.start", PROMISE)
def drop_the_deadline_at_the_second_hop(start, rpc, member, method, request, timeout_s, *_):
    return start(rpc, member, method, request, timeout_s)


@IN_STORE.plant("store.routing.RoutingStore.write", PROMISE)
async def say_unknown_before_the_deadline(write, store, group, name, argument, timeout_s):
    try:
        return await asyncio.wait_for(write(store, group, name, argument, timeout_s), timeout_s / 2)
    except TimeoutError:
        raise OutcomeUnknown("It ran out of time.") from None
