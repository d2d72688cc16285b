# An ending in a stuck move left a credential listed, and its token in doubt

**Found by** a model, testing [endings in a stuck move](revocation-refused-in-a-stuck-move.md) on real processes.

**How it showed.** The heir died during `region balance`. In moving slots, one user lost a role and another was disabled. The first one's credential stayed listed, though it could not log in.
A token of the other's credential got 503 and "Try again", in place of 401.

**Cause.** Both answers asked whether the copy is as new as the credential's or the token's maker. They asked the log's position, which counts as 0 while a slot is moving.

**Fix.** The records say it. A role and a project that are as new as the credential's maker saw are the ones that the ending ends. A credential that the copy holds beside a pending disabling is older than any enabling.

**Cost.** None.

**Tests.** The two `in_a_stuck_move` tests in `tests/directory/test_pending_endings.py`.
