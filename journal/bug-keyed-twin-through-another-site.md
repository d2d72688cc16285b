# Open: a keyed launch that names no site makes a twin through another site

**Found by** a model, reading the manual's limits.

**How it shows.** The same keyed request, sent to two sites, makes two servers.

**Cause.** Where such a launch went is recorded at the site that it entered, and no other site asks.

**Not yet tried.** The key needs one home in the fleet. A cut site could then take no such launch, or would have to give up the promise.

**Test.** `tests/compute/test_key_repeats.py`, expected to fail.
