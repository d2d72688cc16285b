"""What listings still get wrong."""

from email.utils import parsedate_to_datetime
from types import SimpleNamespace

import pytest

from tests.compute.test_restore import back_up, restore
from tests.listing.test_absence import CUT, NODES, found, open_shop, open_till, restart_a_node
from tests.listing.test_changes import Poller, come_and_go, restart
from tests.listing.test_faults import reboot_every_index_node


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def fleet(make_fleet):
    return make_fleet(sites=4)


@open_bug("a client that lists everything and filters by itself finds no far server at a cut site")
def test_a_plain_listing_at_a_cut_site_has_the_far_servers_or_is_refused(fleet):
    open_shop(fleet)
    open_till(fleet)
    restart_a_node(fleet, None)
    reply = fleet.tenant.at(NODES[0]).list()
    assert reply.status == 503 or "shop" in found(reply)


@open_bug("a cut site's newest servers are not listed once every index node has restarted")
def test_a_named_sites_last_servers_stay_listed(fleet):
    open_shop(fleet)
    fleet.world.run_for(10)
    open_till(fleet)
    fleet.world.run_for(2)
    fleet.cut(CUT)
    reboot_every_index_node(fleet)
    assert found(fleet.tenant.at("site-002").list()) == {"shop": "ACTIVE", "till": "UNKNOWN"}


@open_bug("a cut site that was once restored gives 400 for a poll that spans its whole restart")
def test_a_cut_site_answers_a_poll_of_its_zone_after_all_its_nodes_restart(fleet):
    site = SimpleNamespace(fleet=fleet, name=CUT)
    restore(site, back_up(site))
    fleet.world.run_for(20)
    poller = Poller(fleet, fleet.tenant.at(CUT), f"availability_zone={CUT}")
    fleet.cut(CUT)
    for node in fleet.nodes(CUT):
        restart(node)
    poller.poll(after_s=10).expect(200)


@open_bug("polls that begin from a zone listing's Date miss changes if its endpoint was ahead")
def test_polls_can_begin_from_the_date_of_a_zones_listing(fleet):
    poller, ahead = Poller(fleet, fleet.tenant.at("site-001")), fleet["site-004/node-1"]
    ahead.wall_skew_s = 60
    date = fleet.tenant.at(ahead).list("availability_zone=site-002").expect(200).headers.get("date")
    poller._since = parsedate_to_datetime(date).timestamp() if date else ahead.runtime.clock.wall()
    gone = come_and_go(fleet.tenant, "site-002")
    poller.poll().expect(200)
    assert gone in poller.seen


@open_bug("paging by updated_at from a server's id skips the rest if that server has changed since")
def test_a_marker_that_has_changed_skips_nothing(fleet):
    tenant = fleet.tenant.at("site-001")
    first, second = (tenant.boot(site="site-001", name=name) for name in "ab")
    fleet.world.run_for(2)
    tenant.act(first, "lock").expect(202)
    reply = tenant.list(f"sort_key=updated_at&sort_dir=asc&marker={first}")
    assert reply.status == 400 or second.encode() in reply.body
