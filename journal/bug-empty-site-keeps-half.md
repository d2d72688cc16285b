# A site with no server kept half of the spare quota

Found by a test in `tests/quota/test_spending.py`, when an unrelated change moved its schedule. It failed on 4 of world
seeds 1 to 24. A site with no server held 29 of 58 spare cores when it was cut, so a launch of 30 elsewhere got 503.

**Cause.** A deal gives such a site at most 45% of the spare, but one that had emptied since was relieved only above 50%.
That left no margin, and the centre does not hear of small launches: it took the 29 to be of 60.

**Fix.** One bound, 45%, for the deal, for the site's target between deals, for what it may hold, and for a centre's retries.

**Tried.** Bounding only what it holds beyond its target. Three seeds still failed, as the target dated from when it had servers.

**Cost.** A site with no server that is at the bound makes a small payment when the centre sees the spare fall.

**Limit.** The bound is on the spare that the centre knows of. Unreported launches of over a tenth of the spare can still
leave such a site with half, until the next report.

**Test.** `tests/quota/test_empty_sites.py`. The first test now passes on seeds 1 to 24.
