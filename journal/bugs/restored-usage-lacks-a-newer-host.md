# A restored site's usage lacks a silent host that is newer than the backup

**Open.** No fix has been tried yet.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** Until that host connects, a report gets 200 and leaves out what its servers used.

**Cause,** by reading. The site waits only for hosts that it knows of, and records no gap for any other.

**Test.** `test_a_report_is_refused_or_has_the_usage_of_a_host_that_is_newer_than_the_backup` in `tests/compute/test_open_usage_of_new_hosts.py` is expected to fail.
