# Where a node's CPU goes

**Decision.** TLS runs straight on the socket, handlers run on tasks that are kept, and all requests share one timer.

**Result.** Eight sites used 5% less CPU, where we expected a quarter. A node's cost is mostly that of waking on cold
caches, and the messages alone need 9 to 22 cores at the peak.

## The problem

The first run of the peak load used 7.3 cores for 30 sites, where the target allows 2.4. That is about 3 ms of CPU for
each API call, though a status call's handler takes some tens of microseconds in a loop. `perf` put 59% in the
interpreter and 20% in the kernel. The profile was flat: no function of ours reached 5%.

All figures are from one shared 32-core AMD EPYC virtual machine, one run each unless said otherwise.

## Guesses that were wrong

| Guess | Test | Result |
|---|---|---|
| The interpreter was built without profile-guided optimisation | Debian's build against it, 20 sites | 4.51 against 4.68 cores |
| TLB misses, which nested paging makes dear | Collapsed half the nodes' heaps into huge pages during a run, and compared the halves | 2% less CPU, 8 MB more a node. Dropped |
| Idle cores lose their caches, so a fuller machine is cheaper | Pinned 20 sites to 4 cores | 3.71 cores, and a p99 four times worse |
| `aiohttp`'s long path through a request | A 230-line server on `httptools` | Kept, but the fleet went only from about 0.24 to 0.23 cores a site |

The server stayed because it also gave us the limits on slow and idle connections in one place.

## What a wake-up costs

A node sleeps between nearly all of its messages, so it runs everything on cold caches. `experiments/wake_ups` times an
echo server in that state, in µs of CPU a request. We measured it twice, and the machine's state changed the answer
threefold: a core that has gone idle is much dearer to wake.

| | cores partly idle | every core busy |
|---|---|---|
| uvloop, plain TCP | 166-185 | 61 |
| and a `call_soon` | 187-216 | 74 |
| and a timer set and cancelled | 199-207 | 82 |
| and a new task | 225-255 | 114-118 |
| and a task with `asyncio.timeout` | 310-338 | 177-184 |
| and a hop to a thread and back | 347-366 | 128 |
| and an `O_DSYNC` write | 448-459 | 235-239 |
| uvloop's TLS transport | 370-413 | 214-220 |
| an `SSLSocket` under `add_reader` | 233-251 | 84-88 |

So TLS now runs straight on the socket, handlers run on tasks that are kept, and all requests share one deadline timer.
From the table we expected a quarter off. Side by side on the same seed, 8 sites went from 2.13 to 2.03 cores: **5%**.
In a fleet, the three were not measured apart.
The table's costs do not add up, because much of each is the first touch of memory that the next layer would have paid for
anyway.

## The floor

Counted from `/proc` on 8 sites, for one site and one second:

| | CPU, ms | wake-ups of the event loops | of the disk threads |
|---|---|---|---|
| Idle | 14 | 33 | 0 |
| Launches and deletes, each followed by one status call | 123 | 208 | 239 |
| The whole peak | 220 | 370 | 248 |

A linearizable read without a lease is three wake-ups: the request, the other replica, and its answer. A transaction is
at least three and two synced writes. Servers that did nothing but exchange those messages, 18,000 reads and 8,000
transactions a second, would need **22 cores at the first column's prices and 9 at the second's**, before heartbeats,
listings, agents and regions. We first saw only the first column, and took it for proof that 24 cores is impossible. It
is not proof. It shows that the target leaves between nothing and 15 cores for all of Skerry's logic, in Python, on cold
caches, and Skerry needs more.

## What we did not do

- **Read leases** remove two of a read's three wake-ups. Safety would then rest on clocks.
- **Many sites in one process** would keep caches warm, but a node is its own process and its own failure.
- **A native core** for the network and Raft. It would be most of the store, not a small module.

In a real fleet each node has a machine of its own, and uses a few hundredths of one core. [Later work](cold-paths.md), on a
faster machine, shortened the paths, and found that counting wake-ups predicts less than we thought here.
