# A trustee's change pauses a set

**Found by** a model, testing on real processes.

**How it shows.** A trustee with no impersonation changes `per_site`, and gets 200. The set is then paused, so it neither grows nor replaces a deleted server.

**Cause.** `update` in `compute/sets/service.py` stores the trustee as the set's user, and `compute/sets/templates.py` wants that user's own role.

**Fix.** A set stores the user whose role the token carries, who is the trustor. Such a trustee can now also make a set. A region of 0.7.0 answers 403 to both.

**Test.** `test_a_trustees_change_is_carried_out_as_the_trustor` in `tests/compute/sets/test_stalls.py`.
