# A restored set deleted a locked server

**Fixed.** Found by a model, testing restores on real processes.

A set's server was locked after the backup, and its host was off at the restore and was fenced. The set deleted the server, and the host erased its disk on returning.

The set took the backup's word that the server was not locked. It now treats a member as silent while an unheard host may have a later record of it: it gets a
stand-in, and no repair, roll or lowered count deletes it. The cost is that such a set is not whole until that host returns or is evacuated.
A rescue for `HA_Enabled` read the backup's metadata in the same way, and now waits too. That was found by reading, and has no test.

Test: `tests/compute/sets/test_restored_locks.py`.
