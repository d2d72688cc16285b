# A roll to more and smaller servers never starts

**Found by** a model, testing on real processes.

**How it shows.** With a quota of 8 cores, one PUT turns a set of two 4-core servers into four of 2 cores. The set stays as it was, with "Quota exceeded".

**Cause.** `SetAtSite.plan` in `compute/sets/planning.py` launches missing members before it rolls any, though only the roll frees the quota.

**Fix.** After a launch that lacks quota or room, the roll goes first. That alone would stall with `max_unavailable` 1, as servers that never existed counted as down. Counting only those that exist would let a template that does not fit delete them all in turn. So `SetMember.filled` stores how many places were ever filled. It costs a small write for each member when that number changes. A first try left those places out of every roll, and the simulator showed short sets losing their last server for no gain. Now that is done only for a server that is larger than its successor, and the simulator's check makes the same exception.

**Test.** The tests of rolls and quota in `tests/compute/sets/test_stalls.py`.
