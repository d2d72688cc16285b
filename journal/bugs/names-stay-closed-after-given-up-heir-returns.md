# New names stay refused after a region that was given up returns

**Found by** a model, testing the operator's tools.

**How it showed.** A region was restored from before a `region balance`, with `--give-up` of its heir. After the heir returned, new projects, users and flavors still got 503, until the restored region changed its leader.

**Cause.** `_recover_names` in `directory/restore.py` ended once it knew of no unheard holder of names. The heir became one only later, when word of the move's end arrived.

**Fix.** That work begins again after each move, and the heir of a move that has only begun counts as a holder.

**Cost.** New names also wait for a given-up heir that never ended its move, until it returns or is re-homed.

**Test.** `test_new_names_are_taken_once_an_heir_that_was_given_up_is_back` in `tests/operations/test_after_moves.py`.
