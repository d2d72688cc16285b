# A roll to more and smaller servers never starts

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** With a quota of 8 cores, one PUT turns a set of two 4-core servers into four of 2 cores. The set stays as it was, with "Quota exceeded".

**Cause,** by reading. `SetAtSite.plan` in `compute/sets/planning.py` launches missing members before it rolls any, though only the roll frees the quota.

**Test.** `test_a_roll_to_more_and_smaller_servers_needs_no_more_quota` in `tests/compute/sets/test_open_stalls.py` is expected to fail.
