"""What one reply gives a client to go on from, a date or a marker, makes it miss nothing."""

from email.utils import parsedate_to_datetime

import pytest

from tests.listing.test_absence import found
from tests.listing.test_changes import Poller, come_and_go


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


@pytest.mark.parametrize("zone", ["site-002", "site-004"], ids=["another", "its own"])
def test_polls_can_begin_from_the_date_of_a_zones_listing(fleet, zone):
    poller = Poller(fleet, fleet.tenant.at("site-001"))
    # Not the leader, whose stamps would then be late enough.
    ahead = next(node for node in fleet.nodes("site-004") if node is not fleet.leader("site-004"))
    ahead.wall_skew_s = 60
    date = fleet.tenant.at(ahead).list(f"availability_zone={zone}").expect(200).headers.get("date")
    poller._since = parsedate_to_datetime(date).timestamp() if date else ahead.runtime.clock.wall()
    gone = come_and_go(fleet.tenant, zone)
    poller.poll().expect(200)
    assert gone in poller.seen


@pytest.mark.parametrize("limit", [1, 2])
@pytest.mark.parametrize("key", ["updated_at", "display_name"])
def test_a_marker_that_has_changed_skips_nothing(fleet, key, limit):
    tenant = fleet.tenant.at("site-001/node-1")
    servers = [tenant.boot(site="site-001", name=name) for name in "abcd"]

    def page(marker=""):
        query = f"sort_key={key}&sort_dir=asc&limit={limit}" + (marker and f"&marker={marker}")
        return [row["id"] for row in tenant.list(query).expect(200).json["servers"]]

    listed = page()
    path = f"/compute/v2.1/servers/{listed[-1]}"
    tenant.request("PUT", path, {"server": {"name": "z"}}).expect(200)
    assert page(listed[-1]) == servers[limit : 2 * limit]


def test_a_changed_marker_that_was_the_last_row_ends_the_listing(fleet):
    tenant, order = fleet.tenant.at("site-001/node-1"), "sort_key=updated_at&sort_dir=asc"
    only = tenant.boot(site="site-001")
    tenant.list(order).expect(200)
    tenant.act(only, "lock").expect(202)
    assert tenant.list(f"{order}&marker={only}").expect(200).json == {"servers": []}


@pytest.mark.parametrize("fault", ["none", "dies", "restarts", "is frozen"])
@pytest.mark.parametrize("workers", [0, 1])
def test_a_marker_that_has_changed_skips_nothing_at_another_node(make_fleet, workers, fault):
    fleet, order = make_fleet(workers=workers), "sort_key=updated_at&sort_dir=asc"
    tenant, (lister, other, _) = fleet.tenant.at("site-001"), fleet.nodes("site-001")
    first, second = (tenant.boot(site="site-001", name=name) for name in "ab")
    before, after = (tenant.through([node, *fleet.workers(node)][-1]) for node in (lister, other))
    assert list(found(before.list(f"{order}&limit=1"))) == ["a"]
    tenant.act(first, "lock").expect(202)
    fleet.world.run_for(0.1)
    if fault == "is frozen":
        lister.pause()
    elif fault != "none":
        lister.kill()
    if fault == "restarts":
        lister.start()
        after = tenant.at(lister)
    fleet.world.run_for(5)
    assert second.encode() in after.list(f"{order}&marker={first}").expect(200).body


def test_paging_by_id_ends_though_one_node_listed_the_marker_before_it_changed(fleet):
    tenant, order = fleet.tenant.at("site-001"), "sort_key=updated_at&sort_dir=asc"
    first, _ = (tenant.boot(site="site-001", name=name) for name in "ab")
    assert list(found(tenant.at("site-001/node-1").list(f"{order}&limit=1"))) == ["a"]
    tenant.act(first, "lock").expect(202)
    assert list(found(tenant.at("site-001/node-2").list(order))) == ["b", "a"]
    reply = tenant.at("site-001/node-1").list(f"{order}&marker={first}")
    assert b"may have moved" in reply.expect(400).body
