# One change freezes a node whose disk hangs

**Open.** `tests/monitoring/test_audit_on_a_hung_disk.py` is expected to fail.

**Found by** a model, testing the core.

**How it shows.** Opens, writes and syncs in one follower's data directory block, which a preloaded library brought about in a lab. The node still answers a server's read.
A rename through it is then committed, but gets no answer in 12 s. Nor does the next read, or `/healthz`. If only syncs block, all three are answered at once.
The store [promises](../../docs/internals/store.md#timers) that a follower whose disk holds it back passes on writes and reads, and `trail.py` says that a broken disk costs no service.

**Cause.** `Trail.append` in `monitoring/audit/trail.py` calls `FileShelf.append` on the event loop, which opens and writes a file.
By reading, `Receipts.take` does the same for every 64 receipts, so a replica that takes no request should freeze too.

**A possible fix.** Append from a thread, with a bounded queue, and let a reply wait only briefly for its entry.
The simulator has no threads, so the test only checks that the request's own code does not append. A fix needs a test with a real thread too.
