# A rebooted region waited for a site that its projects never used

This is fixed, and was never released. A region now [deposits what it gives out](../design/deposits.md) with five sites, and takes it back from any four.

A reboot of most of a region's machines together counts as a loss, because disks that went back could otherwise pay quota
twice. The region then recounts, and waits for every site that has served. We accepted that as a rare cost. It is not
rare enough, since a large fleet always has one site cut.

`verification/one_machine` with seed 414460259 showed it at `284c359`. After its fault "lose region", 355 limits, the key claims
and the affinity pins all waited for the one site that the run keeps cut. The run was stopped after five minutes in its last
step, which fills each quota again.

There were two ways out. Without `take_blackouts_for_losses`, a majority that goes back across a reboot is again not noticed,
as in 0.6.0. The better way is for another group to store each mint before it counts, so that a recount need not wait for
silent sites. `tests/compute/test_rebooted_regions.py` showed the wait with a keyed launch.

## A second stall in the same step

With that fixed, the same seed on a badly overloaded machine stalled there again, for three projects and with no region lost. Backups of every group showed
the same thing for each. A site had given rights back to the ledger, that statement was lost, and the ledger had no account for the site, which had only ever been paid by other sites.
A census that misses rights has payments and the ledger's notices sent again, but not that statement, so only a recount of every site would have found them.
A site that has burnt anything now answers such a census with its statement too (`tests/quota/test_lost_payments.py`).
