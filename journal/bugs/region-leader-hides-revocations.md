# A region's leader that alone lost another region hid revocations from its sites

Found by a model, testing the core on real processes.

**How it showed.** With two regions, one's leader lost its links to the other. Users who were deleted there still
worked at its sites 40 s later.

**Cause.** Only [a site's leader](leader-without-uplink.md) read through its followers. The region's leader went on
telling its sites that nothing was new.

**Fix.** Every leader has a follower read a log for which no region answers, and hands over if that goes on working.

That left the case where all of a region's nodes lose the other region, and its sites do not. A leader that has not heard another
region for 3 s now tells its sites so every second, and they poll that region themselves. It does so even while a third region stands in,
as that one may be deaf too. A site of 0.5.0 ignores the warning.

**Cost.** While a region hears no other, its followers try too. While a region is lost, every site's leader keeps dialling it.
While two are apart, each change crosses the WAN once for each site, and not once for each region.

**Test.** `tests/directory/test_lost_uplink.py`.
