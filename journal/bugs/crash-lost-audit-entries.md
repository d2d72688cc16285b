# A crash lost up to 5 s of tenants' audit entries

**Decision.** Each process appends an entry to the node's files before the reply, and a thread syncs them afterwards. For a power cut,
each write also carries [a receipt](#a-power-cut) in its own log entry.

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

A file system that blocks buffered writes now blocks the process that answers, as it already did for the log.

## A power cut

That still lost a tenant's entries of the last second. A launch may wait for only one sync, so whatever is to last must be in that one.

| option | verdict |
|---|---|
| Write an entry first, and sync it beside the commit | The launch waits for the slower of two syncs, and each worker adds its own to the store's. |
| Send the entry to the other nodes' memory | A whole site often loses power at once. |
| Rebuild entries from servers' action histories | A deleted server has none, and nor has any other kind of change. |
| A row in the transaction | Every replica holds it in memory, and another write must delete it. |
| A field of the log entry, in no table | Chosen. Releases that do not know it pass over it. |

Every replica moves receipts to its trail 64 at a time, and syncs them only before its log is compacted. So they add no timer and no sync to a launch, and a
restart finds the rest in the log. A search shows a receipt only if it finds no entry from the node that answered. Changes therefore also outlast a lost disk.

A login and an operator's order are in no log, and on no launch's path, so they wait for their entry's sync.

**Cost.** A launch's log entry grows by 171 bytes. Each replica takes about 4 µs to shelve its receipt, as a line of 410 bytes (three loops of 6,400, warm cache).

**A restore lost up to 63.** It moves the log aside, so the next start did not find the receipts that were still in memory, on any replica. One recorded
run with two restores lacked 15 of 1,995, which fits this cause, though its record is gone. Such receipts were still in `before-restore-*`, where no search looks.
A node now syncs them before it restores (`tests/operations/test_receipts_after_a_restore.py`).

**What is left.** A power cut can lose the entry of a request that was refused before it reached a store. A replica of 0.6.0 keeps no receipt, and a leader of 0.6.0 makes none.
