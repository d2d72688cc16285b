# A full index in each region

*Its copy in every region is superseded by [A fixed number of copies](listing-copies.md).*

**Decision.** Index nodes hold every server of the fleet. Following demand, and asking every site, both lost.

**Result.** At 300 simulated sites a page takes 31 ms at the median and 143 to 148 at p99. The others' p99 was over a
second, and neither keeps all of a cut site's rows.

## The problem

A tenant's servers lie at up to 300 sites, and its first page must take under 50 ms at the median
and 300 ms at p99. The far sites are 250 ms away, so something has to be brought near beforehand.
The question was how much.

## Three designs on one load

All three ran in the simulator at full size: 300 sites, 400,000 servers, 8,000 changes a second,
1% loss. The commands, and what the simulation leaves out, are in `experiments/listing/`. One run
each, on seed 1, before the change under "The hottest site" below. The machine was shared, and CPU
figures for the same work varied by up to twice, so compare their sizes and not their digits.

| | Full index | Index on demand | Ask every site |
|---|---|---|---|
| Pages a second | 2,000 | 2,000 | 40 |
| Page p50 / p99 | 31 / 297 ms | 31 / 1,184 ms | 508 / 1,098 ms |
| Age p99 | 1,191 ms | 1,677 ms | 0 |
| Rows at an index node | 406,000 | 298,000 | none |
| Cores, changes alone | 2.2 | 1.4 | 0 |
| Cores, with the pages | 7.4 | 6.1 | 1.7 for 40 pages/s; about 80 at 2,000 (extrapolated) |
| WAN, with the pages | 239 Mbit/s | 226 Mbit/s | 101 Mbit/s for 40 pages/s |
| Largest tenant (44,000), p50 | 26 ms | 26 ms | 556 ms, and 133 ms of CPU |
| A deep page of it, p50 | 26 ms | 26 ms | 554 ms |
| By name / by status, p50 | 30 / 26 ms | 26 / 26 ms | 556 / 556 ms |
| Every project, first time | 2 s of CPU to sort | no answer for 40 s or more | 671 ms, and 833 ms of CPU |
| A cut site's servers | kept | only for projects followed before the cut | missing |

**Asking every site** waits for the slowest of many lossy links, so even its median pays for a
loss. It also cannot list a cut site's servers, and clients read absence as deletion.

**Following demand** looked like the design that scales, and I expected it to hold a small part of
the rows. It held 73%: most rows belong to large tenants, and those are listed everywhere. The
small tenants that it leaves out made 1,279 pages wait for a fetch from 14 regions, over 3% of all
pages, so they set the p99. It saved about a third of the cost of the changes, and it has no repair
or failover yet.

**The full index** is the only one that meets the latency targets and keeps a cut site's rows. Its
price is that each node's work grows with the fleet: at 1,000 sites, about 3.3 times as much for
each site (extrapolated, not run).

## The hottest site

On a second seed the full index's p99 was 653 ms. The hottest site asks for about 90 pages a second
of 7 kB each, which is all that one connection carries at 1% loss. A request was repeated to the
other index node after 120 ms, which hides a lost packet on a quiet link and doubles the load on a
full one. An endpoint with two requests under way now sends further ones to the less busy node, and
does not repeat them. At full size p99 went from 297 and 653 ms to 143 and 148 ms.

## What makes a page cheap

- Server ids begin with their time of creation. The default order is then the order of ids, and a
  deleted marker needs no tombstone to stay a position.
- A row is one `bytes` object, and an index node never decodes it for an unfiltered page.
- Rows sit in blocks that are dictionaries, sorted only when read. A node takes about 4,500
  coalesced changes a second and serves 67 pages, so writes had to be the cheap side.
- Other orders, and the listing of every project, are built on first use and kept for five minutes.
  Keeping the latter always would shelve each change twice at 30 nodes, for a rare reader.
- A site shelves its own servers in the same structure when it has to search them, so one search
  serves both, and a launch writes no index entry.

What a page costs on real processes, and what was done about it, is in [listing-cost.md](listing-cost.md).
