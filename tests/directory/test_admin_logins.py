"""An admin's token is good at one site only if that site could reach no region."""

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
