# Usage that is exact and bounded

**Decision.** A site writes one small row when a server is deleted or changes its flavor. Past 20,000 rows it adds the
oldest into sums by period. A report asks every site, and is exact or refused.

## The problem

An operator could not bill. At the peak, 2,000 servers a second are deleted, which is 576,000 a day at the mean site and
400 times its living servers. The store is in memory, so a row for each cannot stay.

## Options

Only the chosen ones were built, so the others have arithmetic and no measurement.

| Question | Chosen | Not chosen |
|---|---|---|
| Where ended use is written | A table by project | The ring of 10,000 deletions that polls use costs no write. But it has no resizes, a report would decode all of it at each site, and a busy site overwrites it in 20 s. |
| What a sum holds | The starts and ends in its period, as a change of size and that change times its time | The use within each period would make one year-old server write thousands of sums. This way it writes two. |
| A bound inside a sum | 400, which names the bounds that work | Sharing the sum out is an estimate. Widening the period counts an hour twice in two adjacent bills, and `openstack usage list` prints the dates that it asked for. |
| Totals and pages | All on the first page | With Nova's totals for each page, a client that does not page bills 1,000 servers. A line that became a sum between two pages would also be lost. |
| Whom to ask | Every site | A list of a project's sites at its region would be late, or be a write before its first launch there. |

A region does know who has used each of its sites, about 2 s late. That only decides whether a silent site refuses the
report or is merely counted. The listing index covers most of those 2 s.

## What went wrong

Megabytes times milliseconds pass 64 bits on a large site, where MessagePack would have stopped the leader. Sums are
stored as text.

## Figures

A launch and its delete took 1,464 calls of Skerry's Python functions before `a7b6143`, and 1,477 with it. That counts
every process of a simulated fleet of three sites, over 200 servers. The commits of images and of pins added at most one each.
At `51257a0`, a project's report took a median of 35 ms with 10 servers and 187 ms with 10,000 (`tenant_routes.py`, five calls).

## Left open

Asking every site costs each one a small read for each report. That will not do for 5,000 sites behind Horizon's first
page. The regions' lists of users are the way to ask fewer.
