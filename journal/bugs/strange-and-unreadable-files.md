# A replica deleted another group's snapshot, and stopped at a read error

**Found by** models, testing the store on real processes.

**How it showed.** With another site's snapshot in its directory, a node called its disk damaged, recovered, and deleted the
file. With a log that gave EIO, it exited at every start, naming no file.

**Cause.** Only the newest log's label was checked, and only a bad checksum counted as damage.

**Fix.** At start, the label and format of every log and snapshot are checked, and a strange one stops the node. EIO, EBADMSG
and EUCLEAN count as damage.

That alone would have been worse than the bug. A read error may pass, and may strike every replica at once, and each would then
have hidden its good files behind a new, empty log. So an empty log gives way to the generation before it once that can be read.
The disk still counts as damaged, as it has forgotten what was promised in between.

**Cost.** One short read for each file at start. If a passing read error strikes most of a group at one start, its nodes must be
restarted and it then needs `group vouch --accept-loss`, where a restart used to be enough.

**Test.** `tests/store/test_strange_files.py`.
