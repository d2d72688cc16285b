# A new site takes the quota that a roll has freed

Open. Found by a model, testing server sets on real processes.

With a quota of 12 cores, one `PUT` took four servers of 3 cores at one site to three of 2 cores at each of two sites. After 100 s, six of eight such sets
were still short at the first site, with no fault. All eight became whole when a second `PUT` added the site after the roll.

**Cause.** The first site deletes an old server, and the second can get those rights before the successor is launched. `_roll` in `compute/sets/planning.py` counts the
missing successor against `max_unavailable`, so it deletes no other old server, though only those can free more.

**Not built.** Deleting another would break `max_unavailable`. The first site would have to keep the freed rights for the successor, which the quota has no way to say.

**Test.** `test_a_roll_that_also_adds_a_site_needs_no_more_quota` in `tests/compute/sets/test_open_parts.py` is expected to fail.
