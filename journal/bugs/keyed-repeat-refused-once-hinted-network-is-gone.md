# A repeated launch is refused once its hinted network is gone

**Open.** No fix has been tried yet.

**Found by** a model, testing the core.

**How it shows.** A keyed launch names no zone, on a network with `availability_zone_hints`. After that network is deleted, the same request gets 409 or 400, though its server runs.

**Cause,** from reading the code. `resolved` in `api/compute/launch_networks.py` writes the hinted site into the order before its fingerprint is taken, and no claim is made.

**Test.** `test_a_launch_is_repeated_after_its_hinted_network_is_deleted` in `tests/compute/test_open_launches.py` is expected to fail.
