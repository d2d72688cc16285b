# Parties

The launches and deletes that leave a node together are one write, with one call, request id and log entry. Each member still runs its
usual transaction. By itself that took 13% off the median of a burst of 24 and 25% off one of 64, and added 2% to a lone launch, in one
run on a crowded machine. The targets of 2.5 and 3.5 times the floor are **not met**.
[The manual](../../docs/internals/store.md#parties) says how it works.

## The problem

A burst of 24 kept the leader four-fifths busy, but its transactions were only a quarter of that time. The rest was each request's own
call, id, entry, outcome and answer. [Batches](batches.md) shared only the call, and began only past 250 writes a second.

## The options

| Option | Result |
|---|---|
| One call for each turn's writes, each with its own id and entry | A prototype gained 0 to 5% at 24. |
| A second launch transaction for many plain launches, formed at the gateway | A prototype gained 35% at 24, and 39 to 46% at 64. It shared the token's check, the rights and the parsing too. But it stated the key's rule twice, and left out deletes, groups, ports and launches with no site. |
| **The store runs each member's usual transaction, in a part that can be taken back** | Chosen. No rule is stated twice, every launch that ends at the node's own site is covered, and it replaces batches. It gains less than the prototype, as each member is parsed and checked by itself. |

A lone write is a party of one, which is sent as it is. So the wire is that of 0.8.0 until the group's format says that no such leader can come.

**A member that lacks rights** was the hard case. Parking the whole party would make it ask for one launch's rights, and the others would then
miss again, one round trip later. Sending the member back to go alone would put a commit before its ask. So the leader parks it at once, under
an id that follows from the party's. It does that only once the party has its place in the log. So if the member ever commits, the party has too, and
its stored answer tells any repeat to look for the member under that id. The simulator catches a planted bug that parks it under another.

**Members share a revision.** Two edits of one server would return two different rows under it, so a write must ask to share. Only launches and deletes do.

**Writes from other sites do not join.** Each has an id of its own, which a hedged copy repeats at another node.

## Measured

Three nodes had a core each, and the agent and the client shared a fourth. Versions took turns at each burst. The machine's load was over 100
on 32 cores, so trust only the ratios. Medians are in ms, from 100 lone launches, 25 bursts of 24 and 12 of 64.

| | Alone | 24 | 64 |
|---|---|---|---|
| Before parties | 3.62 | 12.4 | 29.9 |
| A write waits one turn of the loop for company | 3.74 | 11.1 | 24.3 |
| **Two turns** | 3.69 | 10.8 | 22.5 |
| The floor: the same hops and syncs, with no logic | 1.30 | 1.9 | 3.1 |

A party makes a turn of the loop long, so whatever waits for the next turn waits for milliseconds. A trace showed a finished sync behind a whole party, and 64 receipts
being shelved before a party's replies. These are medians of 50 bursts of 24 and 20 of 64, with the labs in memory, and then on the crowded disk:

| | 24 | 64 | 24, on disk | 64, on disk |
|---|---|---|---|---|
| Parties | 8.97 | 18.0 | 10.6 | 19.9 |
| A sync's end is acted on at once | 8.39 | 17.9 | 10.4 | 19.4 |
| **And receipts are shelved 20 ms later** | 8.50 | 17.0 | 11.0 | 18.0 |
| 0.6.0 | 8.61 | 20.1 | 10.0 | 20.7 |

With every change to the write path, in three runs on that disk, which other work shared:

| Median, ms | Alone | 24 | 64 |
|---|---|---|---|
| 0.8.0 | 6.02, 6.11, 6.03 | 14.6, 16.0, 15.7 | 33.7, 31.4, 32.5 |
| **0.9.0** | 5.01, 4.82, 5.25 | 10.9, 10.3, 12.1 | 18.9, 18.5, 18.4 |
| 0.6.0, which awaits two disks | 5.50, 5.37, 5.07 | 9.4, 9.2, 9.8 | 21.0, 19.3, 20.7 |
| The floor | 1.36, 1.09, 1.19 | 5.5, 3.9, 4.3 | 7.0, 4.5, 6.2 |

The floor moves too much there to divide by. These are three runs each, in turn, on a quiet machine of 32 cores:

| Median, as a multiple of the floor's | Alone | 24 | 64 |
|---|---|---|---|
| 0.8.0 | 2.46, 2.51, 2.54 | 5.8, 5.8, 6.3 | 9.6, 10.0, 9.6 |
| **0.9.0** | 2.07, 2.03, 2.08 | 3.9, 3.7, 4.0 | 6.4, 6.1, 6.9 |
| The target | 2 | 2.5 | 3.5 |

A steady stream gains little. This is `benchmarks.lives --per-s 800`, three runs each, side by side:

| | The leader's µs for a life | Launch p99, ms |
|---|---|---|
| With batches and [prepared writes](prepared-writes.md) | 632, 634, 653 | 12.7, 12.7, 12.8 |
| With batches alone | 821, 841, 844 | 16.0, 17.3, 16.7 |
| With parties in their place, late audit entries, and only touched feeds told | 798, 805, 819 | 13.9, 13.8, 14.3 |
| With the hosts' archives and [shorter commits](cheaper-commits.md) too | 828, 854, 870 | 13.8, 15.2, 14.7 |

From that we expected a leader to be full a quarter sooner than in 0.8.0. Real processes did not show it, though they had all of this release's other changes too.
This is `benchmarks/hot_site.py --rates 800 --seconds 60` on a quiet machine of 32 cores, with the releases in turn. The machine's host disturbed 0.8.0's first and last runs more.

| | The leader's core | The site's cores | Launch p99, ms | Launches refused with 429 |
|---|---|---|---|---|
| 0.8.0 | 0.91, 0.84, 0.88 | 7.4, 6.6, 7.0 | 672, 276, 508 | none |
| 0.9.0 | 0.88, 0.86, 0.84 | 5.4, 5.3, 5.2 | 659, 273, 255 | 171 in the first run |

**Neither holds 800 a second by that benchmark's bar,** and the ten minutes have not been run again.

## What stands in the way

This is the leader in typical bursts of 24, with timers around each step, which add to them.

| Step | ms |
|---|---|
| Reading and checking its own eight requests | 2.2 |
| The 24 transactions, of which choosing hosts is 1.3 | 4.2 |
| Running the parties, and their calls | 1.7 |
| Replicating, applying and telling agents | about 3.5 |
| Its own eight replies | 1.1 |

The floor's whole burst takes less than the transactions alone, and those have no hot spot. To go further:

- Let a party's members share one check of the token, the settings and the rights. The prototype's transactions took a third less for that.
- Parse a request that differs from the last only in its name once.
- Form parties for another site, for bursts that enter elsewhere.

## Wrong guesses

- We expected the shared entry and id to give most of the prototype's gain. They gave under half of it.
- Pacing commits only after 64 of them, not 16, had helped the prototype. Here it showed no gain in 40 bursts, spread over 0, 3 or 20 ms.
- The counted burst formed no party at first, as the simulator ran each request to its end before reading the next. It now reads the requests of one
  instant in one turn, as a real loop does. So its counts before and after that change cannot be compared.
