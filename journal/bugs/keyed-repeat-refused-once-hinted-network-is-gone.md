# A repeated launch is refused once its hinted network is gone

**Found by** a model, testing the core.

**How it shows.** A keyed launch names no zone, on a network with `availability_zone_hints`. After that network is deleted, the same request gets 409 or 400, though its server runs.

**Cause,** from reading the code. `resolved` in `api/compute/launch_networks.py` writes the hinted site into the order before its fingerprint is taken, and no claim is made.

**Fix.** A hint is only the first site to try. It is no part of the order or its fingerprint, so the key is claimed like any other. A launch that names only a host and has NICs now claims its key too. Until the upgrade has ended, keyed hinted launches go as in 0.7.0, whose endpoints would otherwise make a twin.

**Cost.** A keyed launch on a hinted network now needs its region, unless it names its zone.

**Left.** A launch from before the upgrade has no claim, so its repeat is found only while its network exists.

**Test.** `test_a_launch_is_repeated_after_its_hinted_network_is_deleted` in `tests/compute/test_ways_of_launching.py`.
What is left is expected to fail in `tests/compute/test_open_rare_cases.py`.
