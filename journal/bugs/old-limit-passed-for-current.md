# An outdated limit passed for a current one

**Found by** a recorded run under grey faults, on seed 830212.

**How it showed.** At a site behind a thin link, `GET /limits` gave a limit that had been raised 12 s before. The answer had an age of 1.5 s and named no site.

**Cause.** The ledger did not answer in time, so the limit came from the site's copy of the directory. The age and the named sites came from the listing alone,
and an index did answer.

**Fix.** An answer that lacks the ledger names the sites where its region's nodes stand. Those sites may themselves be well. A 503 was the other option,
but a lost region would then fail every dashboard of its projects. `os-quota-sets/ID` states no age, and still gives the last known limit with no mark.

**Test.** `tests/quota/test_limit_without_its_ledger.py`.
