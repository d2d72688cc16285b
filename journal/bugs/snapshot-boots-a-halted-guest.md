# A snapshot boots a guest that has just halted

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A guest powers off, and `createImage` arrives before the site has heard. The guest boots again, and stays ACTIVE.

**Cause,** by reading. `start` in `compute/steps/snapshot.py` orders the last known power, and the agent enforces it.

**Test.** `test_a_snapshot_does_not_boot_a_guest_that_has_just_halted` in `tests/images/test_open_snapshots.py` is expected to fail.
