# A restore took the wrong end of a live migration

Found by the simulator's `guests` seeds 175 and 1975, before any release had live migration.

**How it showed.** After a restore, the server was at the end of the move that had the older copy, or none. The live guest was stopped and set aside.

**Causes.**

1. The copy that a move brings has a later number than its source. A site that had forgotten the move took it for the newer guest, though it had never run.
2. A site goes on with a move if its archive has lost nothing. A third host could show, between the hearings of the two ends, that it had. The second end then dropped the move, and took the order at the first end for its guest.

**Fix.** A copy that has never run ranks below every other. It is held paused, as a stop would hide what it is from a later restore. A move that has gone on at one end goes on at the other.

**Tests.** In `tests/compute/test_live_migration.py`, those of a forgotten move's copy and of a move that went on at one end.
