# One slow page named a healthy site

**Found by** the chaos check, in `verification/one_machine` with seed 498321811.

**How it showed.** One listing named two sites. One had no majority, and the other had no fault. The page took 2.0 s, and one that was sent 34 ms later to the same node stated an age of 4,969 ms.
So an overloaded index had that site's rows 3 s late, and the page's own way took the rest of the bound.

**Cause.** A page was fetched again if the index took 3 s, or if its own site took 1 s afterwards. Each wait was judged alone, and these 2 s met neither rule.

**Fix.** The second rule counts from when the index was asked.

**Limit.** It asks once more. If that is as slow, the site is named, as its rows are then past the bound.

**Cost.** A page that takes over 1 s, during which a site passes the bound, is fetched twice.

**Test.** The last in `tests/listing/test_healthy_sites.py`.
