# A restored region undid what only a silent site held

**Found by** a model, as the part that [an earlier fix](bug-restore-undoes-what-others-hold.md) left.

**How it showed.** A project was made while only one site could hear of it. That site was down during the region's restore. When it
returned, it was told to drop the project. A new password or a revocation went the same way.

**Cause.** A restore cannot wait for every site, and ended by telling all copies to drop whatever it had not found.

**Fix.** The region first logs a gap: the sequences that it may have lost, and the sites that were silent. Such a site sets its later
records aside in the transaction that reads the gap, and goes on with its feed (`directory/set_aside.py`). The region asks each until
it answers, is retired or is given up, believes it by the same rule as during the restore, and makes each change again
(`stragglers.py`). Meanwhile it notes which parts of which records change, and those stay (`merging.py`). So the result is as if the
lost changes had come first. The usual rules then end tokens, settle names and delete what depended on a deleted record.

| not taken | why |
|---|---|
| The site holds back its feed until it is judged | It would hear of no revocation while the operator made up their mind. |
| The later version of a whole record wins | A new email address would undo a lost disabling. |
| Compare with the record as it was restored | A role that was given and taken away since would come back. |

A model that tested this fix found three faults in it, the last by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A new project that had taken a renamed one's name came back as `NAME-ID`. | Records come in the order of their last changes, so the taker could come first. | A record whose name is taken lets go of any that another needs, and tries again after the rest. That also settles a swap. |
| A lost enabling was dropped after an edit of the user's description. | Any edit of a disabled account counted as disabling it. | A change says whether its request disabled. One from a node of 0.5.0 cannot, and still counts. |
| A lost limit was dropped if the backup's project had no copy of its limit, as in 0.5.0. | Filling in the copy counted as a change, and a merge into an absent limit gave none. | Filling in leaves no note, and the merge takes the lost limit's parts. |

**What cannot be fixed.** Until the site returns, the fleet answers as if the change had not been made. The region cannot tell a
silent site that holds a change from one that holds none, so its only other choice is to refuse until every site answers, and one
cut site would then stop all the others' changes.

**What remains.** Each has a test that is expected to fail.

- A second restore while the site is still silent loses its changes. The notes of what was
  changed between the two are lost with the region's disks, and without them a merge could undo a later revocation.
- A request since the restore that changed nothing, as it set a field to the value that it had, leaves no note, so the lost value
  wins. Disabling a user or a project is the exception.
- A credential is not brought back if its user lost a role in its project during the lost time, even one that was made afterwards.
- A site that still runs 0.5.0 when it returns sets nothing aside.

**Cost.** One kind of log entry, four kinds of record, four calls and one command. While a site is awaited, the region keeps a small
row for each directory record that changes, and asks that site every 2 s. Launches and reads are not touched.

**Tests.** `tests/operations/test_stragglers.py`, and the last in `test_going_back.py`.
