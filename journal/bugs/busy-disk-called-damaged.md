# A healthy disk was called damaged while its guest wrote to it

**Found by** a model, testing real guests on real processes.

**How it showed.** A guest with a disk of 160 GB wrote a new file after a migration. Ten confirmations of ten failed with "The disk is damaged, or has been
cut short". A tenant who believed that and reverted would lose all that was written since the move.

**Cause.** `qemu-img check` does not see one moment of a disk that is in use. It reports a cluster that QEMU adds during the check as an error. The agent
checked twice, but a busy guest adds some during both.

**Fix.** A disk is damaged only if both checks give the same error, which names its cluster. QEMU writes a cluster and its reference count before the table that
points to it. So any cluster that the first check saw is whole for the second, while real damage is the same in both.

**Not taken.** Pausing the guest for the check. An agent that was killed meanwhile would leave it paused.

**Cost.** None.

**Test.** `test_a_large_disk_that_grows_during_every_check_is_vouched_for` in `tests/agent/test_interrupted_steps.py`.
