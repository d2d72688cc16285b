# An evacuation trusted a fence that came with a backup

**Found by** a model, testing restores on real processes.

**How it showed.** A backup had an unconfirmed move, whose new host was fenced. That fence was then lifted, the move was
confirmed, and the former host died. After a restore, `host evacuate` of the dead host erased the running guest on the new
one, built a blank one elsewhere, and exited with 0.

**Cause.** The evacuation asked whether the new host was `fenced`, and not whether it had been fenced since the restore.

**Fix.** It asks `is_declared_off`, and so keeps the copy on the new host. `Progress.evacuate` refuses if either end of a
move has only the backup's fence. Two more places took that fence as proof: `remove-guest` freed a guest's room and quota
before its host had removed it, and an affinity group's members on such a host did not bind the others. The remaining uses
of `fenced` refuse more, only report, or come after a check that every host is heard or declared off.

**Cost.** After a restore, a group with members on such a host can move nowhere else until that fence is given again.

**Tests.** The three `test_a_fence_in_the_backup_` tests on a move's new end, an unknown guest and an affinity group, in
`tests/compute/test_restored_guests.py`.
