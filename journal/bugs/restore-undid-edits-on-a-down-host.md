# A restore undid the edits that a down host had missed

**Found by** a model, testing restores on real processes.

**How it showed.** A server's agent was stopped. Its tenant locked and renamed it, and took it out of an open security group. A restore 25 s later undid all three, though three other hosts had been up.

**Cause.** An edit went only to the server's own host.

**Fix.** It now also [goes to three hosts as a note](../design/notes-for-a-restore.md). If a note comes back before its server, the site stores it until the server does.

**Cost.** The leader encodes the server's record once more for each edit, and reads every server, in slices, when it begins to lead. A stored note whose server never comes back is not swept.

**Test.** `test_a_restore_keeps_the_edits_that_a_down_host_missed` in `tests/compute/test_what_no_host_keeps.py`.
