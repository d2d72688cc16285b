# One merge of dated copies

**Decision.** Every source of a page is a dated copy of some sites, and one function takes the newest of each. A search is long work like any other, an index node has one named state,
and a query has one route, which `explain` prints.

**Result.** An endpoint has one rule where it had one for each source, and pages are smaller and no later. **The package did not shrink:** it went from 4,323 lines to about 5,400, against a hope of 3,500.

## The problem

A page drew on an index, the site's mirror, a patch from its feed, forwarded writes, kept rows, reused answers and a poll of every site. Each had its own handling of age and failure.
Two wrong answers came from the seams: a `limit` hid that a cut site was guessing, and a site that had never served was named.

## What went, and what came

| gone | in its place |
|---|---|
| Five ways to put a page together | `merge`, over copies and notes |
| A poll of every site, its commit and its marks | [Arrivals and graves in the index](polls-from-the-index.md) |
| Tombstones | The graves |
| The searches' own pacer, and their estimates of cost | The runtime's long work. It rests as long as it works, so a search of many slices waits twice as long. |
| Views that decoded every change for each of 64 orders | A change is noted, and the next reader files it. A project has three. |
| Three caches in a block | One, which also looks up a group, a port's status and a project's use |
| Parts that grew with the link | [Parts over several links](listing-links.md) |
| Four tests of an index node's lateness at each caller | One state, in order of gravity |

Most of the new lines are arrivals, graves and polls. The streams' leases, hedges and failover are unchanged: [a collector that calls each site](listing-failover.md#options)
would remove them, for half as many packets again at an idle site, which is near its budget. The patch from the feed stayed too, since it is [what made a quiet page cheap](listing-cost.md).

## A page on the WAN

`python -m experiments.listing.page_wire`, at 100 simulated sites, seed 1. Each row adds to the one before.

| | 100 rows: kB; p99 | 1,000 rows: kB; p50 |
|---|---|---|
| 0.4.0 | 11.9; 103 ms | 108; 177 ms |
| Ask the nearest index node (with the new merge) | 10.5; 93 ms | 94; 154 ms |
| The endpoint hashes each `hostId` | 14.1; 35 ms | 63; 120 ms |
| Only an answer of three packets or fewer is sent twice | 7.4; 69 ms | 62; 114 ms |
| 0.4.0 and everything, on seed 62 | 12.1; 102 and 7.2; 81 | 110; 183 and 62; 121 |

I had not expected the third row. A smaller page fell under the size at which an answer is sent over both links, and took more of the WAN than before.

The hashes cost the endpoint about 60 to 120 µs a page. Stored rows are no smaller than these, and zstd's levels 3 and 5 made pages larger. The floor of 2.7 kB needs columns of fields, and
an endpoint that renders every row, at about 330 bytecodes each.

## A page at a busy site

`python -m benchmarks.roofline --only page` counts bytecodes, with the mirror's upkeep and the first rendering of each row.

| | six workers | one process (`--plain`) |
|---|---|---|
| Before | 17,024 | 10,564 |
| With graves | 21,533 | 11,262 |
| Changes are shelved only for the project that is read | 18,916 | |
| No Python for a row that is already rendered, and no digest at a worker | 15,779 | 7,648 |

The floor is 1,230, and is far off. Each worker still frames, shelves and renders every new row by itself.

A busy leader now asks its collector to follow another replica, since a round's changes had stopped it for up to 18 ms. The gain was not measured.
