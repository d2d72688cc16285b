# A restore ends a move that was not yet confirmed

**Fixed** since, as [a site replays its archive](../design/replaying.md). Found by a model, reading the code. The simulator shows it.

A server was migrated after its site's backup, and awaited confirmation. After the restore it was ACTIVE on its new host, and a revert got 409. The former disk was kept as a guest with no record,
which `skerry doctor` names. A move that the backup has is not affected. The manual says so.

**Cause.** `follow` in `compute/steps/found.py` puts a server at rest on its newest guest, and sets every other copy aside. The keepsake has the move, but each host is compared alone.

**Not built.** Once both hosts are heard, the copy could become the move's source again. That also starts the timer which erases it, so the site must be sure that neither end has changed.

**Test.** `test_a_move_that_began_after_the_backup_can_still_be_reverted` in `tests/compute/test_open_restores.py` passes now.
