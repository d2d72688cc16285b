# A restored site starts a set's server that was stopped

**Found by** a model, testing on real processes.

**How it shows.** Since the backup, a tenant has stopped the server and a drain has moved it. After the restore the site starts it.

**Cause.** After a move, `_has_fallen` in `compute/sets/planning.py` goes by the history, which the restore took back.

**Fix.** A restored site never goes by the history.

**Cost.** A guest that was moved since the backup, and crashed before the restore, stays off: its host shows the same as for one that was stopped and then moved. At a site that was ever restored, so does one that crashed and was moved before its set could start it.

**Test.** `test_a_restore_starts_no_server_that_was_stopped_and_then_moved` in `tests/compute/sets/test_stalls.py`.
The guest that stays off is expected to fail in `tests/compute/sets/test_open_members.py`.
