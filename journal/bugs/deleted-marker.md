# A deleted marker skipped the rest of a listing

*The remembered places are superseded by [markers with no state](markers-with-no-state.md).*

**Found by** a model, testing listings on real processes.

**How it showed.** A client paged by `updated_at`, deleted the page, and went on from its last id. It got 200 and none of the other servers.

**Cause.** The marker's place was read from its grave, whose `updated_at` and `vm_state` the deletion had changed.

**Fix.** In those two orders a deleted marker gets 400, unless the listing shows deleted servers. A `next` link was never affected.

A marker that lives moves too when it is changed, as in Nova. So each node of a site remembers where the site's latest 16,384 sorted pages ended (`listing/page_ends.py`).
A request with an id asks them all, and goes on from the earliest place that any knows, or [is refused](second-listing-moves-a-page-end.md). At first each process remembered only its own, which skipped rows behind a load balancer, and could repeat them without end.
It leaves the marker's own row out, as a client that is given its marker again takes the list for endless.

**Cost.** A client whose marker was deleted has to follow the link. A sorted page sends each node of its site a message. One that follows an id waits up to 0.5 s for a frozen node.

**Tests.** `tests/listing/test_starting_points.py`, and `test_a_deleted_marker_skips_nothing` in `tests/listing/test_own_writes.py`.
