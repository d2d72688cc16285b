# A usage report bills a moment past a delete

It came from 0.8.0's [fix for a follower's slow clock](slow-replica-lowers-a-bill.md).

**Found by** a model, tracing a run of `verification/record --profile five --replicas 5` (seed 1040113).

**How it shows.** Two servers were deleted as a report began. It showed both as running until 21 and 25 ms after their deletes had been acknowledged. The cores were about 9% idle just then.
Only a report that races a delete is wrong, by at most the 1 s that a follower waits for its leader. Nothing that is stored is wrong. It has been seen once on real processes.

**Cause.** `share` in `compute/usage/at_site.py` freezes its view of the servers, and then asks its leader for the time. A server that is deleted in between is counted up to that later time.

**Fix.** The follower asks for the time first, and then catches up and reads its servers. That costs one more round trip inside the site.

**Test.** `tests/compute/test_usage_during_a_delete.py`. It delays the question by 0.5 s, and without the fix a report bills 10.54 s for a life of 10.14 s.
