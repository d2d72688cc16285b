"""What listings still get wrong."""

import pytest

from tests.listing.test_absence import CUT, NODES, found, open_shop, open_till, outgrow_the_bound
from tests.listing.test_changes import Poller, come_and_go
from tests.listing.test_faults import reboot_every_index_node
from tests.listing.test_restarts import restart


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


@open_bug("a cut site lists no far server of a project that has too many to keep")
def test_a_plain_listing_at_a_cut_site_has_the_far_servers_or_is_refused(fleet, monkeypatch):
    open_shop(fleet)
    open_till(fleet)
    outgrow_the_bound(fleet, monkeypatch)
    reply = fleet.tenant.at(NODES[0]).list()
    assert reply.status == 503 or "shop" in found(reply)


@open_bug("a cut site's last seconds are not listed if every index node restarts just then")
def test_a_server_that_was_listed_just_before_a_cut_stays_listed(fleet):
    open_shop(fleet)
    fleet.world.run_for(10)
    fleet.tenant.at(CUT).launch(site=CUT, name="till").expect(202)
    while "till" not in found(fleet.tenant.at("site-002").list()):
        fleet.world.run_for(0.01)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    assert "till" in found(fleet.tenant.at("site-002").list())


@open_bug("a server's id skips rows as a marker if it has changed, and another site listed it")
def test_a_marker_that_has_changed_skips_nothing_at_another_site(fleet):
    tenant, order = fleet.tenant.at("site-001"), "sort_key=updated_at&sort_dir=asc"
    first, second = (tenant.boot(site="site-001", name=name) for name in "ab")
    assert list(found(tenant.list(f"{order}&limit=1"))) == ["a"]
    tenant.act(first, "lock").expect(202)
    fleet.world.run_for(2)
    reply = tenant.at("site-002").list(f"{order}&marker={first}")
    assert reply.status == 400 or second.encode() in reply.body


@open_bug("a cut site whose nodes have all restarted cannot know that its clocks are far behind")
def test_a_poller_can_move_to_a_cut_site_that_restarted_with_slow_clocks(fleet):
    come_and_go(fleet.tenant, CUT)  # Which leaves rights there for another.
    for node in fleet.nodes(CUT):
        node.wall_skew_s = -60
    fleet.world.run_for(100)
    poller = Poller(fleet, fleet.tenant.at("site-001"), f"availability_zone={CUT}")
    fleet.cut(CUT)
    for node in fleet.nodes(CUT):
        restart(node)
    fleet.world.run_for(10)
    gone = come_and_go(fleet.tenant, CUT)
    poller.client = fleet.tenant.at(CUT)
    assert poller.poll(after_s=15).status != 200 or gone in poller.seen
