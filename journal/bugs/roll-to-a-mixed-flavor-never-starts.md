# A roll to more servers of another shape never starts

**Found by** a model, reading [the fix for smaller servers](roll-to-smaller-servers-never-starts.md). Another showed it on real processes.

**How it showed.** With a quota of 8 cores, two 4-core servers never became four with 2 cores and more memory. Nor did a roll go on that had stalled under 0.7.0, or one that lacked only disk space.

**Cause.** `compute/sets/planning.py` let a server go first only if it was at least as large in everything. It also took a set with no `SetMember.filled` to have been full.

**Fix.** A server also goes first if its successor would fit in its place and leave more of all that is lacking. A quota's refusal now says what is free. With no count, only such a server goes.

Letting any server go that is larger in something was rejected: a short set would lose its last one to a successor that cannot fit.

**Cost.** A set that was once full under 0.7.0, and is short at the upgrade, looks the same. Its missing servers do not count towards `max_unavailable` in such a roll.

**Test.** `test_a_roll_goes_first_if_its_old_servers_are_larger_in_what_is_lacking` and the next two in `tests/compute/sets/test_stalls.py`.
