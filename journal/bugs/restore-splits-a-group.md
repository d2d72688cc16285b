# An affinity group that a restore left on two hosts could not be joined

**Superseded in part.** A restore now [fences that host again](../design/keepsakes.md#fences). This entry holds for hosts that have no records.

**Found by** a model, reading the code. It showed in the simulator.

**How it showed.** A host was fenced, and two of a group's four members were evacuated. The site was then restored to a time before the fence, and the host came
back. The group ran on two hosts that were both in service, and nothing said so. No member could migrate, so the only way to join them was an evacuation, which loses disks.

**Cause.** A member could go only to the one host that had all the others.

**Fix.** A member that has a working host may move to any host of its group. `skerry doctor` names the group as `split_group`, and it takes no new member until it is joined.

**Not taken.** The guests are on two hosts before the restore too, if the fenced host returns. Nothing can join them without stopping one, which a restore must not do.
Putting the fence back would need a guess at which host had it, would block other tenants' servers there, and would again leave only evacuation.

A member that was launched after the backup binds no group, by design. It is a guest with no record, which no call can make a server again, and its group does not list it.

**Cost.** None.

**Tests.** The last two in `tests/compute/test_restored_groups.py`. The very last, which asks for one host without an operator, is expected to fail.
