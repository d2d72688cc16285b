# A snapshot that loses the last quota vanishes with no cause

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** Two snapshots are taken at once at two sites, with quota for one. The loser's image is deleted, and its `createImage` reads as a success.

**Cause,** by reading. `compute/steps/snapshot.py` ends the action once the file is sealed. `images/unfinished.py` gets the region's refusal later, and records it nowhere.

**Test.** `test_a_snapshot_that_loses_the_last_quota_leaves_its_cause` in `tests/images/test_open_snapshots.py` is expected to fail.
