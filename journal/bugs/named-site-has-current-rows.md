# A page names a site, but shows its servers as current

**Open.** A model found it with `verification/record --split-index`, and another saw it again in a second run.

**How it shows.** Just after a site returns, an admin's page of every project names it as unavailable. Some of its servers have their true status and a small age, where they should be `UNKNOWN`.

**Cause.** The index's three parts hear from the site at different times. `of_parts` in `listing/endpoint/merge.py` names a site if any part does, but marks each row by its own part alone.

**What could mend it.** Nothing was tried. A list could mark every row of a named site. A poll needs more care, as a part that has already reported the site's return may not report those rows again, and the poller would keep `UNKNOWN`.

**Test.** `tests/listing/test_open_parts.py` is expected to fail.
