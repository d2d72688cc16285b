# A region split its vote five times in a row

**Found by** the chaos check, seed 710014.

**How it showed.** A region's leader was frozen for 10 s, and the other two nodes, 127 ms apart, had no leader for 13 s. Two keyed launches got 503.
Their logs on disk show that each voted for itself in terms 4 to 8.

**Cause.** Two replicas that asked for pre-votes within half a round trip of each other both got them, and both stood. Only chance parted them, and the first
retries were drawn from ranges as short as a far round trip. Each split doubled the next wait. The first wait for real votes, 250 to 500 ms, could also end before a far vote had come.

**Fix.** Each of the two hears the other's request before its vote, as a link keeps its order. So the one with the lesser log and name drops its campaign.
It does so once for each rival until there is a leader, so that a rival which can send but not hear stops nobody. The first wait for real votes is twice as long.

In the simulator, with 1% loss and 600 frozen leaders for each row:

| Voters, round trip | Needed more than one term | Slowest, before | Slowest, after |
|---|---|---|---|
| 3, 127 ms | 114, now 0 | 5.6 s | 3.2 s |
| 3, 250 ms | 223, now 6 | 16.1 s | 3.8 s |
| 5, 250 ms | 189, now 0 | 7.7 s | 3.1 s |

**Failed try.** The one that gave way kept its short timer. At 250 ms it stood again at once, and counted the late answer to its first request.

**Cost.** A vote that is still split, as it can be beside 0.5.0, is retried after 200 to 400 ms at a site, not 100 to 200. Giving way to a rival that then fails costs one election timeout.

**Test.** `tests/store/test_elections.py`.
