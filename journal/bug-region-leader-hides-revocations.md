# A region's leader that alone lost another region hid revocations from its sites

Found by a model, testing the core on real processes.

**How it showed.** With two regions, one's leader lost its links to the other. Users who were deleted there still
worked at its sites 40 s later.

**Cause.** Only [a site's leader](bug-leader-without-uplink.md) read through its followers. The region's leader went on
telling its sites that nothing was new.

**Fix.** Every leader has a follower read a log for which no region answers, and hands over if that goes on working.

**Still open.** If all of a region's nodes lose the other region, its sites do not ask that one, though they reach it.
The region would have to tell them that it is deaf. No fix was tried.

**Cost.** While a region hears no other, its followers try too.

**Test.** `tests/directory/test_lost_uplink.py`, with an expected failure for the open case.
