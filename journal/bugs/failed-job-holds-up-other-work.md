# A failed job holds up other work

**Partly open.** Two cases in `tests/monitoring/test_failed_jobs.py` are expected to fail.

**Found by** a model, testing [the change](../design/failed-jobs.md) by which a failed job no longer ends its node. Each case took a planted error in the simulator. No real trigger is known.

**How it showed.** A leader's directory feed, the keeper of a server set, a deposit's sender and the file of sites' projects stayed stopped after one failure. Their node's restart used to mend them.
The keeper of kept rows did begin again, but each attempt left one more watcher running. Sixteen later failures pushed a stopped job out of the doctor's list.

**Cause.** A duty started those loops with `spawn`, so it never saw them fail. `asyncio.gather` does not cancel the rest when one fails.

**Fix.** The loops use `Runtime.keep`, the keeper cancels both its halves, and the doctor's list drops first the jobs that are tried again.

**Still open.**
- A job that runs once, such as the rebuild of a listing index, stays stopped until its node restarts. Each must first be made safe to repeat, which was not tried.
- In most duties, such as the sweep of launch keys, a row that always fails holds up those behind it. Each needs `Runtime.isolated` around one item.
