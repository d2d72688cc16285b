# Shortening a cold node's paths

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
