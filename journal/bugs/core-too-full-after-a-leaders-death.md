# A busy site's core is too full in the test of a leader's death

**Open.** Found by CI. In `test_nobody_is_refused[1-9.5e-06]`, in `tests/overload/test_leaders_death.py`, a core is 97.6% busy against a limit of 97%. That case is expected to fail, and its limit is unchanged.

**Cause.** Not traced. Several fixes added reads to each launch, and the case passes in some runs of one commit, so its mark is not strict.
