# Retiring a site was refused long after a storm

**Found by** seed 12 of `witnessed_fleet`, at e5bd168a. **The refusal was right,** and the simulated operator was wrong. Nothing here was tried on real processes.

**How it showed.** Every try to retire site-002 was refused with "region-01 is down or restoring", until the run ended 156 s after the first.

**Cause.** The region stood at site-001 and site-002. The operator moved its node away from site-002 and switched that site off. Then all of the region's
nodes lost power, so it began as after a restore, and waited for site-002. The retirement in turn refused, as site-002 may be the last to have a change.

Half of the sites where a region stands are enough to confirm a change, and of two that is one. So no node that is left can tell these apart:

1. A change was confirmed with its only copy at site-002, by an endpoint that had the former map. The region's disks lost it in the power cut.
2. There was no such change.

The refusal names both ways out: bring the site back, or give `--give-up-data`. The simulated operator gave that only for images, and so tried for ever.

**Fix.** That operator also gives it when a restoring region awaits this site alone, and once stood there and at no more than one other site.
It still insists through any other refusal, and the seed is excused no loss for it. With that change alone, seed 12 passes at e5bd168a.

**What stays.** Such a retirement first ends with "Run `skerry fleet publish`": the region hears of it at once, but records it only after it has gone on.
A former housing is never forgotten, so a region that once stood at two sites needs both after a power cut, until one is retired.

**Test.** `test_a_rebooted_region_that_awaits_the_leaving_site_can_be_freed_either_way` in `tests/operations/test_last_copies.py` builds this case, and takes each way out.
