# A refusal names a host to a tenant

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** After a power cut, a site's nodes return before its hosts. A member's stop or launch gets a 503 that names a host, which only an admin should see.

**Cause,** by reading. `_not_back` in `compute/site/settings.py` puts the name in its message for every caller. So do `_not_heard` and `only_fenced`, after a restore.

**Test.** `test_a_site_that_waits_for_its_hosts_names_none_to_a_member` in `tests/api/test_open_refusals.py` is expected to fail.
