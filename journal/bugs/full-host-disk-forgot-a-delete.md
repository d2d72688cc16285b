# A host whose disk had been full forgot a delete

**Fixed.** Found by a model, testing full disks on real processes.

A host's disk was full at a delete, and then had room again. Its agent was restarted, and its site restored. The server came back, and a report that said it was complete billed it as running.

The agent tried a refused save again only with the next delete, and a new process knew of no hole. It now tries every second, for deletes and keepsakes, and every 2 s for the revision that it has seen.
It tells the leader while a delete is unsaved, so other hosts get it. An empty file, which a full disk can usually still make, tells a later process that some were lost. The
site's usage then has a gap, even if another host had them.

Tests: `test_refused_saves_are_tried_again_and_a_lost_one_shows` and `test_other_hosts_keep_a_delete_that_its_own_did_not_save` in `tests/compute/test_recalled_deletes.py`.
