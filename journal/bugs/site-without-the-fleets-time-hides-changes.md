# A cut site that never learnt the fleet's time can hide changes from a poller

**Open.** No fix has been tried yet.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** Such a site's clocks are all fast. A client that polls from the `Date` of its listing misses changes.

**Cause,** by reading. With no time from the fleet, the `Date` is checked only against another node of the same site.

**Test.** `test_a_fast_cut_site_that_never_learnt_the_time_hides_no_change` in `tests/listing/test_open_cut_answers.py` is expected to fail. It keeps the site from learning the time before its cut.
