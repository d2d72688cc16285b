# A trust is deleted for a deletion that a restore could undo

**Found by** a model, reading [the fix for dead trusts](dead-trusts-use-up-the-limit.md). No release has it.

**How it showed.** In the simulator, a trustee's deletion got 504, and its trustor then made a trust at the limit. The old trust was deleted to make room, though a restore could still bring its trustee back.

**Cause.** `_is_dead` in `directory/credential_room.py` read the newest state, as every write does. A copy that merely lags is no danger, as a miss first asks the user's home.

**Fix.** It reads the confirmed state, at a node that is level. Until the deletion is confirmed, the new trust gets 403.

**Test.** `test_a_trust_does_not_give_way_while_its_trustees_deletion_could_be_undone` in `tests/operations/test_unconfirmed_changes.py`.
