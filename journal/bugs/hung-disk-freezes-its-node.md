# One change froze a node whose disk hung

**Fixed.** Audit entries are written from a thread, one batch at a time (`monitoring/audit/scribe.py`).

A model, testing the core, made opens, writes and syncs block in one follower's data directory. A rename through that node was committed, but got
no answer in 12 s. Nor did the next read, or `/healthz`.

**Cause.** `Trail.append` opened and wrote its file on the event loop. So did every 64th receipt, on replicas that took no request at all.

Not waiting for the thread would have been cheaper, but a crash would then lose the entries of requests that had been answered. So a reply waits, for at most a second.

**Cost.** Every change's reply waits for a thread, at the node that answers and at the home of a forwarded write. While a disk hangs, a crash loses the entries that wait.

**Tests.** `tests/monitoring/test_audit_on_a_hung_disk.py`.
