# A cheaper leader

**Decision.** Above 250 commits a second, requests wait up to 4 ms and share one. A change of a claim goes only to its
host's session.

**Result.** Pacing saves 7 to 20% of the leader's CPU. With 400 agents, a life fell from 18,200 µs to 1,100. The aims of
2,000 lives a second with room to spare, and of 15% fewer cores, were missed.

## The problem

One leader runs every transaction of its site, and should carry 2,000 lives a second with room to spare. A life is a launch, its
report, a delete and its report. **That aim is missed.** With real processes and calls sent only to followers, 2,000 lives a second
filled the leader's core in three runs each of `d613cf1` and `3f17336`, on a 32-core AMD EPYC that ran nothing else of ours. The launch
p99 was 0.14, 5.4 and 7.6 s before, and 11.5 to 12.0 s after; past capacity it counts the bench's retries. Each commit ran its own
bench, and the later one reported over twice the CPU. [A later look](dearer-calls.md#the-overload) found that it counted its senders twice,
and that this p99 nears 10 s whenever the load is past capacity.

## Pacing

A commit's messages and syncs cost as much whether it holds one transaction or twenty. So once more than 250 commits a second are
asked for, requests wait up to 4 ms and share one. A quiet leader never waits. In `benchmarks/lives.py` that took the leader's syncs
from 0.46 a life to 0.14.

These are the leader's cores at 1,028 lives a second, from `skerry bench --load 150 --no-reads --follow 0 --spare-leaders`. The three
labs of each run were side by side on a machine with a load average of 55 to 90, so only a row compares.

| Run | `d613cf1` | `1f4d8f5` with no pacing | `1f4d8f5` | Launch p99 of each, ms |
|---|---|---|---|---|
| 1 | 0.76 | 0.83 | 0.70 | 48, 114, 88 |
| 2 | 0.52 | 0.57 | 0.53 | 69, 111, 91 |
| 3 | 0.74 | 0.80 | 0.64 | 35, 55, 47 |

Pacing saves 7 to 20%. Other changes between the two commits had added about 9%.

## The profile

We expected the scheduler or the mapper to stand out. Nothing does. Of a saturated leader's samples:

| Part | About |
|---|---|
| Transactions: the launch 10%, reports 9%, the delete 3%, and encoding them | 28% |
| Applying entries | 11% |
| Reading, decoding and answering calls | 14% |
| The log's thread, waits included | 14% |
| The event loop itself; writing to sockets | 8%; 6% |

Faster packing of keys would have saved 0.2 µs of each of 32 calls, and was dropped. Recording a deletion no longer plans a query, which was 2%.

## What did stand out

- **An agent on each host.** Every commit woke every agent's session, and each decoded every changed claim. Benchmarks with one agent
  a site never saw it. With 400 agents and 50 lives a second, a life cost 18,200 µs in `lives.py --agent-a-host`. A change now goes
  only to its host's session, and it costs 1,100 µs, or 620 µs at 1,000 a second. Each agent's greeting also read every host, and no longer does.
- **Freeing the log and the feeds** every 2 s paused the leader for 18 ms on average. A busy replica now frees them a little at a time.
  What that gains by itself was not measured.
- **The leader's syncs** often took over 8 ms. Its writer thread needs the interpreter twice for each, and CPython lets a busy thread
  keep that for 5 ms. We cut that to 0.5 ms, but at 1,529 lives a second it changed nothing that three pairs of runs could show: launch
  p99s of 46, 172 and 185 ms against 48, 136 and 293, at the same CPU. It was taken out again, after the other figures here were measured.

## Quiet sites

Reports of removals now wait up to 250 ms for a commit to share, where they waited 60. We expected 5 to 9%, and got about 1%.
Eight sites at their share of the peak used these cores, side by side, with seeds 1 to 3:

| | Nodes and agents | Site nodes alone |
|---|---|---|
| `d613cf1` | 0.88, 0.89, 0.87 | 0.72, 0.72, 0.70 |
| `32319f9`, waiting 60 ms | 0.88, 0.90, 0.87 | 0.77, 0.79, 0.76 |
| `32319f9` | 0.88, 0.88, 0.86 | 0.77, 0.77, 0.76 |

**The aim of 15% fewer cores is missed.** The profile is [as flat as before](cold-paths.md): reading and writing sockets is a quarter
of it, and most of those messages confirm reads.
