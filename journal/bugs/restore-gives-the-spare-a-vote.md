# A restore gives the spare a vote

**Found by** a model, testing the operator's tools.

**How it shows.** After a restore, a site's spare is a fourth voter. If it and one other node die, the site stops.

**Cause,** from reading the code. `_hold` in `node/repair/backups.py` makes every member of the fleet map a voter.

**Fix.** A restore keeps the voters that the running replicas name, or else those of the backup. The new leader takes the spare in again.

**Cost.** If every disk is lost, a group that has grown since its backup must promote its newer nodes again.

**Test.** `test_a_spare_has_no_vote_after_a_restore` in `tests/operations/test_voters.py`.
