# A drain ended well while unknown guests ran on its host

**Found by** a model, as a lead from testing restores. The simulator confirmed it.

**How it showed.** After a restore, `host drain` reported no failure for a host that still ran guests newer than the backup.
An operator would then switch them off.

**Cause.** A drain looked only at servers.

**Fix.** It names each unknown guest that runs, and so exits with 1. It costs one read of the host's claims for each poll.

**Test.** `test_a_host_that_runs_an_unknown_guest_is_not_drained` in `tests/compute/test_emptying_outcome.py`.
