import itertools
import math
import random
from collections.abc import Callable

import pytest

from skerry.lab import geography
from skerry.lab.wan.tcp import SEGMENT_BYTES, Flow, handshake_s

ROUND_TRIP_S = 0.04


def losing(*which: int) -> Callable[[], float]:
    """Draws that lose exactly those transmissions, counted from 0."""
    draws = itertools.count()
    return lambda: 0.0 if next(draws) in which else 1.0


def arrivals(flow: Flow) -> list[float]:
    return list(itertools.accumulate((delivery.due for delivery in flow.deliveries), max))


def test_a_message_takes_half_a_round_trip():
    flow = Flow(ROUND_TRIP_S, 0.01, losing(), opens=0)
    flow.send(1.0, b"hello")
    assert arrivals(flow) == pytest.approx([1.02])


def test_a_lone_lost_segment_waits_for_the_retransmission_timeout():
    flow = Flow(ROUND_TRIP_S, 0.01, losing(0), opens=0)
    flow.send(1.0, b"hello")
    assert arrivals(flow) == pytest.approx([1.0 + 0.24 + 0.02])


def test_a_lost_retransmission_doubles_the_timeout():
    flow = Flow(ROUND_TRIP_S, 0.01, losing(0, 1), opens=0)
    flow.send(1.0, b"hello")
    assert arrivals(flow) == pytest.approx([1.0 + 0.24 + 0.48 + 0.02])


def test_a_later_message_exposes_a_loss_and_waits_behind_it():
    flow = Flow(ROUND_TRIP_S, 0.01, losing(0), opens=0)
    flow.send(1.0, b"lost")
    flow.send(1.03, b"next")
    assert arrivals(flow) == pytest.approx([1.03 + 0.04 + 0.02] * 2)


def test_a_large_reply_on_a_new_connection_pays_for_slow_start():
    flow = Flow(ROUND_TRIP_S, 0, losing(), opens=0)
    flow.send(0, bytes(60 * SEGMENT_BYTES))
    rounds = [len(list(group)) for _, group in itertools.groupby(arrivals(flow))]
    assert rounds == [10, 20, 30]


def test_small_messages_that_wait_for_the_window_share_segments():
    flow = Flow(ROUND_TRIP_S, 0, losing(), opens=0)
    for _ in range(100):
        flow.send(0, bytes(100))
    assert arrivals(flow)[-1] == pytest.approx(1.5 * ROUND_TRIP_S)
    assert sum(len(delivery.data) for delivery in flow.deliveries) == 100 * 100


def test_a_lost_syn_costs_a_second_and_then_two():
    assert handshake_s(ROUND_TRIP_S, 0.01, losing()) == pytest.approx(0.04)
    assert handshake_s(ROUND_TRIP_S, 0.01, losing(0, 1)) == pytest.approx(3.04)


@pytest.mark.parametrize(("round_trip_s", "loss"), [(0.25, 0.01), (0.03, 0.01), (0.1, 0.001)])
def test_throughput_under_loss_follows_the_mathis_formula(round_trip_s, loss):
    size = 50_000 * SEGMENT_BYTES
    flow = Flow(round_trip_s, loss, random.Random(1).random, opens=0)
    flow.send(0, bytes(size))
    mathis = math.sqrt(1.5 / loss) * SEGMENT_BYTES / round_trip_s
    assert size / arrivals(flow)[-1] == pytest.approx(mathis, rel=0.25)


@pytest.mark.parametrize("seed", range(5))
def test_round_trips_are_20_to_40_ms_in_a_region_and_at_most_250_between(seed):
    regions = [
        [geography.site_position(seed, f"{centre} {number}", centre) for number in range(20)]
        for centre in geography.region_centres(seed, 15)
    ]
    for sites in regions:
        assert all(
            20 <= geography.round_trip_ms(*two) <= 40 for two in itertools.combinations(sites, 2)
        )
    everywhere = itertools.combinations(itertools.chain(*regions), 2)
    assert 150 < max(geography.round_trip_ms(*two) for two in everywhere) <= 250
