# A restored region undid what only a silent site held

**Superseded** by [a directory change is confirmed only once a restore is sure to find it](../design/confirm-once-copied.md).

**Found by** a model, as the part that [an earlier fix](restore-undoes-what-others-hold.md) left.

**How it showed.** A project was made while only one site could hear of it. That site was down during the region's restore. When it
returned, it was told to drop the project. A new password or a revocation went the same way.

**Cause.** A restore cannot wait for every site, and ended by telling all copies to drop whatever it had not found.

**Fix.** The region first notes a gap: the sequences that it may have lost, and the sites that were silent. Such a site sets its later
records aside in the transaction that reads of the gap, and goes on with its feed (`directory/set_aside.py`). The region asks each until
it answers, is retired or is given up, believes it by the same rule as during the restore, and makes each change again
(`stragglers.py`). Meanwhile each record carries the sequence at which each of its parts was last set (`stamps.py`), and of two versions
of a part the later wins (`merging.py`). The usual rules then end tokens, settle names and delete what depended on a deleted record.

| not taken | why |
|---|---|
| The site holds back its feed until it is judged | It would hear of no revocation while the operator made up their mind. |
| The later version of a whole record wins | A new email address would undo a lost disabling. |
| Compare with the record as it was restored | A role that was given and taken away since would come back. |

A model that tested this fix found three faults in it, the last by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A new project that had taken a renamed one's name came back as `NAME-ID`. | Records come in the order of their last changes, so the taker could come first. | A record whose name is taken lets go of any that another needs, and tries again after the rest. That also settles a swap. |
| A lost enabling was dropped after an edit of the user's description. | Any edit of a disabled account counted as disabling it. | A change says which parts its request set. |
| A lost limit was dropped if the backup's project had no copy of its limit, as in 0.5.0. | Filling in the copy counted as a change, and a merge into an absent limit gave none. | Filling in leaves no stamp, and the merge takes the lost limit's parts. |

**What cannot be fixed.** Until the site returns, the fleet answers as if the change had not been made. The region cannot tell a
silent site that holds a change from one that holds none, so its only other choice is to refuse until every site answers, and one
cut site would then stop all the others' changes.

## The first form left four more

It kept the gap, and notes of what had changed since, in the region's own store. A model found these by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A second restore, while the site was still silent, lost its changes. | The gap and the notes went with the region's disks. | The gaps travel with every batch of the log, the stamps inside the records, and a deleted record leaves a `Deletion`. So a restore takes them back like the rest. A site that alone heard of a restore gives that gap back too. |
| A field that was since set to the value that it had took the lost value. | Only a difference left a note. | A request names the parts that it sets. An edit through a node of 0.5.0 cannot, and is refused meanwhile. Such a node can still make, delete and revoke. |
| A credential that was made after a lost demotion stayed lost. | The demotion was made again at the present, to end the tokens that were issued meanwhile, and so came after every credential. | A grant keeps when the role was first lost. A later credential lives if its role is still held. |
| A site that returned on 0.5.0 dropped its changes. | It sets nothing aside, and has no call that reads its records. | No region gives that log to a copy that ends in a gap and does not say that it sets aside. A new follower's batch is refused by an old leader. |

| not taken | why |
|---|---|
| Log the notes as records of their own | A batch or a preview can part a record from its note, and 0.5.0 stores no kind that it does not know. It does keep a field. `Deletion`s are logged again once such a site is upgraded. |
| Log the gap as an entry, as at first | A log keeps only an entry's last change, so a gap that changed would come after the records that it must precede. |

## What clashed with later changes

A model found the first four by testing the operator's tools, and the last by reading. Their tests are in `test_taken_back.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A lowered limit stayed lost, and was passed, if more than it had been reserved since. | It was refused like a new request, and with it the project's other limits and reserves. | A lost one is not refused. The ledger already copes with reserves past its limit. |
| An affinity group that came back was split over two sites. | While it was missing, its region swept its pin away as a deleted group's, and its site ignored its policy. | An absent record counts as deleted only if it cannot return (`log.may_return`). |
| Giving a lost role again ended the lost credentials. | A new grant was read as a lost role, and any edit of `enabled` as a disabling. | Each has a stamp of its own. |
| A user had two credentials of one name. | The name was checked only when the credential was first stored. | It is checked at each attempt. |
| A lost disabling was dropped if both versions' tags did not fit together. | The merged record was invalid. | The lost tags that do not fit are left out. |
| With two regions restored, a credential was dropped if its user's region asked first. | Its grant was absent there, and was taken for deleted. | Another region's grant counts as deleted only once that region's copy can show it. |

**Cost.** Four kinds of record, a field in each directory record, five calls and one command. While a site is awaited, the region asks it
every 2 s, every group keeps a small row for each record that is deleted, and each record of that region carries its stamps. They stay
until its next change after that. A site on 0.5.0 that holds lost changes is as if cut from that region's directory until it is upgraded
or given up. Launches and reads are not touched.

**Tests.** `tests/operations/test_stragglers.py` and `test_second_restores.py`, `test_two_restored_regions.py`, and the last in `test_going_back.py`.
