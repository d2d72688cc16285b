# A failed job holds up other work

**Partly open.** Its cases in `tests/monitoring/test_failed_jobs.py` pass. What is left has no test.

**Found by** a model, testing [the change](../design/failed-jobs.md) by which a failed job no longer ends its node. Each case took a planted error in the simulator. No real trigger is known.

**How it showed.** A leader's directory feed, the keeper of a server set, a deposit's sender and the file of sites' projects stayed stopped after one failure. Their node's restart used to mend them.
The keeper of kept rows did begin again, but each attempt left one more watcher running. Sixteen later failures pushed a stopped job out of the doctor's list.

**Cause.** A duty started those loops with `spawn`, so it never saw them fail. `asyncio.gather` does not cancel the rest when one fails.

**Fix.** The loops use `Runtime.keep`, the keeper cancels both its halves, and the doctor's list drops first the jobs that are tried again.

A listing index's rebuild, archive and shedding now begin again too, as do six smaller jobs that others wait for. The sweeps of launch keys, affinity pins,
dead hosts' boots, endings, uploads and plans have `Runtime.isolated` around each item. Only the rebuild, the archive and the sweep of keys have a test.

**Still open.**
- A duty that writes many rows in one transaction is held up by a row whose write always fails. The directory's cascades pass over a row that cannot be judged, and come back to it. Not every other duty was read.
- A few short jobs still run only once.
