# A credential from 0.6.0 outlived its user's disabling

**Found by** a model, testing access on real processes.

**How it showed.** After an upgrade and `region balance`, a region died that was not the user's home. The user was disabled and enabled. Five of their eight credentials still logged in, also after `region rehome`.

**Cause.** A credential from 0.6.0 is not in its user's slot, so the move had given it another home. Only that home deleted it, on seeing the disabling arrive. A login never looked at `User.disabled_at`,
and an heir's search for missed deletions had its own list of causes, without disabling.

**Fix.** `lapses.went_with_a_disabling` decides it from the two records, for logins, reads and erasure alike. The heir's search now uses the same test as the cascade.
A move gives a credential a new sequence, so the two dates cannot be compared. But every such credential is from before the upgrade's end, and `disabled_at` is now set only after it.

**Cost.** 0.7.0 also set `disabled_at` during its upgrade. If a user was enabled then, and next made a credential at a site that still ran 0.6.0, that credential ends once it has moved.
Its records are the same as those of one that wrongly survived.

**Test.** The last in `tests/directory/test_cascades.py`.
