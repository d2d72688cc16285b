"""A publisher keeps one transfer of a copy for each peer, so two pulls would end each other."""

from collections import Counter

from skerry.listing.streams import transfers, upstream
from skerry.runtime.errors import Unavailable
from tests.listing.test_bursts import READERS, SERVERS, SITE, burst, count, fleet

__all__ = ["fleet"]


def test_a_failed_pull_starts_no_second_pull_of_another_copy(fleet, monkeypatch):
    monkeypatch.setattr(upstream, "MAX_LINKS", 1)
    pull, running, doubled, failed = upstream.Upstream._pull, Counter(), [], []

    async def watched(self, key, since):
        running[self, key] += 1
        doubled.extend([key] * (running[self, key] > 1))
        try:
            return await pull(self, key, since)
        finally:
            running[self, key] -= 1

    async def fail(*_):
        raise Unavailable("It timed out.")

    monkeypatch.setattr(upstream.Upstream, "_pull", watched)
    monkeypatch.setattr(transfers, "PART_BYTES", 8 << 10)
    burst(fleet, is_distinct=True)
    fleet.world.run_for(2)
    for node in (n for region in fleet.regions for n in fleet.nodes(region)[:2]):
        intake = node.program.listing.collection._intake
        for key, pulls in list(intake.pulling.items()):
            for busy in pulls:
                # The pull of some other site's copy fails, from the same publisher.
                other, catch_up = (key[0] % 6 + 1, b""), busy._catch_up
                busy._catch_up = lambda k, o=other, c=catch_up: (fail if k == o else c)(k)
                node.call(busy._note_gap, other, upstream.Mark(2**62, float("inf")))
                failed.append(other)
    fleet.world.run_for(150)
    assert failed and not doubled
    assert {count(fleet.heavy, at) for at in (*READERS, SITE)} == {SERVERS + 1}
