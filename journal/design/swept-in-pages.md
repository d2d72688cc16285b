# A copy sweeps out missed deletions a range of keys at a time

**Decision.** A copy that has missed trimmed deletions is sent the survivors of one range of the store's keys at a time. It looks for the others in
slices, and drops 100 in each transaction. The end of a region's restore starts the same sweep, so the separate purge is gone.

**Result.** At 50,000 projects, the longest turn of any loop after a long cut fell from 2,503 ms to 10 ms. The site takes longer to
become level: 8.5 s against 3.0. A region's restore still misses the target of 20 ms.

## The problem

Regions forget deletions after 15 to 30 minutes. A site that had been cut for longer decoded the whole directory once for each region, in one
transaction. With 15 regions that took 0.95 s at 5,000 projects, and elections begin after 0.6 s, so the site deposed one leader after another.
Reading for the same shape found more:

| Step | It read | Now |
|---|---|---|
| A source lists survivors | A whole log | 1,000 records in a read. A poll adds 9,000 more in slices. |
| A site gives a restored region its log back | The directory, for each batch of 500 | Once, in slices |
| A restored region claims its names again | The directory, for each transaction | Once, in slices |
| A region's new leader wakes its ledgers | Every ledger and project | In slices |
| Staging an image, and a site's forecast for a cut | Every tenant's images | Indexes in memory |
| Deleting a user or project | All of its grants | The first 5,000. The rest are inert. |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One scan for all regions | It is still one step that grows with the directory, and so is the source's list. |
| Pages of survivors by sequence | They must be stored until the last has come. A record whose entry moves between two sources' pages would be dropped while it lives. |
| An index of records by origin and sequence | Stored copies lack it, and every change at every site would pay for it. |
| **Pages by key** | Chosen. Each is true by itself, so the only state is one key, and one page serves every region's log. |

A leader of 0.6.0 would take a page for the whole list, and drop everything else. So the node that reads a page does the sweep, and sends its
leader only the records to drop.

## The bound

`Homes` counts the rows that each transaction or read scans, and reports one that passes 10,000 as a bug. That fails any simulated test. In
production it is logged and counted, and the transaction stands: a refusal would turn a slow step into one that can never be done. Look-ups by
key, and code outside transactions, are not counted. `tests/directory/test_large_directory.py` lowers the bound to 200.

## Figures

`python -m benchmarks.large_directory` has 50,000 projects, 250,000 records, three regions and six sites. It runs in the simulator, with work taking
its real CPU time and the collector off. Each column is one run, on a busy shared machine. The changes were measured only together.

| | Before (`c003c43`): longest turn | level after | After: longest turn | level after |
|---|---|---|---|---|
| A cut that outlasts a trim | 2,503 ms | 3.0 s | 10 ms | 8.5 s |
| A site's restore | 2 ms | 1.2 s | 7 ms | 1.2 s |
| A region's restore | 2,779 ms | 77 s | 55 ms | 94 s |

The 55 ms merged the region's ledgers. Two other nodes had turns of 32 and 24 ms inside the store, which we did not trace.

**The cost.** Directory changes through a site get 504 while it sweeps. Each slice rests for as long as it ran, and the source and the reader take turns, so overlapping those two should
nearly halve the time.

## Access during a sweep

At first a site honoured a deleted user's token until its sweep reached that user, which broke the promise of 5 s. Now a copy that has missed a trimmed
deletion is not level, so a region judges its tokens and logins (`directory/missed_deletions.py`). Lists that need the site's own copy wait up to 5 s,
and then get 503.

| Option | Why not |
|---|---|
| Never trim deletions that end access (not built) | Tenants make and delete credentials and trusts without end. |
| Count every sweep (not built) | A region's reboot starts one at every copy, which would leave no judge. So each batch names its source's last trimmed deletion apart from its floor. |
| Serve again once the sweep makes no headway | A site whose region was cut with it makes none until that region has swept, and let the deleted user in. |
| **Serve again once no region that is past those deletions answers** | Chosen. A second cut delays requests by up to 4 s. |
