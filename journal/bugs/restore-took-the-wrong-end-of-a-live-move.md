# A restore took the wrong end of a live migration

Found by the simulator's `guests` seeds 175 and 1975, before any release had live migration.

**How it showed.** After a restore, the server was at the end of the move that had the older copy, or none. The live guest was stopped and set aside.

**Causes.**

1. The copy that a move brings has a later number than its source. A site that had forgotten the move took it for the newer guest, though it had never run.
2. A site goes on with a move if its archive has lost nothing. A third host could show, between the hearings of the two ends, that it had. The second end then dropped the move, and took the order at the first end for its guest.

**Fix.** A copy that has never run ranks below every other. It is stopped by an operation of its own, so that a later restore still knows it. A move that has gone on at one end goes on at the other.

**Tests.** In `tests/compute/test_live_migration.py`, those of a forgotten move's copy and of a move that went on at one end.

**Left.** If a move's source is lost or fenced while the target refuses every change, the server ends at the target's paused copy, as the manual says. The simulator calls that a lack of progress,
in 2 of the `guests` seeds from 4000 to 4259, such as 4016. The check is unchanged.
