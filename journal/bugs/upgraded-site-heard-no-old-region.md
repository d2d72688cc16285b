# An upgraded site heard no region of 0.8.0

**Symptom.** After the upgrade guide's first step, `skerry restart SITE`, every read of the directory at that site named all regions as unavailable, until those
were upgraded too. An upgraded region did not hear an old one either. Changes and ended access still arrived, but only by the fallbacks for silent regions. No release had this.

**Cause.** The feed falls back to 0.8.0's polls on an error that has the words `OTHER_VERSION`. Only an unknown *procedure* is refused in those words. The beat is a *method*, which
an older node refuses with `Elsewhere`, so the call went round the group until its 12 s were up. The upgrade's test passed, as it judges no age of the directory.

**Fix.** A method can say that it `has_older_way`. Its group call then ends at the first member that lacks it, so a frozen member cannot hold up the fallback.
Other calls still wait for a member that has the method, which carries them through a rolling restart.

`tests/operations/test_upgrade.py` now checks, beside real processes of 0.8.0, that every node hears every region after each step.
