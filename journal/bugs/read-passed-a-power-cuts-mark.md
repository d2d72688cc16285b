# A read that waited for a leader got 404 from disks that had gone back

**Fixed.** Found by a model that had not written the code, on real processes. 0.8.0 has it too.

All of a site's disks were rolled back, and its nodes rebooted. A read that was already waiting got 404 for a live server.

**Cause.** A new leader marks the site as in doubt with its first write. Reads were confirmed one entry sooner, by its election.

**Fix.** After a power cut, a site's replica answers no read until it has applied a write of the new leader. That covers every kind of record, and API workers.

**Test.** `test_no_read_that_waits_for_the_leader_gets_404_from_disks_that_went_back` in `tests/archive/test_replay.py`.
