# A snapshot boots a guest that has just halted

**Found by** a model, testing on real processes.

**How it showed.** A guest powers off, and `createImage` arrives before the site has heard. The guest boots again, and stays ACTIVE.

**Cause.** `start` in `compute/steps/snapshot.py` orders the last known power, and the agent enforces it.

**Fix.** A snapshot and a move's confirmation are operations that keep the power (`Operation.keeps_power`). The agent and the libvirt driver record the power that they find, and the site takes it from the report. It has no cost.

**Test.** `test_a_snapshot_does_not_boot_a_guest_that_has_just_halted` in `tests/images/test_snapshot_surprises.py`.
