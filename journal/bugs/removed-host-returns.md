# A removed host came back with guests that had been deleted

Found by a model, following a lead in the manual on real processes. They ran past the quota, on addresses that were in use.

**Cause.** `host remove` deleted the host's tombstones.

**Fix.** They are kept as `Leftover` records, and become tombstones again if a host of that name registers.

**Cost.** One small record for each such guest, for as long as the host stays away. A host that 0.5.0 removed has none, so its
guests are reported as unknown, and stopped only if their server or their address is in use elsewhere.

**Test.** `test_a_host_that_was_removed_erases_the_guests_that_were_deleted` in `tests/compute/test_unknown_outcomes.py`.
