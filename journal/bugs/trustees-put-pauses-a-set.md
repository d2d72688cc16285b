# A trustee's change pauses a set

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A trustee with no impersonation changes `per_site`, and gets 200. The set is then paused, so it neither grows nor replaces a deleted server.

**Cause,** by reading. `update` in `compute/sets/service.py` stores the trustee as the set's user, and `compute/sets/templates.py` wants that user's own role.

**Test.** `test_a_trustees_change_is_refused_or_carried_out` in `tests/compute/sets/test_open_stalls.py` is expected to fail.
