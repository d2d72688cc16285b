"""With its limits shrunk, a fleet reaches in seconds the level that takes production hours."""

import pytest

from simulation.leaks.census import fleet_census
from simulation.leaks.churn import Churn

SMALL_LIMITS = {
    "compute.idempotency.key_life.KEY_LIFE_S": 1.0,
    "compute.upkeep.ROUND_S": 1.0,
    "identity.tokens.MAX_CACHED_TOKENS": 8,
    "listing.polling.arrivals.MAX_MARKS": 8,
    "listing.deletions.MAX_KEPT": 4,
    "listing.copies.index.KEEP_GRAVES_S": 1.0,
    "listing.endpoint.forwarded.MAX_NOTES": 4,
    "monitoring.audit.receipts.BATCH": 2,
    "monitoring.audit.shelves.BLOCKS_IN_MEMORY": 1,
    "net.replays.WINDOW_S": 1.0,
    "quota.mail.POSTS_REMEMBERED": 16,
    "store.compaction.KEPT_ENTRIES": 8,
    "store.feeds.MIN_KEPT_CHANGES": 4,
    "store.outcomes.GENERATION_S": 2.0,
}
# A server's id, as a string, takes more.
LEAK_BYTES_A_LAUNCH = 60


@pytest.mark.slow
@pytest.mark.parametrize(
    ("lifted", "expected"),
    [(None, set()), ("identity.tokens.MAX_CACHED_TOKENS", {"Tokens._verified"})],
)
def test_under_churn_only_what_has_no_limit_grows(make_fleet, monkeypatch, lifted, expected):
    for path, value in SMALL_LIMITS.items():
        if path != lifted:
            monkeypatch.setattr(f"skerry.{path}", value)
    fleet = make_fleet(hosts=4)
    churn = Churn(fleet, users=6)

    def sample():
        fleet.world.run_for(3.3)
        return fleet_census(fleet)

    def datagrams(fate):
        nodes = (node for group in fleet.groups for node in fleet.nodes(group))
        return sum(node.program.homes.runtime.counts[f"datagrams_{fate}"] for node in nodes)

    fleet.world.run_for(30)
    most_before = sample() | sample() | sample()
    launches, taken, refused = churn.launches, datagrams("taken"), datagrams("refused")
    fleet.world.run_for(120)
    allowed = (churn.launches - launches) * LEAK_BYTES_A_LAUNCH
    least_after = sample() & sample() & sample()
    growth = least_after - most_before
    assert {200, 201, 202, 204, 400, 401, 403, 404} <= churn.statuses.keys()
    assert datagrams("taken") > taken and datagrams("refused") == refused
    grown = {name.split()[1] for name, size in growth.items() if size > allowed}
    assert grown == expected, growth.most_common(8)
