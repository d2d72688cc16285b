# A launch stops at the first site that its network hints

**Found by** a model, testing the core.

**How it shows.** A network hints two sites, and the first is full. A launch that names no zone gets 409, though the second is empty.

**Cause,** from reading the code. `resolved` in `api/compute/launch_networks.py` turns the hint into a zone, so no search is made.

**Fix.** The first hinted site is tried first. The search then takes the other hinted sites, and then the nearest. An empty affinity group goes to the first hinted site too.

**Cost.** A keyed launch on a hinted network must claim its key at its region.

**Test.** `test_a_launch_goes_on_to_the_second_site_that_its_network_hints` in `tests/compute/test_ways_of_launching.py`.
