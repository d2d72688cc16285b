from time import CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW

from hypothesis import given
from hypothesis import strategies as st

from skerry.listing.clocks import PeerClock
from skerry.runtime.process import SystemClock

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
        clock.refine(asked_at, reading(asked_at + delay), asked_at + delay)
    assert clock.no_later_than(reading(moment)) <= moment + 1e-6


def test_one_slow_round_trip_does_not_make_data_look_older():
    clock = PeerClock(1, asked_at=0, reading=500.02)
    clock.refine(asked_at=5, reading=508, answered_at=8.02)
    assert clock.no_later_than(510) > 9.9


def test_a_peer_whose_clock_runs_fast_is_not_believed_for_long():
    rate, clock = 1.083 / 0.917, PeerClock(1, asked_at=0, reading=0)
    for now in range(5, 300, 5):
        clock.refine(now, (now + 0.02) * rate, now + 0.04)
        assert clock.no_later_than((now + 5) * rate) <= now + 5


def test_the_system_clock_ignores_a_slew_and_counts_a_suspend():
    clocks = {CLOCK_MONOTONIC_RAW: 100.0, CLOCK_MONOTONIC: 90.0, CLOCK_BOOTTIME: 90.0}
    clock = SystemClock(clocks.get)
    began = clock.monotonic()
    clocks.update({CLOCK_MONOTONIC_RAW: 160.0, CLOCK_MONOTONIC: 145.0, CLOCK_BOOTTIME: 145.0})
    assert clock.monotonic() - began == 60
    clocks[CLOCK_BOOTTIME] += 600
    assert clock.monotonic() - began == 660


def test_a_server_whose_site_has_long_been_cut_is_shown_with_its_true_age(fleet):
    server_id = fleet.tenant.at("site-003").boot(1, "site-003")
    fleet.world.run_for(3)
    fleet.cut("site-003")
    fleet.world.run_for(60)
    shown = fleet.tenant.at("site-001").show(server_id).expect(200)
    assert shown.server["status"] == "UNKNOWN"
    assert 60_000 <= int(shown.headers["skerry-age-ms"]) < 75_000
