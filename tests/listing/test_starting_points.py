"""What one reply gives a client as the date to poll on from makes it miss nothing."""

from email.utils import parsedate_to_datetime

import pytest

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
