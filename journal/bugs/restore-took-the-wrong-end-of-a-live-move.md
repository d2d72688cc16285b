# A restore took the wrong end of a live migration

Found by the simulator's `guests` seeds 175 and 1975, before any release had live migration.

**How it showed.** After a restore, the server was at the end of the move that had the older copy, or none. The live guest was stopped and set aside.

**Causes.**

1. The copy that a move brings has a later number than its source. A site that had forgotten the move took it for the newer guest, though it had never run.
2. A site goes on with a move if its archive has lost nothing. A third host could show, between the hearings of the two ends, that it had. The second end then dropped the move, and took the order at the first end for its guest.

**Fix.** A copy that has never run ranks below every other. It is stopped by an operation of its own, so that a later restore still knows it. A move that has gone on at one end goes on at the other.

**Tests.** In `tests/compute/test_live_migration.py`, those of a forgotten move's copy and of a move that went on at one end.

**A third cause,** found by seeds 4016 and 4119. If a move's source was lost or fenced after it had let go, the server ended at the target's paused copy. The check was right to object: the source may have been told to run on,
so an unpause would have run the same memory a second time, and over a volume that had changed since. That copy now loses its power, and keeps its disk. The check is unchanged.
A first form of that fix used an ordinary stop, which made the copy rank as one that had run. The test of a forgotten move caught it.

**A second reading** found that only one of the three places that stop a copy kept the mark of one that had never run, and that a server with no guest could fall back to such a copy before its source's. They now share one function and one rank.
