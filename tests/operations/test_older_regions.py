"""A region's nodes do not know a call, and its followers send the caller to their leader."""

import pytest

from skerry.directory.procedures import CHALLENGE, Claim, Holder
from skerry.directory.taking_back import POSITION
from skerry.runtime.errors import OTHER_VERSION, Unavailable

REGION = "region-01"


@pytest.mark.parametrize("site", ["site-001", "site-002", "site-003"])
def test_the_caller_soon_learns_that_the_region_runs_another_version(fleet, site):
    for node in fleet.nodes(REGION):
        del node.program.store._reads[POSITION.name]
    for caller in fleet.nodes(site):
        began = fleet.world.now
        with pytest.raises(Unavailable, match=OTHER_VERSION):
            caller.run(caller.program.homes.read(REGION, POSITION, 0, 3.0))
        assert fleet.world.now - began < 1


def test_an_upgraded_follower_passes_on_its_older_leaders_refusal(make_fleet):
    """A far site's write is forwarded, where a near site is sent to the leader."""
    fleet = make_fleet(sites=8, regions=2, hosts=1)
    del fleet.leader(REGION).program.store._writes[CHALLENGE.name]
    claim = Claim(None, "user", "name", Holder("id", 0))
    for caller in fleet.nodes("site-008"):
        with pytest.raises(Unavailable, match=OTHER_VERSION):
            caller.run(caller.program.homes.write(REGION, CHALLENGE, claim, 3.0))
