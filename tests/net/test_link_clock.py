from hypothesis import given
from hypothesis import strategies as st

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
