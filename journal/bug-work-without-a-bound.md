# Open: some work has no bound

**Found by** models, testing the API's limits and reading the project's records.

| How it shows | Cause | Test, expected to fail |
|---|---|---|
| Hundreds of large listings at once freeze a node. | They give up their turns while they wait for the index, and all resume in one turn of the loop. | `tests/api/test_one_tenants_bursts.py` |
| A page of servers is up to six times its 4 MiB. | Stored bytes are counted. | `tests/api/test_page_sizes.py` |
| A site's hosts go unlisted elsewhere, or a change to an aggregate gets 413. | Each host's record carries its aggregates' metadata, and all go in one reply or transaction. | `tests/compute/test_unbounded_records.py` |
| A feed holds 2,048 changes of any size. | It is trimmed by count. | The same |
| A burst of rows that do not compress passes the listings' bound. | Launches are not paced by what the links can carry. | `tests/listing/test_own_burst.py` |

**Weighed, and not built.** Queueing the rendering of large pages in `LongWork.turn`. A page's ages are fixed before it is rendered, so
the time in that queue would have to be added to them, or the listing would claim to be fresher than it is.
