# A snapshot that loses the last quota vanishes with no cause

**Found by** a model, testing on real processes.

**How it showed.** Two snapshots are taken at once at two sites, with quota for one. The loser's image is deleted, and its `createImage` reads as a success.

**Cause.** `compute/steps/snapshot.py` ends the action once the file is sealed. `images/unfinished.py` gets the region's refusal later, and records it nowhere.

**Fix.** The region now only refuses a snapshot's file. The site records the cause on the action that names that image, and then has the image deleted. It does so too when its nodes have no file.
Recording after the deletion would have lost the cause at a leader's death.

**Cost.** A refused snapshot takes one more write at each end.

**Tests.** `tests/images/test_snapshot_surprises.py`.
