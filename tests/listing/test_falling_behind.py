"""An index node that is late makes no more work, for itself or for its peers."""

from collections import Counter
from types import SimpleNamespace

from simulation.world.cores import Meter
from skerry.listing import rows
from skerry.listing.copies.index import Index
from skerry.listing.copies.shelf import NO_SITE
from skerry.listing.copies.site_copy import Mark, SiteCopy, Update
from skerry.listing.indexing.lateness import Lateness, State
from skerry.listing.indexing.region import RegionListing
from skerry.listing.polling.polls import Debt, Poll
from skerry.native import take_rows
from tests.listing.test_changes import Poller


def test_a_flood_of_pages_ages_no_site_and_is_served_as_far_as_there_is_room(
    make_fleet, monkeypatch
):
    fleet, meter, fill = make_fleet(sites=6, regions=2, replicas=1), Meter(), RegionListing._fill
    page_s, pages_per_s, for_s = 0.05, 160, 6

    def slowly(*arguments):
        meter.spent_s += page_s
        fill(*arguments)

    fleet.world.run_for(20)
    monkeypatch.setattr(RegionListing, "_fill", slowly)
    indexes = [node for region in fleet.regions for node in fleet.nodes(region)[:2]]
    for index in indexes:
        index.run_on(meter)
    calls, ages, sites = [], [], list(fleet.sites)
    for n in range(pages_per_s * for_s):
        calls.append(fleet.tenant.at(sites[n % 6]).begin("GET", "/compute/v2.1/servers"))
        fleet.world.run_for(1 / pages_per_s)
        for index in indexes:
            oldest = min(index.program.listing.index.watermarks.values())
            ages.append(index.runtime.clock.monotonic() - oldest)
    statuses = Counter(call.result().status for call in calls)
    assert max(ages) < 1.5
    assert statuses.keys() == {200, 429}
    assert statuses[200] > 0.8 * len(indexes) * for_s / page_s


def test_a_change_of_collector_makes_no_poll_list_its_sites_again(make_fleet):
    fleet = make_fleet(sites=6, regions=2, replicas=1)
    for site in fleet.sites:
        fleet.tenant.at(site).boot(site=site)
    fleet.world.run_for(40)
    poller = Poller(fleet, fleet.tenant.at("site-004"))
    for node in fleet.nodes("region-01")[:2]:
        node.pause()
    poller.poll(after_s=10).expect(200)
    assert poller.seen == {}


def count_news(index, now, debt):
    news = Poll(index, now, debt, ()).news(int(debt.since) * 1000)
    return len(take_rows(index.shelves[b"p"], None, False, 10**6, *news.sieves(NO_SITE)[0]))


def test_a_site_that_is_back_makes_no_poll_list_the_other_sites_rows(make_server):
    now = 0.0
    index = Index(SimpleNamespace(monotonic=lambda: now))
    for site in range(1, 21):
        held = tuple(rows.pack(make_server(site)) for _ in range(100))
        index.apply(Update(site, 10**6, rows.digest_of(held), now, held, is_whole=True))
    while (now := now + 30) < 300:
        assert count_news(index, now, Debt(now - 5, {})) == 0
    assert count_news(index, now, Debt(now - 5, {3: 0})) == 100


def test_polls_in_any_order_list_what_has_arrived_since_their_times(make_server):
    now = 0.0
    index, held = Index(SimpleNamespace(monotonic=lambda: now)), ()
    for now in map(float, range(100)):
        made = [make_server(updated_at=0) for _ in range(10)]
        held += (new := tuple(map(rows.pack, made)))
        update = Update(1, made[-1].revision, rows.digest_of(held), now, new, forgotten=0)
        assert index.apply(update).name == "APPLIED"
    counts = [count_news(index, now, Debt(since, {})) for since in (95, 60, 90, 40, 10)]
    assert counts == [50, 400, 100, 600, 900]
    assert count_news(index, now, Debt(2**64 // 1000, {})) == 0


def test_a_node_is_not_behind_a_moment_after_it_has_caught_up():
    clock = SimpleNamespace(monotonic=lambda: 100.0)
    lateness = Lateness(index := Index(clock), clock, SimpleNamespace(member=lambda _: None))
    lateness.live_sites, lateness.served_sites = {1: "site-001"}, {1}
    index.hold(copy := SiteCopy(1), 94.0)
    lateness.note_offer((1, b""), Mark(5, 99.9), "peer")
    assert lateness.state(None, "site-002") is State.BEHIND
    index.hold(copy, 99.9)
    assert lateness.state(None, "site-002") is State.LEVEL
