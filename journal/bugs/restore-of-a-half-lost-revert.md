# A backup of a revert that had lost its former disk could not be restored

**Found by** a model, while it wrote down what each stage of a revert does when a restore drops it.

**How it showed.** After the restore, the transaction that attaches the server's host failed with "has no claim".

**Cause.** A revert swaps its move's ends. If the former host has lost the disk, that claim is released and the newer
copy starts again, but the move still said that it was going back. A restore turned every such move round, and so ended
this one on the host with no claim.

**Fix.** That situation is now a stage of its own, `staying`, which does not go back. It costs nothing.

**Test.** `test_a_backup_of_a_revert_that_found_the_older_disk_gone_is_restored` in `tests/compute/test_stages.py`.
