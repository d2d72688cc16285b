# A guest that died before its move was confirmed read as running

**Found by** a model, testing real guests on real processes.

**How it showed.** QEMU was killed in VERIFY_RESIZE. The server showed a running guest for as long as it awaited confirmation, which is when its tenant decides whether
to erase the old copy. A confirmation on one host then gave ACTIVE for 5 s.

**Cause.** The power of a guest in an unconfirmed move was believed only after a restore.

**Fix.** It is always believed. The move notes that its guest died, so that a revert still starts it, as a flavor that is too small is a common reason for both.
A model that tested this found that a guest which failed to start on its new host lacked the note, so every way into that state now makes it.

**Cost.** None. A leader of 0.5.0 drops that note, and its revert then leaves the guest stopped.

**Test.** `test_a_guest_that_stops_before_its_move_is_confirmed_shows_that` in `tests/compute/test_erasing_last.py`.
