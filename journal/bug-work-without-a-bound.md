# Open: some work has no bound

**Found by** models, testing the API's limits and reading the project's records.

| How it shows | Cause | Test, expected to fail |
|---|---|---|
| A site's hosts go unlisted elsewhere, or a change to an aggregate gets 413. | Each host's record carries its aggregates' metadata, and all go in one reply or transaction. | `tests/compute/test_unbounded_records.py` |
| A feed holds 2,048 changes of any size. | It is trimmed by count. | The same |
| A burst of rows that do not compress passes the listings' bound. | Launches are not paced by what the links can carry. | `tests/listing/test_own_burst.py` |
