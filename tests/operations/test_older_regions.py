"""A region's nodes do not know a call, and its followers send the caller to their leader."""

import pytest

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
