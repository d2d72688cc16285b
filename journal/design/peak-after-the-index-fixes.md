# 300 sites under faults, after the index's fixes

## The questions

[Both earlier runs](fleets-of-0.7.0.md#300-sites-under-faults-for-ten-minutes) of 300 sites at the whole peak failed the promise of service. The listing index fell behind, and stayed behind until the load ended.
[The index has changed since](index-at-the-peak.md), and so have the rules for overload.

1. Does the index now recover from each fault while the load goes on, and does the fleet keep every promise while machines lose power? What is each refusal due to?
2. With no faults, do 300 sites carry the whole peak for a minute, polls included? An eighth of them got 429 before. This is the start of the same run.
3. What is the launch's p99 under the tools' load on 100 sites, beside the stated load's? Five tries gave no figure.

One 32-core machine cannot say. The nodes of 300 sites need about 90 cores at the peak, the collapse came from thirty index nodes making work for each other, and no process there can lose its unsynced writes.
A hundred sites do fit on it, but only while nothing else runs there, and it was in use.

We repeat the second run once, on as many machines: 44 for the fleet and 10 for the load. Its machines were only 18 to 47% idle, so fewer would test a lack of CPU instead.
The third question reuses 28 of them while the histories are judged.

**An earlier attempt, with seed 7443, has no result.** It used about 135 core-hours. The machine that drove it was shut down, and that run's results and scripts were lost.
This run has seed 7444, and the steps that the lost scripts took are now in [`verification/peak`](../../verification/peak/README.md).
