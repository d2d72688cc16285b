# A deleted marker skipped the rest of a listing

**Found by** a model, testing listings on real processes.

**How it showed.** A client paged by `updated_at`, deleted the page, and went on from its last id. It got 200 and none of the other servers.

**Cause.** The marker's place was read from its grave, whose `updated_at` and `vm_state` the deletion had changed.

**Fix.** In those two orders a deleted marker gets 400, unless the listing shows deleted servers. A `next` link was never affected.

**Still open.** A marker that lives and has changed since its page moves too, as in Nova, and an id does not say which version was listed (`tests/listing/test_open_bugs.py`).

**Cost.** Such a client has to follow the link.

**Test.** `test_a_deleted_marker_skips_nothing` in `tests/listing/test_own_writes.py`.
