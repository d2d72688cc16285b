# A server that moved since the backup ran twice, or gave its address away

Found by models, testing real guests and the operator's tools. After a backup, a drain and a restore, each drained server
read ERROR while its guest ran on as unknown. A hard reboot then made a blank twin, and a delete freed the running
guest's address.

**Cause.** A guest with no claim on its host was adopted as unknown, with no look for its server.

**Fix.** The record [follows the newest copy](restore-erases-live-disk.md). That holds too for a server that was both
made and evacuated since the backup, which leaves two guests and no record. Of two guests with one address, the younger
keeps it, since it can have got it only after the older was deleted, unless the older has been used since the restore. The
other is stopped.

**Cost.** A restore may now stop a guest, though only a superseded copy or one whose address another has. Each unknown
guest costs one look-up at each of the site's hosts.

**Test.** `tests/compute/test_restored_guests.py`, and the `guests` scenario.
