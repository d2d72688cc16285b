# A removed host takes its servers' deletes with it

**Open.** Found by a model, testing the operator's tools on real processes.

After a backup, one server of a host was deleted. The host was drained of another, and removed. Then the site was restored, with all its remaining hosts up.
The site awaited the removed host. Once that was fenced and evacuated, as the doctor advises, the deleted server was ACTIVE again.

The advice then went in a circle. `skerry host evacuate` exited with 0, but `skerry host remove` refused with "Drain or evacuate it first", as the host still had the drained server's former copy as an unknown guest.
The manual gives `skerry host remove-guest` for such a guest.

**Cause.** Only a server's own host keeps its delete, and `host remove` revokes that host without handing its notes on. The removal itself is not done again after a restore.

**No fix has been tried.** A removal could go to three hosts as a note. A host was empty when it was removed, so each server that the backup has there, and that no other host shows, was deleted.

**Test.** `test_a_server_stays_deleted_whatever_became_of_its_host` in `tests/compute/test_removed_host_in_a_restore.py` has a case that is expected to fail.
