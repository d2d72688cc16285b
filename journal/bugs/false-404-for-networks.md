# A site said that a group or a tag did not exist, just after its 201

Found by models, checking a record of clients' requests and testing stock clients.

With no fault, about 3% of projects' first groups, routers and networks got 404 at another site. A cut site gave 404 for a tag that it had missed,
so deleting it passed for done.

**Cause.** One step fetched a plan that had the item. The next asked the older directory whether the project had any, and used an empty plan.
A tag was looked for only in the copy. So was an item whose request also named its project.

**Fix.** One reader gives plans, and it uses the newest that it holds before it asks whether one is needed. Every miss is put to the region.
A check for an absent tag therefore costs a round trip, and gets 503 in a cut.

**Tests.** `test_a_first_group_is_found_at_another_site_at_once` and `test_only_the_region_says_that_a_tag_or_an_item_is_absent`, in `tests/networks/test_copies.py`.
