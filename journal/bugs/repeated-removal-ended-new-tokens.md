# Removing a role twice ended the tokens of the role that was left

**Found by** a model, testing access on real processes.

**How it showed.** With the project's region down, a role was removed, and the user logged in with their other one. A repeat of the removal got 204 in place of 404, and ended that token.

**Cause.** The editor worked the change out on the stored record, without its endings, and so stored a second one.

**Fix.** It reads the record with its endings. A repeat still goes to the home first, which may have given the role again. If the home is silent, it gets 404 once the first ending is confirmed.

**Cost.** A repeated deletion of a user or credential takes the same way, so its 404 now waits up to 3 s for a silent home.

**Test.** `test_a_repeated_removal_gets_404_and_ends_no_later_token` in `tests/directory/test_pending_endings.py`.
