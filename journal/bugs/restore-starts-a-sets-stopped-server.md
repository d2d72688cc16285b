# A restored site starts a set's server that was stopped

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** Since the backup, a tenant has stopped the server and a drain has moved it. After the restore the site starts it.

**Cause,** by reading. After a move, `_has_fallen` in `compute/sets/planning.py` goes by the history, which the restore took back.

**Test.** `test_a_restore_starts_no_server_that_was_stopped_and_then_moved` in `tests/compute/sets/test_open_stalls.py` is expected to fail.
