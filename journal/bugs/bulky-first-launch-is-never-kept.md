# A site keeps no rows for a project whose first launch there was bulky

**Found by** a model, testing the core.

**How it shows.** A project has one small server at one site. Its first launch at another site is a batch of 30, with 60 kB of metadata.
Half a minute later that site is cut, and gives the project 503 for `GET /servers` and `GET /limits`, though it [promises to keep its rows](../../docs/reference/listings.md#what-a-site-keeps).
In a lab that happened to 7 projects of 8, and to none without the metadata. With batches of three, it happened to 3 of 16.

**Cause,** by reading `listing/indexing/provisions.py`. A bulky project travels apart, so the index's copy of the site moves past its rows' revisions before it has those rows.
`_users_of` adds the late project, and `_due` drops it again, as it has no row at the site yet. When the rows come, `_users_of` reads only those with later revisions, and so never sees them.
The project gets neither rows nor a total until one of its servers there changes, or the index node has cause to read the whole site again.

**Fix.** `_due` drops no project that is late at that site.

**Test.** `tests/listing/test_bulky_first_launch.py`.
