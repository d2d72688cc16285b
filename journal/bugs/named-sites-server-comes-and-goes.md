# A named site's server is in one listing and not in the next

**Open.** No fix has been tried yet.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** While a site is named as unavailable, one endpoint lists its new server and another then does not. That lasts about 25 s, or as long as their index nodes cannot exchange rows.

**Cause,** by reading. An index node lists a row before the others have it.

**Test.** `test_a_server_that_one_listing_showed_is_in_the_next_at_another_site` in `tests/listing/test_open_cut_answers.py` is expected to fail. `tests/listing/test_narrow_paths.py` expects the same difference today, so a fix must change that too.
