# Two floods failed a neighbour's calls

**Partly fixed.** Found by `benchmarks.floods`. An admin's 1,000 clients that made projects and users failed 156 of a neighbour's 750 calls, and eight readers of the audit trail failed 251. No other flood of that run failed any.

**Causes.** We expected the new accounts' own work, and were wrong. The admin was paced, and its queue was refused after 50 ms. Each client then asked again at once, and about 5,000 refusals a second filled the core.
A search of the trail runs in a thread, whose time is charged to nobody.

| Try | Result |
|---|---|
| Never refuse a paced project's queue early | Its clients waited up to 2.5 s, and `test_a_flood_gets_the_room_that_others_leave` failed. |
| Refuse at most 2,000 a second early | The neighbour lost no call. But the queue of the flood's first second drained too slowly for two cases of that test. |
| **The same, after a burst of 1,024** | That test passes unchanged. The neighbour still lost 21 calls in one run on a crowded machine, and 107 in another that may have read the source while the bound was switched off. |
| **A node scans its trail for one search at a time, and then rests four times as long, up to 0.25 s** | The neighbour lost no call. |

**On a slower core** the neighbour still lost calls, which we reproduced by multiplying the meter's times, at `--scale 1`. Nobody pays for reading a request that is then refused.
That work left no room, so the neighbour was paced as a flood too. Each figure is one run.

| Early refusals a second | The neighbour's lost calls, on a core 2, 2.5 and 3 times as slow |
|---|---|
| 2,000 | 20, not run, 279 |
| Down to 800 as the core fills | 0, 0, 0. But `test_a_flood_gets_the_room_that_others_leave` failed. |
| 500 while the core is 97% full | 86, 310, 276 |
| 500 while a fifth of it is unpaid | 0, 47, 8 |
| **500 while a tenth of it is unpaid** | 0, 40, 0 |

At the usual speed it lost none before or after, and its status p99 fell from 71 to 31 ms. **On a slow core it can still lose calls.**

**Cost.** A flood of over 2,000 calls a second, or 500 at a busy node, waits up to 3 s for its 429s. Searches that come together take longer.

**Tests.** `test_a_flood_whose_clients_ask_again_at_once_is_refused_at_a_bounded_rate`, `test_dear_refusals_of_a_flood_do_not_get_a_modest_project_paced` and `test_searches_leave_a_node_most_of_its_time`.
