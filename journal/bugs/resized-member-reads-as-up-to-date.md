# A set reads as whole with a server of another flavor

**Open.** A model found it on real processes. Its test in `tests/api/test_open_client_faults.py` is expected to fail.

A member resized one of a set's servers and confirmed that. The set kept the server, and `is_whole` was true.

**Cause.** `made_from` in `compute/sets/members.py` goes by the stamp from the launch. By the code, a rebuild does the same.

**What could mend it.** Nothing was tried. The status could compare the flavor and image too. The planner should not, as it would then erase that server's disk.
