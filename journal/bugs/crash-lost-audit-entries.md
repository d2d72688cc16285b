# A crash lost up to 5 s of tenants' audit entries

**Decision.** Each process appends an entry to the node's files before the reply, and a thread syncs them afterwards.

**Result.** After five launches and an immediate kill of a real site, all five entries were in its files. An append of 450 bytes takes 4.2 µs at
the median, 9.9 µs at p99 and 555 µs at p99.99 (50,000 in a loop, one run on a busy machine). What that costs a launch on a cold cache was not measured.

| option | verdict |
|---|---|
| Sync before the reply | It would outlast a power cut, but a launch would wait for a second sync. |
| Put the entry in the transaction | It shares the launch's sync. But the endpoint makes the entry after the home has committed, refusals have no transaction, and every replica would hold it in memory. |
| A spool in shared memory, replayed at the start | It never waits for a disk, but needs a spool for each worker and a way to drop entries that were written twice. |
| Append before the reply, and sync behind it | Chosen. The batches, their bounds and the flush at exit are gone. |

A worker's entries used to travel to its node, and died with either process. Workers now append to the same files. Entries of two processes can then be
slightly out of order, so a search reads a few more than it returns, and sorts them.

**What is left.** A power cut can lose a tenant's entries of the last second, and an admin's whose sync had not ended. A file system that blocks
buffered writes now blocks the process that answers, as it already did for the log.
