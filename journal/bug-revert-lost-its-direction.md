# A revert that crossed a leader of 0.5.0 went on as a migration

**Found by** a model, reading the code after testing an upgrade under load.

**How it showed.** With real disks, a revert that a leader of 0.5.0 finished gave the right disk back. But in the simulator,
with the record rewritten as that leader does, a revert whose guest failed to start erased the disk that it was to return to.

**Cause.** 0.5.0 does not know `Move.goes_back`, and drops it.

**Fix.** `with_its_direction` tells a revert by its status and task, which 0.5.0 keeps. It costs nothing. If the leader of
0.5.0 itself takes the failure, it keeps one copy, as that release always does.

**Test.** `test_a_revert_that_an_older_leader_has_rewritten_is_still_one` in `tests/compute/test_erasing_last.py`.
