# A restore undid drains and aggregates

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** After a backup, a host was drained and an aggregate was made. The restored site had that host in service again, and gave the aggregate's id to the next
one that was made. So a tool that remembered the id would edit another aggregate.

**Cause.** Only the site stored whether a host is disabled, its aggregates, and the counter that numbers them. [Its settings](restore-undoes-what-no-host-was-told.md) are still lost that way.

**Fix.** Each such change is dated, and [goes to three hosts as a note](../design/notes-for-a-restore.md). The later one counts. The region's copies would not do, as a cut site drains hosts too.
If two aggregates come back with one name, the one that changed earlier has its UUID added to that name, until a later note of it comes.

**Cost.** A restored site gives 503 for a call on one aggregate, or for a new one, until each host is heard or fenced. One small row stays for each host and aggregate that was ever changed.

**Limits.** Until then its lists of hosts and aggregates can be the backup's. An id can still be given out again if all three hosts with its note are fenced. A leader of 0.7.0 makes no such notes.

**Tests.** `tests/compute/test_what_only_a_site_stores.py`.
