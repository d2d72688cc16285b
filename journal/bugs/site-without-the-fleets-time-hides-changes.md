# A cut site that never learnt the fleet's time hid changes from a poller

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it showed.** Such a site's clocks were all fast, and a client that polled from the `Date` of its listing missed changes.
With slow clocks, a poller that came from another site missed changes too.

**Cause.** With no time from the fleet, the `Date` was checked only against one other clock, which could be at the same site. A poll's time was placed by the site's own clocks.

**Fix.** Such a site dates its listings at the first day of 2000, and answers a poll with the whole zone. That replaces the comparison with another clock.
We did not choose a 503, as a cut site must list its servers, and most clients never read the `Date`.

**Cost.** A listing in a new site's first seconds has that date, so the poll after it lists everything, or gets 400 if any site was ever restored or retired.

**Test.** `tests/listing/test_site_without_the_time.py`.
