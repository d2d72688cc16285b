# Five doubts that 0.5.0's records left

A model read these in the journal and the code, and later tried each. None needed a change.

| Doubt | What was tried | Verdict |
|---|---|---|
| A recount skips a new site that its ledger's map lacks, and mints its rights again. | In the simulator, the ledger's region was kept from hearing of a new site. The site was asked for servers, and then the neighbour that held the rights was restored, or retired. | Not reproduced. The site got no rights and answered 503. It did so also without the [opening](unbuilt-sites.md), as for a site of 0.4.0, since the ledger does not answer a site that it does not know. `tests/quota/test_unbuilt_sites.py` has the cases in which it does know it. |
| The fix for [failed syncs](failed-syncs.md) never met a real fault, and the log's thread has since moved to C. | A real follower ran with a preloaded `pwrite` that wrote its bytes and then returned `EIO`. It was killed and started again, and was then needed for a write. | Held in three runs: every byte whose write had failed was written again, and a write during the fault got 504. A real bad block is still untried. |
| A guest that panics without `pvpanic` stays `ACTIVE`. | Its test, under QEMU. | Reproduced. It is [open](../bugs/unreported-panic.md). |
| A transaction fails on a debt in rights, or on a host that lacks room. | 40 new `fleet` seeds from 4200000, and 56 `quota` seeds from 4100000. The simulator fails on any such error. | Not reproduced. These are last guards, which drop the transaction and give 503. |
| An interrupted restore leaves its group stopped, and `vouch` then exits with 1. | On real processes, one replica of a site died before its order to restore, and `vouch` was run. | As designed. The site refuses until the restore is run again, which `group status` says. After `vouch` the other two served, and it exited with 1 after 120 s as the third was still stopped, naming the command that then finished the restore. |

With a lab's relays, `fleet status` reaches no node from a machine outside the lab. That was not tried again, and concerns no installed fleet.
