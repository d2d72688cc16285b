"""A process with no spare time reads its site's rows slowly. That must not name the site."""

import asyncio
from types import SimpleNamespace

import pytest

from simulation.fleet.client import COMPUTE
from skerry.listing.endpoint import mirror, reuse
from skerry.store import feeds
from skerry.store.compaction import TRIM_EVERY_S

SITE, SERVERS = "site-003", 10
# The load outlasts the feed, and not the request.
TURN_S = 2.75 * TRIM_EVERY_S / SERVERS


@pytest.mark.parametrize("deleted", [0, SERVERS - 1])
def test_a_page_names_no_site_though_its_rows_load_for_longer_than_the_feed_lasts(
    make_fleet, monkeypatch, deleted
):
    fleet = make_fleet(sites=3)
    tenant = fleet.tenant.at(SITE)
    edited, *others = (tenant.boot(site=SITE) for _ in range(SERVERS))
    for server in others[:deleted]:
        tenant.destroy(server).expect(204)
    fleet.world.run_for(3)
    slow = SimpleNamespace(Lock=asyncio.Lock, sleep=lambda _: asyncio.sleep(TURN_S))
    monkeypatch.setattr(mirror, "asyncio", slow)
    monkeypatch.setattr(mirror, "LOAD_ROWS_PER_TURN", 1)
    monkeypatch.setattr(feeds, "MIN_KEPT_CHANGES", 1)
    monkeypatch.setattr(reuse, "BUSY_PAGES_PER_S", 1)
    node = next(n for n in fleet.nodes(SITE) if not n.runtime.counts["listing_mirror_loads"])

    call = tenant.at(node.name).begin("GET", f"{COMPUTE}/servers/detail")
    for number in range(12):
        tenant.put(f"{COMPUTE}/servers/{edited}", {"server": {"name": f"n{number}"}}).expect(200)
        fleet.world.run_for(0.35)

    page = call.result().expect(200)
    assert page.headers["skerry-unavailable-sites"] == "0"
    rows = {row["id"]: row for row in page.json["servers"]}
    assert rows.keys() == {edited, *others[deleted:]}
    assert rows[edited]["name"] == "n11"
    assert node.runtime.counts["listing_mirror_loads"] == 1
