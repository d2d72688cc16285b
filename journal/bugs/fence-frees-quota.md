# A fence freed the quota of a resize that had happened

Found by models, testing quotas and the operator's tools. A host grew a guest and died before it could report. The fence
failed the resize and freed the difference, so 15 cores ran under a limit of 8. A later move that failed then shrank the
claim below the guest.

**Cause.** The site took "failed" to mean "not done", and kept no note of what room a guest really had.

**Fix.** `Server.found_shape` and `found_size` hold what the guest has, or may have, if that is not its flavor. A fence sets
them to the larger outcome. Only the host's list of its guests, or an instruction that succeeds, lowers them. Pausing and
suspending do not resize a real guest, so they get 409 meanwhile.

**Cost.** The larger size stays charged until the host is heard, or the server is evacuated or deleted.

**Test.** The first three tests of `tests/compute/test_unknown_outcomes.py`.
