# A page named a site, but showed its servers as current

**Found by** a model, with `verification/record --split-index`. Another saw it again in a second run.

**How it showed.** Just after a site returned, an admin's page of every project named it as unavailable. Some of its servers had their true status, where they should be `UNKNOWN`.

**Cause.** The index's three parts hear from the site at different times. `of_parts` in `listing/endpoint/merge.py` named a site if any part did, but marked each row by its own part alone.

**Fix.** A list marks every row of a named site. A poll cannot, as a part that has reported the site's return would not list those rows again, and the poller would keep `UNKNOWN`.
So a poll that has such a row is made again until the parts agree.

**Cost.** An admin's poll of every project can wait as a site comes or goes. It gets 503 if it has a row of a site that only some parts hear for all of its time.

**Test.** `tests/listing/test_parts_that_disagree.py`.
