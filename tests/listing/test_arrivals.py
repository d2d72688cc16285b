"""An index node that has missed notices merges its peers' histories of them into its own."""

import random
from unittest.mock import patch

from skerry.listing.polling.arrivals import Arrivals


def noted(marks):
    arrivals = Arrivals()
    for at, revision in marks:
        arrivals.note(at, revision)
    return arrivals


def test_merged_histories_give_the_lowest_floor_of_any():
    for seed in range(200):
        chance = random.Random(seed)
        given = [(at // 2, at + chance.randint(-1, 8)) for at in range(60)]
        own, *peers = ([mark for mark in given if chance.random() < 0.6] for _ in range(4))
        merged, after = noted(own), chance.randint(-5, 30)
        for peer in peers:
            merged.add(noted(peer).marks(after))
        known = own + [mark for peer in peers for mark in peer if mark[0] >= after]
        for since in range(32):
            lowest = min((revision for at, revision in known if at >= since), default=99)
            assert merged.floor(since, 99) == lowest


def test_merging_passes_over_the_history_that_is_known():
    history = [(at, at) for at in range(500)]
    arrivals = noted(history[:-3])
    with patch.object(Arrivals, "note", autospec=True, side_effect=Arrivals.note) as note:
        for _peer in range(12):
            arrivals.add(history)
    assert arrivals.marks() == history
    assert note.call_count == 3
