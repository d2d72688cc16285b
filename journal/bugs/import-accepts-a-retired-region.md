# An import puts a site in a retired region

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** A new site's rows name a retired region, and the import succeeds. The site serves, but `region list` does not count it, and a new aggregate there gets 503.

**Cause,** from reading the code. `plan_additions` in `node/install/new_groups.py` does not check whether a known region is retired.

**Test.** `test_no_site_is_added_to_a_retired_region` in `tests/node/test_open_import.py` is expected to fail.
