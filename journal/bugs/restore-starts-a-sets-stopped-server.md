# A restored site starts a set's server that was stopped

**Found by** a model, testing on real processes.

**How it shows.** Since the backup, a tenant has stopped the server and a drain has moved it. After the restore the site starts it.

**Cause.** After a move, `_has_fallen` in `compute/sets/planning.py` goes by the history, which the restore took back.

**Fix.** At first a restored site never went by the history. A guest that had both crashed and moved then stayed off.
Keepsakes now carry the history, and say whether it is whole. The site goes by it if the keepsake of the guest's last order says so, and notes that in `SetMember.history_at`.

**Cost.** A restore writes each member's row. If that keepsake was lost, or was written by 0.7.0, such a guest still stays off.

**Tests.** `test_a_restore_starts_no_server_that_was_stopped_and_then_moved` in `tests/compute/sets/test_stalls.py`, and `tests/compute/sets/test_altered_members.py`.
