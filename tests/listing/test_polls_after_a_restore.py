"""A poller that starts over after a site's restore goes on, although another site is then cut."""

from types import SimpleNamespace

import pytest

from tests.compute.test_restore import back_up, restore
from tests.listing.test_changes import Poller


@pytest.mark.parametrize(("houses_an_index", "after_s"), [(False, 2), (True, 20), (True, 2)])
def test_a_poll_names_a_site_that_is_cut_after_anothers_restore(
    make_fleet, houses_an_index, after_s
):
    fleet = make_fleet(sites=6, regions=2)
    site = SimpleNamespace(fleet=fleet, name="site-004")
    fleet.world.run_for(30)
    restore(site, back_up(site))
    fleet.world.run_for(after_s)
    fleet.cut("site-001" if houses_an_index else "site-003")
    fleet.world.run_for(10)
    reply = Poller(fleet, fleet.tenant.at("site-005")).poll(after_s=0.5)
    assert reply.expect(200).headers["skerry-unavailable-sites"] == "1"
