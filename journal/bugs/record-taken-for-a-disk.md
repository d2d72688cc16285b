# A move erased the only disk, as the other copy still had its record

**Found by** a model, testing real guests on real processes.

**How it showed.** During an unconfirmed move, a host came back from a power cut without a guest's `disk.qcow2`, but with its `guest.json`. A confirmation, also the one that
comes by itself, then erased the other copy. So did the revert of a stopped server.

**Cause.** The site asks the host whose copy will be kept before it erases the other. The agent answered from the guest's record, and a step that starts nothing never opened the disk.

**Fix.** Before an agent answers an arrival, a return or a confirmation for a guest that it has, it opens the disk and its image, and looks for the config drive. If that
fails, both copies stay and the move awaits confirmation, also in a drain. A revert now goes on if the copy that it leaves is stopped, even if that step failed, so the good copy can be had.

The first version failed such a step and did no more. The simulator's `disks` seed 65 then ran a guest twice, as an earlier try had started it and been killed. A failed
check now returns the guest to its record, as any failed step does. A model that tested the fix found two more holes. A return that was already recorded as running
counted as done in spite of the failure, so its guest is now stopped. And a disk that QEMU had marked corrupt passed, so that mark is read.

**Not taken.** Listing such a guest as absent. Its QEMU may still run on the deleted file, or someone may have moved the file to mend it, and a hard reboot would then replace it.

`qemu-img check` is run too, which finds most files that are cut short.

*A cut inside the last cluster is now seen too, as each mapped extent must lie inside the file. Changed data is [a limit](../design/host-identity.md#no-timer).*

**What it does not see.** Damage that leaves the disk's tables consistent: a cut inside its last cluster, or changed data. A file that had lost its second half also passed that check.
qcow2 has no checksums, and the guest has written since the copy's was taken. One case of `test_a_disk_that_has_lost_its_end_is_not_vouched_for` is expected to fail.

**Cost.** A `qemu-img check`, which reads the disk's tables, for each confirmation and revert.

**Test.** `test_no_copy_is_erased_for_one_that_has_lost_its_disk` and the one after it in `tests/compute/test_erasing_last.py`, and
`test_a_record_is_no_proof_of_a_disk` in `tests/agent/test_interrupted_steps.py`.
