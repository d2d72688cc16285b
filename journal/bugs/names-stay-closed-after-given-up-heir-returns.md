# New names stay refused after a region that was given up returns

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** A region is restored from before a `region balance`, with `--give-up` of its heir. After the heir returns, new projects, users and flavors still get 503, until the restored region changes its leader.

**Cause,** from reading the code. `_recover_names` in `directory/restore.py` ends once it knows of no unheard holder of names. The heir becomes one only later, when word of the move arrives.

**Test.** `test_new_names_are_taken_once_an_heir_that_was_given_up_is_back` in `tests/operations/test_open_moves.py` is expected to fail.
