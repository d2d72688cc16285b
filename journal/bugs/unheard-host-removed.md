# A restored site removed a host that it had not heard

**Found by** a model, reading the code. It showed in the simulator.

**How it showed.** A host was empty in the backup, had since taken guests, and was silent after the restore. `host remove` took it for empty. That ended the
site's wait with no fence, so the guests' addresses and quota could be given out again.

**Cause.** Removal went by the host's count of guests, which a restore puts back.

**Fix.** A host that has not listed its guests since a restore, or since a power cut that may have been a rollback, is removed only after a fence.

**Cost.** The operator must fence such a host first, even if it is empty.

**Test.** `test_a_host_that_may_have_forgotten_guests_is_removed_only_once_it_is_fenced` in `tests/compute/test_restored_guests.py`.
