# A guest was started on a disk that had gone half of the way back

**Found by** a model, testing real guests on real processes.

**How it showed.** A resize on one host grew a disk, the host's file system filled up, and the tenant reverted. The revert failed, and the guest ran on with its
new flavor. What it had written past the old size was gone, and the rest had not gone back. The hard reboot that cleared the ERROR deleted the snapshot.

**Cause.** `qemu-img snapshot -a` first discards what lies past the old size, and can stop there. The agent judged by the disk's size, which had not changed yet.

**Fix.** A file in the guest's directory marks the disk from before that command until after it. A marked disk never starts. Every step but a rebuild first
finishes the revert, or fails. A revert that leaves the mark has taken effect, so the server shows its old flavor.

**Not taken.** Checking for room first. An I/O error, a timeout or a power cut stops the command too.

**Cost.** Such a guest stays off until its host has room and it is rebooted. Its disk then has the old contents at the larger size.

**Test.** `test_a_revert_that_fails_halfway_through_its_disk_only_goes_forward` in `tests/agent/test_interrupted_steps.py`.
