# Replicas with fast disks void the votes of slow ones

**Open.** 0.7.0 has it too.

**Found by** a model, testing [elections on slow disks](slow-disks-left-a-site-leaderless.md).

**How it shows.** Two followers of a site of five take 2 s for a sync, and the leader dies. On real processes no write succeeded in 60 s, though four nodes were alive. With one slow disk, writes resumed at once.
In the simulator, a site of three often has no leader after 90 s if one survivor takes 5 s or more for a sync. At 1.5 s, real processes took 12 s, and 0.7.0 took 18 s. Nothing is lost.

**Cause.** The majority needs a slow disk's vote, which is synced before it is sent. A replica allows for slow votes only if its own disk is slow.
So of two fast replicas, the one that has voted stands after 0.6 to 0.8 s, and its new term voids the votes under way. A lone fast candidate waits longer each time, but at most 6.4 s.

**Not yet tried.** A voter could wait longer with each term that has brought no leader, as a candidate does. That changes the timing of every repeated election, so it needs a full run of the fault tests.

**Test.** `test_fast_disks_elect_a_leader_with_slow_ones_votes` in `tests/store/test_slow_disks.py`, a strict xfail.
