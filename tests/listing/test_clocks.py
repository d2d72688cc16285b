from hypothesis import given
from hypothesis import strategies as st

from skerry.listing.clocks import PeerClock

spans = st.floats(0, 100)


@given(
    origin=st.floats(-1e6, 1e6),
    rate=st.floats(0.999, 1.001),
    probes=st.lists(st.tuples(spans, spans), min_size=1, max_size=5),
    moment=st.floats(-1000, 1000),
)
def test_peers_time_is_never_placed_later_than_it_was(origin, rate, probes, moment):
    def reading(true_time):
        return origin + true_time * rate

    (asked_at, delay), *later = probes
    clock = PeerClock(1, asked_at, reading(asked_at + delay))
    for asked_at, delay in later:
        clock.refine(asked_at, reading(asked_at + delay))
    assert clock.no_later_than(reading(moment)) <= moment + 1e-6


def test_one_slow_round_trip_does_not_make_data_look_older():
    clock = PeerClock(1, asked_at=0, reading=500.02)
    clock.refine(asked_at=5, reading=508)
    assert clock.no_later_than(510) > 9.9
