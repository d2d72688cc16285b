"""Bugs that let a call take effect after its client has given up on it."""

from simulation.planted import Bugs

BUGS = Bugs("fleet")
plant = BUGS.plant


@plant("net.link_clock.LinkClock.deadline_of", "an abandoned call undoes nothing")
def count_a_timeout_from_the_arrival(_deadline_of, _clock, term, now):
    return now + term.within_s


@plant("net.rpc.Rpc.start", "an abandoned call undoes nothing")
def drop_the_deadline_at_the_second_hop(start, rpc, member, method, request, timeout_s, *_):
    return start(rpc, member, method, request, timeout_s)
