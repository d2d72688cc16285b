# A restored site trusted the fences in its backup

Found by a model, testing the operator's tools. A host was fenced in the backup, and had since come back and taken guests.
The restored site did not wait for it, and gave their addresses out again. In simulation, `host evacuate` then erased a
running guest.

**Cause.** A fence did not say when the operator had given that word.

**Fix.** A host records the restore after which it was fenced. An older fence keeps the host out of service, but the site
waits for the host and refuses to evacuate it until it is fenced again.

**Cost.** After a restore, the operator must fence a host again if it is still off.

**Test.** `test_a_fence_in_the_backup_proves_nothing` in `tests/compute/test_restored_guests.py`.
