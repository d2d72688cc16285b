# A launch stops at the first site that its network hints

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A network hints two sites, and the first is full. A launch that names no zone gets 409, though the second is empty.

**Cause,** from reading the code. `resolved` in `api/compute/launch_networks.py` turns the hint into a zone, so no search is made.

**Test.** `test_a_launch_goes_on_to_the_second_site_that_its_network_hints` in `tests/compute/test_open_launches.py` is expected to fail.
