# An upgrade broke the moves of guests whose flavor has no disk

**Found by** a model, testing an upgrade with real guests. A resize on one host was confirmed by nobody, and a migration could not be reverted.

**Cause.** The new agent reports a disk's measured size, and the move's flavors still said 0. The site took that for a later change, and the agent
took the revert for a shrink.

**Fix.** When such a guest is compared, the move's flavors take its disk's size, as a server's at rest already did.

**Test.** `test_a_move_of_0_5_0_with_no_disk_can_be_reverted_once_its_guest_is_measured` in `tests/compute/test_restored_guests.py`.
