# A snapshot made a power cut pass for a loss of writes

**Superseded in part.** This is fixed. A snapshot's head now counts the entries at its end that were of no transaction. The head is a map, so older releases read it as before.

**Found by** a model, testing the fixes on real processes. It showed in both of two runs, and the control held.

**How it showed.** All agents of a quiet site were down. After an election one node got a new disk, and later led. Then the site lost power, and another node led.
It logged that the group had lost writes, and a stop got 503 until an agent was back. No data was lost.

**Cause.** `Replica.last_written` looks back no further than the snapshot, which may end at an election's empty entry. That replica tells the region a revision past the last write,
and the next leader takes it for one that its disks have lost. It came with [the fix for a loss of one transaction](launch-after-rollback.md), which stays, as that bug was worse.

**Open.** No fix was tried. The snapshot's head could keep the index of the last write, which changes a stored format.

**Test.** `tests/store/test_snapshots.py::test_a_replica_that_was_sent_a_snapshot_agrees_on_the_last_write` is expected to fail. It shows the cause, not the refusal.
