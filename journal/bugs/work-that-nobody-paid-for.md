# Some requests took time or memory that nothing bounded

**Found by** models, reading the API's code and the project's records.

| How it showed | Cause | Fix |
|---|---|---|
| A pipelined request could be answered after more than 10 s. | Its deadline began at its turn. | It begins at its arrival, and one that has waited 7 s gets 503. Time in which its client reads no reply does not count. |
| One read of 250 kB, with no token, took the parser 100 ms. | Repeated header lines counted as one, and each copied all before it. | Lines are counted. |
| One of chunks of a byte took 14 ms, and one of trailers 8 ms. | Neither was counted. | A body may have 2,048, and one more for every 64 bytes. |
| Ten lists of a group of 6,000 took 91 MiB at once, and now take 17. | Each held every member's whole record. | It holds a page at a time. |
| A flood of changes to a reserve took a site leader's whole core, in the simulator. | The quota's background task has no ticket to charge. | A process lets four changes a second through to each reserve. |

**Still open.** Parsing is bounded, but charged to no project, as it comes before the token. A request behind eight others, or behind 8 KiB, is dated only when it is read.

**Tests.** `tests/api/test_server.py`, `test_one_tenants_bursts.py` and `test_floods.py`.
