# A restore gives the spare a vote

**Found by** a model, testing the operator's tools.

**How it shows.** After a restore, a site's spare is a fourth voter. If it and one other node die, the site stops.

**Cause,** from reading the code. `_hold` in `node/repair/backups.py` makes every member of the fleet map a voter.

**Fix.** A restore keeps the voters that the running replicas name, or else those of the backup. The new leader takes the spare in again.

At first, a region that had grown from three to five since its backup, and lost every disk, came back with three voters and two nodes that could not serve. A model found that on real processes, while testing the fix.
A region now keeps as many voters as its map has promoted members.

**Cost.** If every disk is lost, a site that has grown since its backup has its newer nodes as spares until they are promoted again. The map does not record a site's promotions.

**Tests.** `test_a_spare_has_no_vote_after_a_restore` and the next, in `tests/operations/test_voters.py`.
