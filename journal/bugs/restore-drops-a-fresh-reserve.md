# A region's restore dropped a reserve that had just been confirmed

**Found by** `test_a_restored_region_has_its_latest_reserves`, when an unrelated change moved the simulator's schedule.

**How it showed.** A reserve of 12 in a limit of 20 got 200, and its region lost its disks at once. After the restore another site
launched 20. A reserve that had just been deleted came back in the same way.

**Cause.** A restored ledger takes its reserves from [the copies of the project's record](restored-ledger.md). The 200 waited only
for the ledger's notice to the site. The record travels by the feed, which pauses for 0.4 s after each batch, so no other group had it yet.

**Fix.** `directory/copied.py`. A change of a reserve is confirmed only once a group that
[a restore believes](restore-undoes-what-others-hold.md) has the region's log that far: any other region, or any site where one of
the region's nodes stands. Any one will do, so a cut site stops nothing. If none has it in time, the answer is 504.

| not taken | why |
|---|---|
| Take the reserve back from its site | A stolen site's key could reserve every project's limit, and a cut site would bring back a deleted reserve. |
| Wait for the copy at the reserve's site | A restore does not believe most sites without the operator, and a cut site's reserve could not be deleted. |

Limits [followed](restore-drops-a-fresh-limit.md).

At first, any group of 0.5.0 passed for a copy, as it did not know the question. Regions are now asked one that 0.5.0 answers too. A site of 0.5.0
cannot say, so the site that took the request stands in for it, as it does for the directory's changes.

The operator's command holds no copy, and at first skipped the wait in a fleet of one region whose nodes all stand at sites of 0.5.0 (found by a model, reading
the code). It now fails there, saying that the change is recorded and takes effect. Upgrade one of those sites first, or use the API.

**Cost.** Setting or deleting a reserve makes at least two more calls, and may wait out the feed's pause. In `tests/waits`, setting one
takes 7 round trips, up from 6. Any node or operator may now ask a group how far its copy of a log has got.
Launches, reads and listings are not touched.

**Tests.** Those in `tests/quota/test_restored_ledgers.py` that stall the feed.

## The reserves of a backup from 0.5.0

A ledger that comes back from the trustees takes its reserves from the project's record, so that they go back together with the limit. But
records have named reserves only since 0.6.0. Restoring an older backup with `--give-up-sites` therefore dropped every reserve. This was never released.

| Option | Verdict |
|---|---|
| Keep the trustees' reserves if the record has never named any | A project that had none at the backup would keep later ones, which may not fit its limit. |
| Complete every record before the region serves | Every new leader would read all ledgers first. |
| Complete the record from the backup's own ledger, before that is replaced or the record is logged again | Chosen (`with_quota_of`). A region that inherits such a project does the same. |

`test_a_backup_whose_records_name_no_reserves_keeps_those_of_its_ledgers` found no reserve left before the fix.
