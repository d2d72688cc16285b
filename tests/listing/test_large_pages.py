"""A slow or large answer never counts as a cut."""

import asyncio
import random

import pytest

from experiments.listing.stand_ins import Wan
from simulation.world.network import End
from skerry.listing.endpoint import reuse
from skerry.listing.indexing import region
from skerry.listing.streams.publisher import Publisher

HERE, THERE = "site-004", "site-003"


def every_page(client, query=""):
    """The status of each server, from pages that name no site."""
    statuses = {}
    while True:
        reply = client.list(query).expect(200)
        assert reply.headers["skerry-unavailable-sites"] == "0"
        statuses |= {row["id"]: row["status"] for row in reply.json["servers"]}
        if "servers_links" not in reply.json:
            return statuses
        query = reply.json["servers_links"][0]["href"].partition("?")[2]


@pytest.fixture
def fleet(make_fleet):
    return with_a_heavy_tenant(make_fleet(sites=4, replicas=1, hosts=8))


def with_a_heavy_tenant(fleet):
    fleet.heavy = fleet.new_tenant("heavy", instances=200, cores=200, ram=10**7)
    fleet.made = {fleet.heavy.at(HERE).boot(site=HERE): "ACTIVE"}
    return fleet


def make_lossy(fleet, monkeypatch):
    """Every link has the longest round trip, and loses one packet in a hundred."""
    monkeypatch.setattr(End, "_transmit", End._transmit)
    fleet.world.internet.round_trip_s = lambda one, other: 0.25
    for end in fleet.world.internet.ends:
        if end.peer.site != end.owner.identity.site:
            end._delay_s = 0.125
    Wan(fleet.world, 0.01)
    fleet.world.run_for(10)


def launch_bulky(fleet, count):
    text = random.Random(1).randbytes
    for _ in range(count):
        metadata = {f"key-{n}": text(127).hex() for n in range(120)}
        reply = fleet.heavy.at(THERE).launch(site=THERE, metadata=metadata).expect(202)
        fleet.made[reply.id] = "ACTIVE"
    fleet.world.run_for(10)


@pytest.mark.parametrize(
    "query", ["", f"availability_zone={THERE}", "changes-since=2000-01-01", "sort_key=display_name"]
)
def test_megabytes_of_rows_come_whole_over_a_lossy_link(fleet, monkeypatch, query):
    launch_bulky(fleet, 100)
    make_lossy(fleet, monkeypatch)
    expected = list(fleet.made.items())[THERE in query :]
    assert every_page(fleet.heavy.at(HERE), query) == dict(expected)


def test_a_page_that_was_cut_short_keeps_its_next_link_when_it_is_reused(fleet, monkeypatch):
    launch_bulky(fleet, 12)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 0)
    for _ in range(3):
        assert every_page(fleet.heavy.at(HERE)) == fleet.made
        fleet.world.run_for(1.5)


@pytest.mark.parametrize("site", [HERE, THERE])
@pytest.mark.parametrize("order", ["", "sort_key=display_name"])
def test_no_page_is_empty_while_rows_follow(fleet, monkeypatch, site, order):
    tenant, text = fleet.heavy.at(HERE), random.Random(1).randbytes
    kept, *others = (
        tenant.boot(site=site, name="web", metadata={str(n): text(127).hex() for n in range(120)})
        for _ in range(12)
    )
    fleet.world.run_for(10)
    monkeypatch.setattr(Publisher, "publish", lambda *_: None)
    for server_id in others:
        tenant.put(f"/compute/v2.1/servers/{server_id}", {"server": {"name": "db"}}).expect(200)
    reply = tenant.list(f"name=web&{order}").expect(200)
    assert [row["id"] for row in reply.json["servers"]] == [kept]


def delay_pages(monkeypatch, delay_s):
    """As if they waited on their links, behind other tenants' pages."""
    page = region.RegionListing._page

    async def slow(*arguments):
        answer, standing = await page(*arguments)
        await asyncio.sleep(delay_s(answer))
        return answer, standing

    monkeypatch.setattr(region.RegionListing, "_page", slow)


@pytest.mark.parametrize("delay_s", [1.5, 4])
def test_a_slow_index_is_waited_for(fleet, monkeypatch, delay_s):
    launch_bulky(fleet, 1)
    delay_pages(monkeypatch, lambda _: delay_s)
    assert every_page(fleet.heavy.at(HERE)) == fleet.made


@pytest.mark.parametrize("workers", [0, 1])
def test_a_page_behind_many_large_ones_is_whole_or_refused(make_fleet, monkeypatch, workers):
    fleet = with_a_heavy_tenant(make_fleet(sites=4, replicas=1, hosts=8, workers=workers))
    light = {fleet.tenant.at(site).boot(site=site): "ACTIVE" for site in (HERE, THERE)}
    launch_bulky(fleet, 10)
    make_lossy(fleet, monkeypatch)
    url, pages = "/compute/v2.1/servers/detail", []
    for _ in range(12):
        pages += [fleet.heavy.at(HERE).begin("GET", url) for _ in range(3)]
        pages.append(fleet.tenant.at(HERE).begin("GET", url))
        fleet.world.run_for(0.7)
    replies = [page.result().expect(200, 429) for page in pages]
    assert {reply.status for reply in replies} == {200, 429}
    assert {r.headers["skerry-unavailable-sites"] for r in replies if r.status == 200} == {"0"}
    fleet.world.run_for(60)
    assert every_page(fleet.tenant.at(HERE)) == light


def test_a_page_that_is_too_old_when_it_comes_is_asked_for_in_smaller_ones(fleet, monkeypatch):
    launch_bulky(fleet, 4)
    # Each takes over 15 kB, so this is any page with more than two.
    delay_pages(monkeypatch, lambda answer: 5.5 * (len(answer.servers) > 40_000))
    assert every_page(fleet.heavy.at(HERE)) == fleet.made


def test_a_small_page_that_came_too_late_is_asked_for_whole(fleet, monkeypatch):
    fleet.made |= {fleet.heavy.at(THERE).boot(site=THERE): "ACTIVE" for _ in range(8)}
    fleet.world.run_for(10)
    first = fleet.world.now + 5.5
    delay_pages(monkeypatch, lambda _: max(first - fleet.world.now, 0))
    reply = fleet.heavy.at(HERE).list().expect(200)
    assert fleet[f"{HERE}/node-1"].runtime.counts["listing_pages_asked_twice"] == 1
    assert {row["id"] for row in reply.json["servers"]} == fleet.made.keys()


@pytest.mark.parametrize("regions", [1, 2, 4])
@pytest.mark.parametrize("after_s", [0, 1, 3])
def test_a_site_lists_its_own_servers_from_the_first_moment_of_a_cut(make_fleet, regions, after_s):
    fleet = make_fleet(sites=4 * regions, regions=regions, replicas=1)
    tenant = fleet.tenant.at(HERE)
    own = tenant.boot(site=HERE)
    fleet.world.run_for(20)
    fleet.cut(HERE)
    fleet.world.run_for(after_s)
    reply = tenant.list().expect(200)
    assert [row["id"] for row in reply.json["servers"]] == [own]
    assert reply.headers["skerry-unavailable-sites"] == str(4 * regions - 1)
