# Shortening a cold node's paths

**Decision.** A status call at its home runs from callbacks, a deletion that was applied gives 404 with no round trip,
and reports share the next write's commit. Huge pages, pinning and Cython are not used.

**Result.** A site's CPU fell by 9 to 10%, where we expected 25%, and by about 2% more in a second search. We found no
large piece of work that could go.

## The problem

On a 32-core AMD EPYC of family 26, commit `3558bf8` needed 105 ms of CPU for each site and second at 100 sites, where the
target allows 80. At 300 sites that machine collapsed. Five sixths of it was in the sites' nodes. A sampler on `SIGPROF` in every node
showed the [flat profile](wake-ups.md) again, but its call tree gave sums:

| Of a site node's CPU | |
|---|---|
| HTTP, from the socket to the handler and back | 17% |
| A status call's handler, with its read | 10% |
| Reading messages from peers, up to the handler | 12% |
| Listings ([their own story](listing-index.md)) | 12% |
| Commits: log writes, their thread, and applying them | about 20% |

Figures here are milliseconds of CPU for a site and a second, summed over its processes from `/proc/PID/schedstat`. The labs
had 8 to 24 sites, ran side by side with one seed, and shared the machine with other work.

## What was built

| Change | Why it is safe |
|---|---|
| A tenant's status call at the VM's own site runs from callbacks, with no task, future or timer. So do refusals | It is the same read index. The coroutine path remains for admins, queries and other sites |
| A replica that has applied a VM's deletion answers 404 with no round trip | What was applied is committed, and no id is used twice. An id that it merely lacks still needs the quorum |
| An agent's reports wait at the leader for the next write, and share its commit | Nothing was acknowledged to a client. A report that is lost ends the session, and the next one makes up for it |
| New keys are sorted only when a scan needs them, or 512 at a time | A scan sorts first |
| Smaller steps on the way: a route found by its stem, `msgspec` records for requests, TLS without `SSLSocket`'s wrappers | |

Together, against their parent commit, in two runs of four labs with the order reversed:

| | Before | After | Wake-ups of the loops | Of the disk threads |
|---|---|---|---|---|
| First run | 103.2, 103.3 | 94.6, 91.9 | 460 to 404 | 264 to 205 |
| Second run | 98.2, 98.1 | 90.5, 88.1 | 438 to 383 | 247 to 195 |

That is **9 to 10%**. The bench flatters the 404: about three of its ten status calls are for VMs that it has already deleted.
The price of the shared commits is that a VM turns `ACTIVE` up to 10 ms later, and vanishes up to 60 ms later. With 15 ms, over 1% of
VMs missed a poll 25 ms after their launch.

## Wrong guesses

**We expected 25%**, by counting functions and wake-ups. Taken out one at a time, in three runs of five labs, no change could be
told from the noise of 2%. Only the callbacks were then measured with more care: 90.4 to 92.0 without, and 87.5 to 89.8 with, so
2.6%. Removing 27 of 397 wake-ups, as the 404 does, saved about 1%. The likely reason is that a second wake-up within a
millisecond finds the caches warm: a node pays for each time that it is roused from a long sleep, and for the memory that it then touches.

Our first comparison also misled us, by putting the old code first. The first lab of a run was often the dearest whatever it ran.

| Other guess | Result, one run each | |
|---|---|---|
| `malloc` in place of Python's allocator | 106 to 117 | dropped |
| The same on huge pages | 106 to 111 | dropped |
| `SCHED_BATCH`, for fewer preemptions | 106 to 107 | dropped |
| Collapsing each heap into huge pages | 110 to 105, within the effect of order | dropped: it unshares a lab's memory, and does nothing for a node with a machine of its own |
| The API's TLS straight on the socket, as the peers' is | HTTPS costs only 3.5% more than HTTP | not built |
| A better build of Python | 85 with a plain shared build of 3.11; 80 with Debian's; 78 with conda-forge's 3.13 and 3.14 | the figures name their interpreter |

## What we left

Half of what remains is the interpreter and a fifth the kernel. Compiling the hot path would let all nodes share its code, but
the path is some thirty modules, not a small one. Direct asynchronous disk writes would save a thread's hop, and mostly move the rest to
kernel workers whose time no process is charged for.

## A second search, for whole pieces of work

The fleet still needed 30 to 33 cores, so at `4053bc7` we counted what a site does, in the hope of finding work that could go.
Labs of 10 or 12 sites ran side by side on 14 cores that other work shared, with Debian's Python 3.11 and plain HTTP. Only figures from one
run compare: the same code took 117 to 154 ms as the machine got busier.

| For a site and a second, after 150 s of load | | Needed because |
|---|---|---|
| HTTP requests (counted in a shorter run) | 79 | |
| Reads confirmed by a quorum, of two messages each | 51 | There are no leases |
| Transactions | 27.8 | A VM's life is four: launch, `ACTIVE`, delete and gone. Quota adds 1.1 in all |
| Synced writes | 44 | A commit is two, and some transactions share one |
| Writes forwarded to the leader; calls from other sites | 9.2; 10.4 | Any node takes any call |
| Exchanges with the agent | 13 | Two for each life |
| Heartbeat timers; timers of reports that found no write to share | 4; 6.8 | |
| Wake-ups of the three loops | 342 | Nearly all are one of the above |

A life's four entries come to 3.6 kB. The collector never ran in 40 s at 20 sites. A status call at a follower makes seven system calls there.
In a fleet's first half minute, quota is four times as busy as later, so short runs overstate the regions' share.
**We found no large piece that could go.** A site makes 13,400 calls a second to Python functions that are new to their wake-up.

### What was built

One `Reader` serves every local read, a replica that has never led keeps no feed of claims, the log writer no longer wraps the disk's
future, and a server's view and a key take fewer steps. None of these was measured alone. In five runs, each with a new seed, of which the last warmed up for a minute:

| | | | | | | Saved |
|---|---|---|---|---|---|---|
| Before | 152.6 | 141.0 | 142.4 | 144.4 | 132.6 | |
| After | 145.3 | 139.8 | 139.2 | 139.0 | 129.9 | **1 to 5%**, median 2% |
| After, with every heap on huge pages | 132.5 | 130.0 | 128.5 | 125.6 | 119.7 | 7 to 10% more |
| After, with each process pinned to one core | 144.0 | 130.6 | 127.1 | 127.7 | | 1 to 9% more |

The last two are not built into Skerry. They change how many nodes share one machine, and we expect nothing from them for a node that has its own.
Pinning raised a launch's median by 0.2 to 0.4 ms. Huge pages lowered it by as much, but unshare about 9 MB a process, and need a preloaded library
([since built in](huge-pages.md)). Our earlier trials of them probably missed most of the heap: Python's arenas of 1 MiB lie between shared libraries, so only 12 to 20 MB
of 40 can be collapsed as they are.

### What else was tried

| Guess | Result | |
|---|---|---|
| Collapsing the heap as it lies, which needs no library | 138.5 to 135.1, and 154.0 to 151.4 | dropped |
| The same, with 24 arenas reserved before the imports | 138.5 to 132.4, and 154.0 to 148.0 | dropped: it unshares 5 to 10 MB a process |
| The same, with `malloc` for Python's allocator | 138.5 to 137.8, and 154.0 to 151.0 | dropped |
| Forty hot modules compiled by Cython, without types | 116.9 to **136.0**, one run | dropped. We had expected shared machine code to be warmer than bytecode |
| Syncing on the event loop, to see what the thread costs | 121.1 to 120.8, one run | The thread costs next to nothing |
| `O_DIRECT` for the log | 152 and 154 µs of CPU a write, alternated | dropped |
| Reports of `ACTIVE` that do not wait 10 ms | 116.9 to 116.4, one run | The wait saves only 3% of the disk threads' wake-ups at this load |
| Reports that wait only where writes are frequent | 116.9 to 116.8, one run | dropped |
| Four fewer Python calls for each message between peers | 130.5, 130.9 and 134.8 without; 129.8, 131.9 and 136.6 with | dropped |

Why a site costs 78 ms in a fleet of 45 and 104 in one of 300 is still not measured. A profile of 200 sites at a quarter of the load saturated the 14 cores, and
showed only that handshakes took a fifth of a new fleet's CPU.
