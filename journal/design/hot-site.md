# One hot site: 2,000 launches a second on one core

*The figures are from before a node had [workers](api-workers.md), or a leader [paced its commits](cheaper-leader.md).*

**Decision.** A forwarded write runs as its frame is read, and `/healthz` says whether a node leads, so that clients can
spare the leader.

**Result.** The goal is 2,000 launches/s with their deletes at one site, at a p99 under 50 ms. A site now carries
about that many, but with no room to spare: **the goal is missed when clients call all three nodes,
and met in two runs of three when they spare the leader.** Figures are from a 32-core AMD EPYC VM
with Python 3.11.2, three runs each. The same commit's capacity varied by a fifth between runs.

| Load | Launch p99, ms |
|---|---|
| `benchmarks/pressure.py overload`, 1,000/s | 12, 14, 14 |
| The same, 1,500/s | 30, 40, 44 |
| The same, 2,000/s | 80, 166, 181 |
| `skerry bench --load 300 --no-reads --follow 0.05` | 137, 340, 7,631 |
| The same with `--spare-leaders` | 42, 44, 106 |

The 7.6 s is the bench's retries: past capacity, refused launches come back a second later and count
from when they were first due.

## Where the time goes

The leader's core is the limit, and each follower uses half of one. A launch, its delete and their
two reports cost the leader about 450 µs. I expected one culprit, and the profile has none:

| Part of the leader's time | About |
|---|---|
| HTTP, for the third of the requests that it takes itself | 30% |
| Transactions: launch, delete, the agent's reports | 28% |
| Replication, the log, and applying entries | 15% |
| Receiving and answering forwarded writes | 8% |

By `perf`, 69% is the interpreter, 14% the kernel, 7% msgspec and 1% TLS. The machine was too noisy
to time small changes, so I counted bytecodes: over 14,000, in 530 calls, for each launch.

## What was tried

| Change | Result |
|---|---|
| Bounded admission ([overload.md](overload.md)), and a busy link gathers a turn's frames into one write | No collapse past capacity; no more capacity |
| A forwarded write runs as its frame is read, with no task or deadline; cheaper keys, puts and feeds; no cycles behind refusals | Goodput under overload from 1,589, 1,792, 1,925 to 1,855, 2,067, 2,338, run alternately |
| Clients call only the followers | The last row of the first table |

The changes within a row were not measured apart.

My wrong guess was the mapper. Packing keys led the bytecode count, but timed alone it is 10 µs of
the 450. A cache of decoded rows was not built, as decoding a server takes 1 µs.

Sparing the leader gains the most, and needs no new kind of process: `/healthz` says whether a node
leads, so a load balancer can prefer the others. API processes with no replica would do the same, but
tokens, flavors and images are read from the local replica, so they would need a copy of those.

At 1,000/s the leader already shows 0.9 of a core. That is not the cost of the launches: commits are
small and frequent, and they grow as the load does. So CPU use says little about a site's headroom.

## Not done

- One batch in flight to a follower, in place of pipelining, would save sends at middling loads.
- The listing index may subscribe to the leader, though any replica can feed it.
- Each launch and delete recomputes whether the project's idle rights have left their band.

## Stalls

No run of `pressure.py` on the final code had an election. Up to 1,500/s its slowest launch took
81 ms. Stalls were not timed on a site larger than the lab's 40 hosts.

## Memory and disk under churn

After 41 minutes of mixed load a site node still gained 0.1 MB a minute. Resident memory cannot tell
a leak from a cache that is filling, so `python -m simulation.leaks` weighs what each attribute of
each simulated process holds. Its users launch with and without keys, resize, list, delete, log in
and are refused, through any node. **Churn of servers leaks nothing that it can see:** the fleet held
160 MB after one virtual hour and 27,544 launches, and 165 MB after two and 55,063.

| What fills | Its limit | Full after |
|---|---|---|
| The log in memory, and each change feed | 2,048 entries, or the last few seconds' | as many writes |
| Outcomes of writes | two generations of 15 s | 30 s |
| Idempotency keys | kept 11 to 22 minutes, so in proportion to their rate | 22 minutes |
| Verified tokens | 8,192 a node, about 10 MB | as many logins |
| A server's actions | 32, and they go with the server | 32 actions on each |
| The audit trail, on disk | 256 MiB of tenants' entries and 64 MiB of admins' | 3.5 hours at the rate below |

The first guess, the notes of forwarded writes, was wrong: they stay far below their limit. The
creep is in real processes only. `benchmarks/churn.py --minutes 32 --load 10` on three sites made
383,734 launches with no wrong answer, in one run on a shared machine:

| Medians over minutes | 0-4 | 8-12 | 16-20 | 24-28 | 28-32 |
|---|---|---|---|---|---|
| The largest site node, resident MB | 69.0 | 75.1 | 77.1 | 77.9 | 78.3 |
| Its `malloc` heap, MB | 23.6 | 27.0 | 28.5 | 29.8 | 29.8 |
| Of that, in use | 15.3 | 15.7 | 16.2 | 16.6 | 16.7 |
| Another node of its site, resident MB | 64.2 | 68.6 | 70.1 | 70.3 | 70.4 |

Most of it is fragmentation: the heap rises in ever rarer steps while little more of it is in use.
Mapping every block over 256 KiB by itself saved only 1 to 2 MB in six minutes, and was dropped. The
rest is the action histories of the long-lived servers that the load resizes, and what seem to be
the interpreter's free lists: a full collection freed 10,000 blocks but found only 100 dead objects.
No limit of ours bounds fragmentation, and no real run has lasted hours. A node's files had not
levelled off either, as the audit trail grew 1.2 MiB a minute and had reached 40 of its 256.

An hour at `775a031` with `--load 50` gives no figure, as we confined it to six cores and it needed more. It shed about 26 million status calls, and the bench reported 115 wrong answers.
It names the first 20, all resizes that "never ended". The sites' last snapshots hold all 20 in `VERIFY_RESIZE`, and no server in the middle of a resize, so
the bench's polls were most likely all refused. In that hour of overload the largest node went from 94 to 121 MB by minute 35, and stayed between 115 and 121.

Two faults turned up in the earlier runs, and are fixed:

- glibc kept a password hash's 16 MiB in every pool thread that had ever run one. A login storm left
  nodes at 110 to 137 MB, and now leaves them at 59 to 69. A hash takes 68 ms in place of 57.
- A deleted user's revoked tokens stayed on every node for ever.

**Churn of the directory is still unbounded.** Regions keep an entry for every deleted record, and
a deleted project's quota rows stay, since an edge's totals must never fall while a note may be on
its way. With `--passing-projects --users 0`, each project that came and went with its user left
0.7 kB on each site node and 3 kB on each region node.
