# A restore gives the spare a vote

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** After a restore, a site's spare is a fourth voter. If it and one other node die, the site stops.

**Cause,** from reading the code. `_hold` in `node/repair/backups.py` makes every member of the fleet map a voter.

**Test.** `test_a_spare_has_no_vote_after_a_restore` in `tests/operations/test_voters.py` is expected to fail.
