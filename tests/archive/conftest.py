import pytest

from simulation.fleet.racks import add_rack
from tests.archive.racks import SITE, RackSite
from tests.compute.sites import Site


@pytest.fixture
def make_rack(make_fleet):
    """One site, each of whose hosts has an agent and a disk of its own."""

    def make(hosts, seed=1):
        fleet = make_fleet(seed=seed, sites=1, hosts=1)
        site = Site(fleet)
        site.agent.kill()
        site.change(f"{SITE}-host-01", fenced=True)
        rack = RackSite(fleet, add_rack(fleet, SITE, hosts))
        fleet.world.run_for(10)
        return rack

    return make
