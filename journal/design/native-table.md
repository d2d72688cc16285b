# The index's rows are in a native table

**Decision.** An index node, and a site's mirror, keep their rows in a table in C. The streams, the digests and the votes stay as they were, and there is still no numbered log.

**Result.** With the traffic of 5,000 sites, a node takes 22 to 37% of a core where it took 38 to 70%. **The target of 20% is missed.** With a tenth of the sites cut it refused 66 of about 5,100 pages, where it refused 1,883.
No fleet of 5,000 real sites has run with it. [On 2,000](two-thousand-sites.md), under a load that broke down, its loops were 23% busy.

## The problem

[At 5,000 real sites](time-at-full-size.md) the index's loops were 93 to 98% busy. The simulated benchmark gave 24%, with a tenth of the rows and no sockets, disk or requests for totals.
`benchmarks/index_peak.py` now runs one real process, with a million servers, full graves, about 1,100 links, and its share of pages, polls and kept rows. That took 50% of a core here, and 79% in a cut.
It still leaves out tokens, a region member's other work and the WAN, so it says nothing of ages under loss.

## The whole

Each seed ran `--sites 5000 --periods 3 --faults` for both builds, side by side on four cores of a crowded machine. In the first three, other work also took those cores, so neither node could have a whole one.

| Seed | Loop, %: no fault | A tenth cut | Its heal | Pages refused in the cut | Seconds to rebuild |
|---|---|---|---|---|---|
| 8201, before; after | 38-47; 22-26 | 51-53; 32-34 | 49; 32 | 560; 0 | 92; 73 |
| 8202 | 46-50; 29-36 | 50-55; 38 | 54; 40 | 1,129; 0 | 98; 39 |
| 8203 | 46-54; 28-32 | 70-85; 37-39 | 77; 36 | 14; 66 | 101; 38 |
| 8204 | 57-70; 30-37 | 82-88; 49-50 | 79; 40 | 180; 0 | 46; 26 |

The last build ran alone on seed 8204: 27% with no fault, 39 to 42% in the cut and 37% at the heal, with nothing refused in those, and a rebuild of 23 s.
No poll lost a change. A node takes about 1,150 MB, where it took 1,250. A server's life costs the fleet 58,700 bytecodes, under a ceiling that was 64,700.

## Each change

These are CPU ms a second in single sampled profiles. The machine was up to half again as slow for the later ones, so they understate the gains.

| Work | Before | After | The change |
|---|---|---|---|
| Taking in pushes | 162 | 85 | Framing, graves, digests, shelves and quiet sites' dates are native. |
| Polls | 29 | 5 | A shelf has each row's arrival and stamp beside it, so a poll reads only the rows that it lists. |
| Requests for kept rows | 72; 194 in a cut | 27; 20 | The table sums each project's rows at each site. One task looks for all standing requests. |
| Totals | 16 | 9 | Only the three fields of a charge are read, and servers that are alike are decoded once. |
| Sharing new tenants | 27 | 5 | A dictionary that had once held 50,000 was walked for each pair. Only one neighbour is now told at once. |
| Polls after a heal | 213 | 52 | A page no longer works out floors for each of 500 sites. |
| A rebuild, in seconds | 79 | 42 | Peers are not asked about a site whose rows are already coming. |

A block that a reader holds is copied when it is written, so a long search sees one moment with no watcher. A disk now looks for leftover files once, and not at each of a cut's 500 saves.

## What went wrong

- I expected the table to be most of the gain. Requests for kept rows were the largest cost in a cut, and nobody had profiled them at this size.
- A node that answered before it had most sites spent over a third of its time on requests that it refused, each of which looked at every offer. It was not level after 90 s.
  I first let it remember for 0.1 s that it was behind. One or two polls at each heal then got 503 in the benchmark, and a test showed that it stayed behind with nothing owed. It now remembers which site to look at.
- Counting votes for a whole round ahead refused a poll while the voters changed. It falls back to 50 ms.
- I expected about 600 lines of C. There are 1,100, for about 400 fewer of Python, so the source grew.

## What stands in the way

The profile is flat. Of 300 ms a second, the loop, TLS and sockets take about 90, pushes 85, kept rows and totals 36, pages 26 and graves 9.

1. **Each site's update is still handled by itself,** about 3,600 a second. A numbered log would save about 35, by the profile. It would be a second mechanism while 0.8.0 must be followed.
2. **A change takes 6 µs in C,** probably for cache misses. Fetching a push's entries ahead was not tried.
3. **Links.** A node has one or two for each node of about 330 sites. No profile shows the idle ones.
4. **A rebuild takes 26 s or more,** against a target of 8. A node that stalls for 4 s refuses about a fifth to a half of the next 10 s of pages, if it has no neighbour.
