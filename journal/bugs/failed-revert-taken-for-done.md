# A revert that had failed erased the good copy, as its guest could not be stopped

**Found by** a model, reading the code.

**How it showed.** In the simulator, the former host's guest ran from an earlier try of a revert. That host then found its disk gone, and could not
cut the guest's power. The site erased the other copy, which was the only one with a disk.

**Cause.** The site took a return that failed with its guest running for done, since it could not start the other copy beside it.

**Fix.** No report of a failure lets a move's other copy go. The site orders that guest stopped, starts neither copy, and the move awaits confirmation
again. This needs nothing new of the agent.

The other steps that erase a move's copy were read too. A confirmation and a drain erase only after a report with no error.

**Failed try.** The agent [cut the power before it reported](record-taken-for-a-disk.md), but that can fail too.

**Cost.** After both failures the server is off. A confirmation leaves it SHUTOFF, and a revert that works runs it.

**Test.** `test_a_failed_revert_whose_guest_cannot_be_stopped_keeps_both_copies` in `tests/compute/test_erasing_last.py`.
