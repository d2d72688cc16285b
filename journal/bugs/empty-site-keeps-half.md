# A site with no server kept half of the spare quota

Found by a test in `tests/quota/test_spending.py`, when an unrelated change moved its schedule. It failed on 4 of world
seeds 1 to 24. A site with no server held 29 of 58 spare cores when it was cut, so a launch of 30 elsewhere got 503.

**Cause.** A deal gives such a site at most 45% of the spare, but one that had emptied since was relieved only above 50%.
That left no margin, and the centre does not hear of small launches: it took the 29 to be of 60.

**Fix.** One bound, 45%, for the deal, for the site's target between deals, for what it may hold, and for a centre's retries.

**Tried.** Bounding only what it holds beyond its target. Three seeds still failed, as the target dated from when it had servers.

**Cost.** A site with no server that is at the bound makes a small payment when the centre sees the spare fall.

**Again.** A model, reading the code, saw that 45% is too much. The other sites report only below 68% of what the centre believes, so
with 18 of 60 cores used, an empty site held 21 of the other 42 for good. The bound is now 40%, the largest round figure that is under 68%
of the rest, and an assertion ties the two together. What that costs in waits for rights was not measured.

**Test.** `tests/quota/test_empty_sites.py`. The first test passed on seeds 1 to 24 at 45%.
