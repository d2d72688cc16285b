# One hot site: 2,000 launches a second on one core

The goal is 2,000 launches/s with their deletes at one site, at a p99 under 50 ms. A site now carries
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

## Stalls, memory and disk

No run of `pressure.py` on the final code had an election. Up to 1,500/s its slowest launch took
81 ms. Stalls were not timed on a site larger than the lab's 40 hosts.

In 41 minutes of the whole mixed load at five times the peak's rates on three sites, disk rose and
fell between 61 and 164 MB for the lab, and 248,923 launches had no wrong answer.
Memory slowed but was not yet flat: a site node gained about
0.4 MB a minute at first and 0.1 MB at the end, reaching 66 to 85 MB. The notes that an endpoint
keeps of forwarded writes, at most 4,096, are a likely cause, but that is not shown.
`benchmarks/churn.py` runs such a load and samples it.
