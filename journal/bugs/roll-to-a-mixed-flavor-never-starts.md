# A roll to fewer cores and more disk never starts

Open. Found by a model, testing [the fix for smaller servers](roll-to-smaller-servers-never-starts.md) on real processes.

With a quota of 8 cores, one `PUT` took two servers of 4 cores and 10 GB to four of 2 cores and 20 GB. After 75 s none had been replaced, and the reason
named the quota. More memory in place of more disk did the same, though memory had no limit. With neither, the roll ended.

**Cause.** `_is_larger` in `compute/sets/planning.py` lets an old server make room only if it is no smaller than its successor in cores, memory and disk, whichever of them is short.

**Test.** `test_a_roll_to_fewer_cores_needs_no_more_of_them` in `tests/compute/sets/test_open_parts.py` is expected to fail.
