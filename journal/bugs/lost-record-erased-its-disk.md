# A guest whose record was lost was erased, and one whose directory was lost ran on

**Found by** a model, testing real guests on real processes.

**How it showed.** A running guest's `guest.json` was moved away, and its agent restarted. The agent killed the guest and erased its only disk.
With the whole directory moved away, the server went to ERROR and was deleted, but its QEMU ran on beside a new server with its room and address.

**Cause.** The agent took any directory with no record for half made or half removed. And it found its guests only by their directories.

**Fix.** A directory is marked as rubbish before its first disk is made, and again as its record is removed. Only that mark lets the agent erase a disk unasked.
The spare file that a record keeps for a full disk now holds the same record, so a lost one is made again. With neither, the guest loses its power and its directory is moved
into `unrecorded/`. At its start the agent also cuts the power of each of its host's domains that has no record, since the site is about to free what it holds.

**Cost.** A directory that 0.5.0 left half made has no mark, so it too stays in `unrecorded/` until an operator removes it. The host's room does not count what is there.

**Test.** `test_a_guest_whose_record_is_lost_stays_as_it_was` and the three after it in `tests/agent/test_interrupted_steps.py`.
