# A revert returned the disk, and then said that it had failed

**Found by** a model, testing real guests on real processes.

**How it showed.** A resize on one host grew the disk. In the revert, QEMU was killed as it started. The server ran on with its new flavor, as if nothing had been reverted,
but all that it had written since the resize was gone. The simulator's `disks` scenario had excused exactly this.

**Cause.** The driver "undid" the step by extending the reverted disk again.

**Fix.** Once the disk has gone back, the revert has taken effect, as a rebuild has once its disk is made. The guest is recorded with its old size, and stopped. The server goes to ERROR
with its old flavor and the cause, and a hard reboot starts it. So the writes go only when the revert that gave them up is shown as done. One that a fence
calls off while its guest shuts down leaves the disk alone.

**Not taken.** Keeping the newer data until the older guest runs. As a second snapshot it could not be dropped while QEMU has the disk open, so it would hold room that nobody claims. As a
second file it needs a copy of the old disk, and a revert must never lack room. Neither would help once the older guest may have run.

**Cost.** Such a guest stays off until a hard reboot. A leader of 0.5.0, or one that has fenced the host, still shows the new flavor, in ERROR.

**Test.** `test_a_revert_that_cannot_start_has_taken_effect_if_its_disk_has_gone_back` in `tests/agent/test_interrupted_steps.py`, and its counterpart in
`tests/compute/test_erasing_last.py`. The `disks` scenario now lets those writes go only if the server shows the old size, or its host was fenced.
