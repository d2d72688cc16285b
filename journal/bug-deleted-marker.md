# A deleted marker skipped the rest of a listing

**Found by** a model, testing listings on real processes.

**How it showed.** A client paged by `updated_at`, deleted the page, and went on from its last id. It got 200 and none of the other servers.

**Cause.** The marker's place was read from its grave, whose `updated_at` and `vm_state` the deletion had changed.

**Fix.** In those two orders a deleted marker gets 400, unless the listing shows deleted servers. A `next` link was never affected.

A marker that lives moves too when it is changed, as in Nova. So a process remembers where its latest 4,096 sorted pages ended, and goes on from the earlier of the two places.
It leaves the marker's own row out, as a client that is given its marker again takes the list for endless.

**Still open.** Another node or worker does not know which version was listed, and an id does not say (`tests/listing/test_open_bugs.py`). Refusing every marker that has changed lately
would also refuse those that changed before their page, which the manual allows.

**Cost.** Such a client has to follow the link.

**Tests.** `tests/listing/test_starting_points.py`, and `test_a_deleted_marker_skips_nothing` in `tests/listing/test_own_writes.py`.
