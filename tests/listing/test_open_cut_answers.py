"""Open bugs of listings and polls that concern a cut site."""

import pytest

from skerry.listing.polling.fleet_time import FleetTime
from tests.listing.test_changes import Poller, come_and_go
from tests.listing.test_narrow_paths import HERE, NarrowPath
from tests.listing.test_poll_clocks import SITE, ZONE, date_of, set_clocks


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="journal/bugs/site-without-the-fleets-time-hides-changes.md",
)
def test_a_fast_cut_site_that_never_learnt_the_time_hides_no_change(make_fleet, monkeypatch):
    take = FleetTime._take
    with monkeypatch.context() as untaught:
        untaught.setattr(
            FleetTime, "_take", lambda at, *span: at._rpc.site == SITE or take(at, *span)
        )
        fleet = make_fleet(sites=4)
        come_and_go(fleet.tenant, SITE)
        fleet.world.run_for(100)
        poller, node = Poller(fleet, fleet.tenant.at("site-001"), ZONE), fleet[f"{SITE}/node-1"]
        fleet.cut(SITE)
    set_clocks(fleet, 60)
    fleet.world.run_for(15)
    listing = fleet.tenant.at(node).list(ZONE).expect(200, 503)
    if listing.status == 200:
        poller._since = date_of(listing, node)
    set_clocks(fleet, 0)
    gone = come_and_go(fleet.tenant, SITE)
    fleet.heal()
    poller.poll(after_s=90).expect(200)
    assert gone in poller.seen


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/named-sites-server-comes-and-goes.md"
)
def test_a_server_that_one_listing_showed_is_in_the_next_at_another_site(make_fleet):
    path = NarrowPath(make_fleet)
    path.fleet.world.run_for(8)
    was_shown = path.new in path.listed(path.site)
    path.fleet.world.run_for(8)
    assert path.new in path.listed(HERE) or not was_shown
