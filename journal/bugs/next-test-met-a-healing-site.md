# A test met a site that was still rejoining

**Found by** CI, once.

**How it showed.** A test of the console got 503 for its first launch, as its site could not reach the region. It shares a lab with the test before it, which cuts that site.

**Cause,** by reading. The fixture healed the cut and went on at once, though a site has 10 s to come back. In 13 tries by hand the launch still passed. But a site took from 0.5 to 2.9 s to reach its region and the index again, which is about as long as the next test's set-up.

**Fix.** The fixtures of shared labs wait until each node of a healed site has heard its region and gives a complete listing. No test's own steps or limits have changed.

**Test.** None of its own.
