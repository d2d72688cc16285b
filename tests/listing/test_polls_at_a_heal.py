"""When a cut between two index nodes ends, each is behind the other. Polls wait that out."""

import asyncio
from datetime import UTC, datetime

import pytest

from skerry.listing.indexing.region import RegionListing
from skerry.listing.streams.upstream import Upstream
from tests.listing.test_changes import Poller, come_and_go

GAP_S = 0.025
HERE, CUT = "site-001", "site-002"


def polls(fleet, client, for_s):
    since = datetime.fromtimestamp(fleet.endpoint(client.endpoint).runtime.clock.wall() - 60, UTC)
    path = f"/compute/v2.1/servers/detail?changes-since={since:%Y-%m-%dT%H:%M:%SZ}"
    calls = []
    for _ in range(round(for_s / GAP_S)):
        calls.append(client.begin("GET", path))
        fleet.world.run_for(GAP_S)
    return [call.result() for call in calls]


def cut_and_change(fleet, for_s):
    """Returns a server that has come and gone at the cut site."""
    members = fleet[f"{HERE}/node-1"].program.homes.topology.group("region-01").members
    assert {node.site for node in members if node.keeps_index} == {HERE, CUT}
    come_and_go(fleet.tenant, CUT)  # Which leaves rights there for another.
    fleet.world.run_for(70)
    fleet.cut(CUT)
    gone = come_and_go(fleet.tenant, CUT)
    fleet.tenant.at("site-004").boot(site="site-004")
    Poller(fleet, fleet.tenant.at(f"{HERE}/node-1")).poll(after_s=for_s).expect(200)
    return gone


@pytest.mark.parametrize("cut_for_s", [7, 8, 9, 10, 11, 12])
def test_no_poll_at_a_healthy_site_is_refused_as_another_sites_cut_ends(make_fleet, cut_for_s):
    fleet = make_fleet(sites=4)
    gone = cut_and_change(fleet, cut_for_s)
    fleet.heal()
    replies = [reply.expect(200) for reply in polls(fleet, fleet.tenant.at(f"{HERE}/node-1"), 3)]
    whole = [reply for reply in replies if reply.headers["skerry-unavailable-sites"] == "0"]
    assert whole
    for reply in whole:
        assert {row["id"]: row["status"] for row in reply.json["servers"]}[gone] == "DELETED"


@pytest.mark.parametrize(("pull_s", "statuses"), [(2, {200}), (30, {200, 503})])
def test_a_poll_waits_for_a_slow_pull_but_not_for_ever(make_fleet, monkeypatch, pull_s, statuses):
    async def slowly(upstream, key, since, pull=Upstream._pull):
        await asyncio.sleep(pull_s)
        return await pull(upstream, key, since)

    fleet = make_fleet(sites=4)
    cut_and_change(fleet, 90)  # After a short cut, pushes may bring everything with no pull.
    monkeypatch.setattr(Upstream, "_pull", slowly)
    fleet.heal()
    replies = polls(fleet, fleet.tenant.at(f"{HERE}/node-1"), 4)
    assert max(statuses) in {reply.status for reply in replies} <= statuses


def test_an_index_that_stays_behind_holds_a_poll_for_four_seconds(make_fleet, monkeypatch):
    async def timed(index, *arguments, serve=RegionListing._get_in_touch):
        began_at = fleet.world.now
        try:
            await serve(index, *arguments)
        finally:
            waits_s.append(fleet.world.now - began_at)

    fleet, waits_s = make_fleet(sites=4), []
    cut_and_change(fleet, 90)
    monkeypatch.setattr(Upstream, "_pull", lambda *_: asyncio.sleep(3600))
    monkeypatch.setattr(RegionListing, "_get_in_touch", timed)
    fleet.heal()
    polls(fleet, fleet.tenant.at(f"{HERE}/node-1"), 4)
    fleet.world.run_for(10)
    assert 3.9 < max(waits_s) < 4.2


def test_indexes_in_touch_with_each_other_answer_polls_while_most_sites_are_out(make_fleet):
    fleet, far = make_fleet(sites=7), ["site-004", "site-005", "site-006", "site-007"]
    poller = Poller(fleet, fleet.tenant.at(HERE))
    doomed = fleet.tenant.at(far[0]).boot(site=far[0])
    poller.poll().expect(200)
    fleet.cut(*far)
    fleet.tenant.at(far[0]).destroy(doomed).expect(204)
    replies = polls(fleet, poller.client, 10)
    assert {reply.status for reply in replies} == {200}
    assert poller.poll().expect(200).headers["skerry-unavailable-sites"] == "4"
    fleet.heal()
    poller.poll(after_s=15).expect(200)
    assert poller.seen == {doomed: "DELETED"}
