# A region's restore dropped a limit that had just been confirmed

**Found by** a model, reading the code after [the same bug in reserves](restore-drops-a-fresh-reserve.md). It showed in the simulator.

**How it showed.** A limit was lowered from 10 to 3 with 200, and its region was restored at once. The project then launched 10.

**Cause.** The 200 waited for the sites to give up rights, but not for any group to copy the project's record.

**Fix.** Limits and reserves end with the same step, `Inquirer.await_copy`.

The wait for reserves had a gap of its own. A region that is restored during it logs everything again under higher numbers, so a copy of
that log passed for a copy of the change, and a deletion that was lost got 204. The step now reads the ledger again at its end, and gives 504 if
the region was restored.

| a region's other writes | why they need no such wait |
|---|---|
| Users, projects, passwords, revocations, flavors and the rest of the directory | The site that answers has first stored the change, and a restore drops what a site holds only on the operator's word. |
| The fleet map | The operator's directory has it. |
| A site's opening; an affinity group's pin; rights | The sites give them again after a restore. |

A key's claim was forgotten too, and is [now given again](restore-forgets-claims.md).

**Cost.** Setting a limit makes at least three more calls, and may wait out the feed's pause of 0.4 s. In `tests/waits`, where the nearer copies are frozen, it takes 8 round
trips, up from 1. A lower limit takes 11, up from 6, and a reserve 9, up from 7. A limit's row there now waits for the regions, and a reserve's for a site that houses its region, where each waited for one region: the copy may be at any other region, or at a site that houses this one's nodes. While no such group can copy, a limit gets 504, though it takes effect.

**Tests.** Those in `tests/quota/test_restored_ledgers.py` that stall the feed.
