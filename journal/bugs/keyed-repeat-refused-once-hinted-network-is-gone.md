# A repeated launch is refused once its hinted network is gone

**Found by** a model, testing the core.

**How it shows.** A keyed launch names no zone, on a network with `availability_zone_hints`. After that network is deleted, the same request gets 409 or 400, though its server runs.

**Cause,** from reading the code. `resolved` in `api/compute/launch_networks.py` writes the hinted site into the order before its fingerprint is taken, and no claim is made.

**Fix.** A hint is only the first site to try. It is no part of the order or its fingerprint, so the key is claimed like any other. A launch that names only a host and has NICs now claims its key too. Until the upgrade has ended, keyed hinted launches go as in 0.7.0, whose endpoints would otherwise make a twin.

**Cost.** A keyed launch on a hinted network now needs its region, unless it names its zone.

**A launch from before the upgrade** has no claim. So if a keyed launch with no zone names something that does not exist, the endpoint also asks each site that stores the project's ports.
A site stays among those while the project has a server there. That refusal takes two more round trips, and stands if such a site is silent.

**Test.** `test_a_launch_is_repeated_after_its_hinted_network_is_deleted` in `tests/compute/test_ways_of_launching.py`.
