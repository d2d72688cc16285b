# A restore reused the numbers of instructions

Found by a model, testing real guests. A guest that was evacuated after a restore started again on its old host, and an
acknowledged rebuild was skipped.

**Cause.** Generations went on from the backup's. The old guest outranked its own tombstone, and the hypervisor took the
rebuild's number for one that it had obeyed.

**Fix.** Every instruction is numbered above the restore's revision (`claims.next_generation`), which is above all that was
forgotten. Agents of 0.5.0 obey such numbers. This alone would be harmful, as a step on a stale copy would make it the
newest, so no step starts until every host is heard or fenced anew.

**Cost.** Generations in `guests.jsonl` are large numbers after a restore.

**Test.** `test_a_guest_that_is_evacuated_after_a_restore_is_erased_when_its_host_returns` and
`test_no_step_starts_on_a_guest_whose_host_has_yet_to_be_heard` in `tests/compute/test_restored_guests.py`.
