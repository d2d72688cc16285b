"""An admin's token is good at one site only if that site could reach no region."""

import pytest

from simulation.fleet import COMPUTE
from simulation.fleet.fleet import PASSWORD
from skerry.store import timing


def test_a_login_outwaits_a_slow_election_in_the_only_region(make_fleet):
    fleet = make_fleet(sites=4, hosts=1)
    slowest = timing.REGION.election_s[1]
    for node in fleet.followers("region-01"):
        # As after heartbeats that came late.
        node.program.store.replica.raft._timer._timeout_s = slowest + 0.5
    fleet.world.run_for(1)
    fleet.leader("region-01").pause()
    admin = fleet.anonymous.at("site-004").login("admin", PASSWORD, "admin")
    admin.at("site-001").get(f"{COMPUTE}/flavors").expect(200)


@pytest.mark.parametrize("site", ["site-001", "site-004"], ids=["with a region's node", "without"])
def test_a_token_from_a_cut_gets_401_for_the_fleets_lists_once_it_has_healed(make_fleet, site):
    fleet = make_fleet(sites=4, hosts=1)
    server_id = fleet.tenant.boot(site=site)
    fleet.cut(site)
    admin = fleet.anonymous.at(site).login("admin", PASSWORD, "admin")
    lists = [
        f"{COMPUTE}/servers?all_tenants=1&freshness=true",
        f"{COMPUTE}/os-hypervisors?partial=true",
    ]
    assert [admin.get(path).status for path in lists] == [200, 200]

    fleet.heal()
    fleet.world.run_for(10)
    assert [admin.get(path).status for path in lists] == [401, 401]
    admin.get(f"{COMPUTE}/os-hypervisors").expect(401)
    admin.show(server_id).expect(200)
