# `freshness=true` listed no ports while the region was silent

Found by a model, checking a record of clients' requests under faults.

Lists of ports and floating addresses got 503, although the manual says that they give what answers and name the rest.

**Cause.** Only a search by network had that fallback. At a cut site the index also refused, if it alone had found no row.

**Fix.** Every list finds its sites through one reader, which has the fallback. The index's empty part no longer fails a page that has other rows.

**Test.** `test_freshness_lists_the_sites_own_ports_while_the_region_is_silent` in `tests/networks/test_copies.py`.
