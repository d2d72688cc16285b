"""An index node that is late makes no more work, for itself or for its peers."""

from collections import Counter
from random import Random
from types import SimpleNamespace

from simulation.world.cores import Meter
from skerry.listing import rows
from skerry.listing.copies import shelf
from skerry.listing.copies.index import Index
from skerry.listing.copies.site_copy import Update
from skerry.listing.indexing.region import RegionListing
from skerry.listing.polling.polls import Debt, News, Poll, Ranking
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


def test_a_site_that_is_back_makes_no_poll_read_the_other_sites_rows(make_server):
    now, read = 0.0, set()
    index = Index(SimpleNamespace(monotonic=lambda: now))
    for site in range(1, 21):
        held = tuple(rows.pack(make_server(site)) for _ in range(100))
        index.apply(Update(site, 10**6, rows.digest_of(held), now, held, is_whole=True))
    blocks = list(index.shelves[b"p"].blocks_from(None, False))

    class Counted(dict):
        def __getitem__(self, position):
            read.add(position)
            return super().__getitem__(position)

    def poll(left_out):
        read.clear()
        news = Poll(index, now, Debt(now - 5, left_out), ()).news(int(now - 5) * 1000)
        return sum(len(news.among(block)) for block in blocks)

    for block in blocks:
        block.rows = Counted(block.rows)
    while (now := now + 30) < 300:
        assert poll({}) == 0
    assert (poll({3: 0}), len(read)) == (100, 100)


def test_a_poll_decodes_only_new_rows_and_misses_none_as_blocks_split_and_join(
    make_server, monkeypatch
):
    monkeypatch.setattr(shelf, "MAX_BLOCK_ROWS", 8)
    chance, shelved, stamps, decoded, stamps_of = Random(1), shelf.Shelf(), {}, [], rows.stamps_of
    monkeypatch.setattr(rows, "stamps_of", lambda some: decoded.extend(some) or stamps_of(some))
    for now in range(1000, 600_000, 1000):
        # It grows for a while, and then shrinks.
        for position in (bytes([chance.randrange(100)]) for _ in range(3)):
            if chance.random() < (0.2, 0.9)[now // 100_000 % 2] and len(stamps) > 1:
                shelved.discard(position)
                stamps.pop(position, None)
            else:
                shelved.put(position, rows.pack(make_server(updated_at=now)))
                stamps[position] = now
        decoded.clear()
        news = News(now - 5000, Ranking(lambda _: 0, (now, now), 60_000))
        listed = {p for block in shelved.blocks_from(None, False) for p in news.among(block)}
        assert listed == {position for position, at in stamps.items() if at >= now - 5000}
        assert len(decoded) <= 3 or now == 1000


def test_a_poll_that_is_behind_another_reads_no_row_again(make_server, monkeypatch):
    now, decoded, stamps_of = 0.0, [], rows.stamps_of
    index, held = Index(SimpleNamespace(monotonic=lambda: now)), ()
    for now in map(float, range(100)):
        made = [make_server(updated_at=0) for _ in range(10)]
        held += (new := tuple(map(rows.pack, made)))
        update = Update(1, made[-1].revision, rows.digest_of(held), now, new, forgotten=0)
        assert index.apply(update).name == "APPLIED"
    blocks = list(index.shelves[b"p"].blocks_from(None, False))
    monkeypatch.setattr(rows, "stamps_of", lambda some: decoded.extend(some) or stamps_of(some))

    def poll(since):
        news = Poll(index, now, Debt(since, {}), ()).news(int(since) * 1000)
        return sum(len(news.among(block)) for block in blocks)

    assert [poll(since) for since in (95, 60, 90, 40)] == [50, 400, 100, 600]
    assert len(decoded) == 1000
    assert poll(10) == 900
