# A dead spare stopped a replacement

**Found by** a model, on real processes, while testing [how groups are judged](restart-skips-a-site-with-an-unprepared-spare.md).

**How it showed.** With three healthy voters and a dead spare, `skerry group replace` refused a running voter, as "its group may need its data".

**Cause.** The command required every other member of the map to be well.

**Fix.** It requires that only of the other voters. A spare holds no commit that they lack.

**Cost.** None.

**Test.** `test_only_a_dead_voter_holds_up_the_replacement_of_a_running_node` in `tests/operations/test_voters.py`.
