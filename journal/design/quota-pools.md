# A busy, wide project keeps its rights in pools

**Decision.** When launches keep a project's centre busy with many sites, the project's spare rights move to a pool at each region's depot (`quota/pools/`).
A depot supplies its region, speaks for its waiting launches, and reads its sites for a census. The centre hears only depots.

**Result.** In the event model at 300 sites, one burst no longer makes a giant tenant collapse. Its p99 wait for rights is 53 ms on a trace where over 1% of its launches were refused.
