# After a restore, a confirmation erased a server's only live disk

Found by a model, testing real guests. A backup caught a move that awaited confirmation. The guest later went back to its
first host, by an evacuation or a second move. After the restore, the tenant's confirmation or the timer erased it.

**Cause.** The site compared one host's claim with one guest, and ended a move only if a guest was missing. A newer guest
on the source only raised the record's generation, so the removal outranked it.

**Fix.** A guest belongs to the server of its id, on any host, and the copy with the highest generation is the server
(`compute/restores/reconcile.py`). Other copies are stopped and kept until `skerry host remove-guest`. A backup's tasks are
dropped, except deletes, and no step starts until every host is heard or fenced anew. `restored_tasks.py`, which tried to
carry each kind of task on, is gone.

**Failed tries.** Stopping a spare copy with a new instruction made it the newest, so it is stopped under its own
generation. Failing a backup's task at a fence gave new instructions, so the task is dropped.

**Cost.** One silent host means 503 for every step but a delete at a restored site, until it is fenced. A move that the
backup caught half done can end SHUTOFF at its source. A move made after the backup cannot be reverted, and its spare copy
holds room and quota.

**Test.** `tests/compute/test_restored_guests.py`, and the `guests` scenario, which 0.5.0 fails on 17 of its first 60 seeds.
