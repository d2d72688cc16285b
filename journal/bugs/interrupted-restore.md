# An interrupted restore could not be finished

**Found by** a model, testing the operator's tools on real processes. The second half was known from
[interrupted repairs](../design/interrupted-repairs.md), where the remedy was a message.

**How it showed.** A region's restore was interrupted while its nodes restarted. Run again, it said that the region was
serving, and `fleet publish` had nothing to do. A revoked node's token then worked, and listings waited for a retired site.
With `--discard-current`, the second run restored again, and dropped what had been acknowledged in between.

**Cause.** Publishing the map was the command's last step, and nothing recorded that it was owed, or that the restore had
taken effect.

**Fix.** The region now [logs the map itself](accepted-loss-skips-restore-steps.md), so nothing is undone while the
command is away. Before any replica may restore, the command notes the backup's hash and the revision in the operator's
directory (`node/repair/logbook.py`). A run with the same backup then only finishes, unless most disks have been lost again.

`fleet publish` now compares the regions' map with the register, and sends whatever they have in an older version.

The logbook also keeps each group's last revision. Two restores used to be ordered by the clock alone when no disk
survived between them, and with a clock that had gone back the second would begin below the first.

**Cost.** To restore the same file anew after an interruption takes two runs. The first says that it only finished. A run
from another copy of the operator's directory does not know of the first.

**Tests.** `test_no_copy_hears_of_a_revoked_node_as_a_member_though_the_command_dies`, the two tests of an interrupted
restore, and `test_a_later_restore_is_later_although_the_clocks_have_gone_back`, in `tests/operations/test_going_back.py`.
