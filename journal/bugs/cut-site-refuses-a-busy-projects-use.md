# A cut site refused `GET /limits` for a project that was busy elsewhere

**Decision.** While any of its kept rows are not current, a site asks an index every 30 s for each project's use at all other sites together
(`listing/endpoint/totals.py`). In a cut, it gives that total with its age, if contact ended within 75 s of it.

**Cause.** A cut site counted a project's use from its kept rows, and only if those were current when contact ended. A busy
project's rows change faster than the 8 kbit/s that a site spends on them.

Only the last option was built.

| Option | Verdict |
|---|---|
| Count outdated rows, and give their true age | Stock clients show no age, and at the peak such rows can be far older than the cut. |
| An index keeps totals as rows change | It would decode two rows for every change in the fleet, in its inner loop. |
| A total for each project and site | The busiest projects are at hundreds of sites, so that is nearly as large as their rows. |
| One total for each project, added up when a site asks | Chosen. A block of rows keeps its sum until it changes, and a budget bounds the rows that a node decodes. |

These are single runs of `python -m experiments.listing.kept_cost --sites 20 --seed 7301`, at the peak's rate of changes. The machine was busy, so the CPU figures are rough.

| | Projects whose use a site could give in a cut | kbit/s for a site's listings | Cores at the indexes | Writes a second at a site |
|---|---|---|---|---|
| Rows alone | 0 | 18.4 | 0.024 | 0.007 |
| With `--totals` | 100 | 19.4 | 0.030 | 0.039 |

**What is left.** Totals stop at 20,000 servers for a site, so the largest projects of a large fleet still get 503 in a cut. We did not measure how many that leaves out at 300 sites.

**Tests.** The last three of `tests/quota/test_use_in_a_cut.py`.
