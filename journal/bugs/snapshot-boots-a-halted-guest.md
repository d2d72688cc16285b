# A snapshot boots a guest that has just halted

**Found by** a model, testing on real processes.

**How it showed.** A guest powers off, and `createImage` arrives before the site has heard. The guest boots again, and stays ACTIVE.

**Cause.** `start` in `compute/steps/snapshot.py` orders the last known power, and the agent enforces it.

**Fix.** A snapshot is an operation that keeps the power (`Operation.keeps_power`). The agent and the libvirt driver record the power that they find, and the site takes it from the report. It has no cost.

**A failed try.** A move's confirmation was given the same rule. That left a drained affinity group SHUTOFF, as its members arrive stopped and the confirmation starts them, so it was undone.

**Test.** `test_a_snapshot_does_not_boot_a_guest_that_has_just_halted` in `tests/images/test_snapshot_surprises.py`.
