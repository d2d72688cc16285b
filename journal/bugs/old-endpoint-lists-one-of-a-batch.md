# An endpoint listed only part of a batch that it had forwarded

**Found by** a model, testing mixed versions on real processes. The other two cases were found by reading the code.

Nothing was lost, and the rest were listed once the index had them.

| How it showed | Cause | Fix |
|---|---|---|
| A site of 0.5.0 forwarded a batch with over 2 MiB of rows to an upgraded one, and then listed 1 of its 300 servers. | `Launched.compact` moves all but the first row to a field that 0.5.0 ignores. | A launch says whether its endpoint reads that field. |
| After a keyed repeat of a large batch at another endpoint, that one listed part of it. | A repeat's answer holds only 2 MiB of rows. | An answer that lacks rows counts as a write that there was no room to remember, so listings wait for the index. |
| A worker that started just after its node had run out of room for such writes listed only those that were remembered. | It was told the notes, and not that some were lost. | It is told both. |

**Cost.** An endpoint of 0.5.0 has a batch refused if its rows do not fit twice in a log entry, as it had before the upgrade. A listing waits for about a second after a keyed repeat of a far server that is gone.

**Tests.** The last three of `tests/listing/test_own_writes.py`. The first case runs today's code, with 0.5.0's request and its reading of the answer.
