# A removed host brought a deleted port back

**Found by** a model, testing [the return of fenced hosts' ports](restore-undoes-what-no-host-was-told.md) on real processes. No release had it.

**How it showed.** After a restore, a dead host was fenced and removed, and a tenant deleted a port that was newer than the backup. When the host rejoined with its data, the port was there again.

**Cause.** The site forgot a port's deletion once it had no unheard host, and then believed any late note. A removed host is not counted, but may return.

**Fix.** The deletion of a port or floating address that may be older than the latest restore is kept for good.

**Cost.** One small row for each of those, and for those made in the hour after the restore.

**Test.** `test_a_removed_host_that_returns_brings_no_deleted_port_back` in `tests/networks/test_notes_of_ports.py`.
