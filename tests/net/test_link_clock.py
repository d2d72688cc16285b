import asyncio
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.net.channel import Call, Channel, Method
from skerry.net.link_clock import LinkClock

spans = st.floats(0, 400)
origins = st.floats(0, 1e6)
rates = st.floats(0.9991, 1.0009)


@given(origins, rates, rates, spans, st.none() | st.tuples(spans, spans), spans, spans, spans)
def test_a_deadline_never_comes_later_at_the_other_end(
    origin, our_rate, their_rate, handshake_s, telling, idle_s, within_s, trip_s
):
    def ours(moment):
        return moment * our_rate

    def theirs(moment):
        return origin + moment * their_rate

    now = handshake_s
    sender, receiver = LinkClock(ours(0), ours(now)), LinkClock(theirs(0), theirs(now))
    if telling:
        count = receiver.tell(theirs(now + telling[0]))
        now += sum(telling)
        sender.hear(count, ours(now))
    now += idle_s
    term = sender.term_for(ours(now + within_s), ours(now))
    assert receiver.deadline_of(term, theirs(now + trip_s)) <= theirs(now + within_s) + 1e-6


def test_a_new_link_carries_most_of_the_time_before_any_frame_has_come_back():
    sender, receiver = LinkClock(100, 100.3), LinkClock(5000.15, 5000.45)
    assert receiver.deadline_of(sender.term_for(108.3, 100.3), 5000.45) > 5000.45 + 7


def test_a_count_that_was_held_up_takes_no_time_from_later_calls():
    sender, receiver = LinkClock(100, 100.1), LinkClock(5000, 5000.1)
    sender.hear(receiver.tell(5010), 117)
    assert receiver.deadline_of(sender.term_for(128, 120), 5020) > 5020 + 7


class Wire:
    """One end of a link, whose frames arrive only when the test says so."""

    peer, backlog_bytes = None, 0

    def __init__(self, began_at):
        self.began_at, self.sent = began_at, []
        self.send = self.sent.append

    def start(self, on_frame, _on_close):
        self.receive = on_frame

    def deliver_to(self, other):
        while self.sent:
            other.receive(self.sent.pop(0))


@pytest.mark.parametrize("second_cut_s", [0, 5])
def test_a_dial_that_spanned_a_cut_takes_no_time_from_later_calls(second_cut_s):
    now, time_left = 7, []
    clock, dialled, accepted = SimpleNamespace(monotonic=lambda: now), Wire(0), Wire(7)
    dialler = Channel(dialled, clock, lambda *call: time_left.append(call[-1] - now), print)
    acceptor = Channel(accepted, clock, print, print)
    dialler.start(is_far=True)
    acceptor.start(is_far=True)
    now += second_cut_s
    for _ in range(2):
        dialled.deliver_to(accepted)
        accepted.deliver_to(dialled)

    async def call():
        attempt = Call(1, "dialler", Method("work", None, None), None, 8)
        attempt.deadline = now + 8
        acceptor.call(attempt)

    now += 40
    asyncio.run(call())
    accepted.deliver_to(dialled)
    assert time_left[0] > 7
