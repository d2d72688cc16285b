"""A restored site does not list itself as whole while its hosts may bring servers back."""

from types import SimpleNamespace

import pytest

from tests.compute.test_restore import back_up, restore
from tests.listing.test_absence import CUT, found, open_till


@pytest.mark.parametrize("query", ["", f"availability_zone={CUT}"])
def test_no_list_lacks_a_server_that_an_unheard_host_runs(make_fleet, query):
    fleet = make_fleet(sites=4)
    here, elsewhere = fleet.tenant.at(CUT), fleet.tenant.at("site-004")
    open_till(fleet, "old")
    backup = back_up(site := SimpleNamespace(fleet=fleet, name=CUT))
    open_till(fleet)
    fleet.world.run_for(5)
    fleet.agent(CUT).pause()
    restore(site, backup)
    fleet.world.run_for(15)
    assert b"was restored" in here.list(query).expect(503).body
    known = here.list(f"{query}&freshness=true")
    assert "old" in found(known) and known.json["freshness"]["unavailable_sites"] == [CUT]
    assert found(elsewhere.list(query)) == {"old": "UNKNOWN", "till": "UNKNOWN"}
    fleet.agent(CUT).resume()
    fleet.world.run_for(20)
    for tenant in (here, elsewhere):
        assert found(tenant.list(query)) == {"old": "ACTIVE", "till": "ACTIVE"}
