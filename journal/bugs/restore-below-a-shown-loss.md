# A restore began below an earlier loss, and so did not count as one

**Superseded in part.** What remained is fixed for a site. Each leader of a restored site asks its region for the last revision that it was told, and if that is higher than its own, leaps past it as after a loss. A region that is restored below its own loss learns of it from its trustees, and leaps too. `tests/quota/test_restore_below_a_loss.py` tries that, also with every site rebooted.

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A group noticed a loss while its clocks were fast. They were put right, and the group was later restored from an ordinary backup.
A site then launched while a host with unknown guests was silent. A region forgot a confirmed limit and recounted nothing, and 17 guests ran under a limit of 11.

**Cause.** Everything tells a restore by a rise of `restored_at`. A restore or a vouch picks a number past the clock, and past every term and index that it knows.
A loss that the group noticed by itself made only the revision leap, by the leader's clock, and left no trace in those.

**Fix.** The term leaps with the revision (`Raft.admit_loss`), as it does at a restore or a vouch. Every later backup and every replica's status has that term.

**What remains.** A backup from before the loss, restored when no replica is left that knows the term, and before the true time has reached the fast clock's.
The restored site still waits for its hosts. But quota stays stuck, probably because the ledger remembers the higher number.
In the simulator, a minute after such a restore, a project with 10 guests under a limit of 12 got 503 at each of the three sites that were tried. With right clocks it reached its limit.
In another run the 503 still came eleven minutes after the restore.
No fix was tried. The restore would have to ask the regions for the highest number that they have seen, and one that is cut cannot say.
A region that is restored below its own loss was not tried.

**Cost.** None: the leader stepped down in any case.

**Test.** `tests/compute/test_restore_after_a_loss.py`. What remains is an expected failure in `tests/quota/test_restore_below_a_loss.py`.
