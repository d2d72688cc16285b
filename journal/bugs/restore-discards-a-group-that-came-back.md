# A restore discarded a group that had come back

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A region had no leader, as two of its nodes' sites were cut, so `group restore` began without
`--discard-current`. The cut healed during the upload, and the region acknowledged a project. The command exited with 0,
and the project was gone.

**Cause.** The command looked once, before an upload that takes a round trip for each 128 KB.

**Fix.** It looks again after the upload, and once more when every replica is held, as nothing can commit after that. If
the commit index has moved since the first look, the nodes drop the backup and start again as they were.

**Cost.** A group that comes back between the last two looks is stopped for a few seconds.

**Test.** `test_a_group_that_serves_again_before_it_is_stopped_is_not_restored` in `tests/operations/test_going_back.py`.
