# Retiring a site is refused long after a storm

**Found by** seed 12 of `witnessed_fleet`, the only failure in its first 30. **It is open,** and has not been tried on real processes.

**How it showed.** A region lost writes while a site was being retired. Every later try was refused with "region-01 is down or restoring", until the run ended 156 s after the first.

**Cause.** Not traced. The region may be waiting for the site that is half retired. Or the refusal is right, and the simulated operator should give `--give-up-data`.

**Test.** `test_a_fleet_whose_sites_have_witnesses_breaks_no_promise[12]` in `tests/simulation/test_campaigns.py`, which may fail or pass: unrelated changes move the seed's timing off the bug. There is no directed test yet.
