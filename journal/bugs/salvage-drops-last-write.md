# A survivor's backup lacked its last write

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A limit was lowered from 100 to 10, and all three replicas applied it. The power failed 15 s later and
two disks were lost. After `group backup --from` the third and a restore, the limit read 100.

**Cause.** The commit index reaches the disk only with the next write, and the backup held only applied state. A restarted
replica with no leader never applies a quiet group's last entry.

**Fix.** The survivor applies the rest of its log to the copy that it sends, which is what an accepted loss keeps too.
The first version did so always, and the restore under load failed: launches that the surviving leader had never
committed came back as servers in ERROR. So a process that led the last term, and knows its commit index, sends only that.
Syncing the commit index when idle would only have shortened the window, at the price of a sync.

A survivor that was behind also got the latest name if the better backup was in another directory. The operator's directory
now remembers each group's fullest backup. Backups are compared by term and then index, as an unconfirmed tail can be long.

**Cost.** The file may hold a write whose outcome was unknown. A node of 0.5.0 cannot do this, so the command refuses it.

**Tests.** `tests/store/test_salvage.py`, and the last test of `tests/operations/test_backup_files.py`.
