# A restored region minted under an old limit as the site with the new one returned

**Superseded** by [a directory change is confirmed only once a restore is sure to find it](../design/confirm-once-copied.md).

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A limit went from 200 to 2, and the region was restored while the one site with that change was down. When it
returned, launches got 202 for about a second, and made up to 48 servers.

**Cause.** The recount ended as soon as the site answered it. Its lost changes were fetched up to 2 s later, or only on the operator's word.

**Fix.** A restored ledger's recount does not end while any site's lost changes are awaited. That covers lost reserves too.

**Cost.** New rights come a few seconds later after such a site returns. If it needs `--trust` or `--give-up`, none are made until that is given.
The recount already waited for the same sites, so no cut stops more than it did.

**Test.** `tests/quota/test_late_limits.py`.
