# A node refuses only for a queue that it has now

**Decision.** [Making room](short-of-cpu.md) and its rests are gone. A node refuses work for want of CPU only while its own timers are late, and the slighter that lateness is, the longer it may stand.

**Result.** A crowded node that keeps up refuses nothing, on all 13 seeds of `tests/overload/test_short_of_cpu.py`. A starved fleet serves far less than it did. `verification/one_machine` still fails.

## The problem

A node that waited for a core refused its clients for up to a minute after it had met a slow node, even one at another site. Refusing frees no core on another machine.
The share that it refused followed the ratio of waiting to running, which less load need not lower. Four tests of a crowded node failed on 10 of 48 other seeds, and `verification/one_machine` had thousands of unexcused refusals.

## What we tried

| Rules | Cases that failed, of 39 that expect a crowded node to refuse nothing |
|---|---|
| No making room, and no rests | 4 |
| Also, only lateness beyond 0.1 s counts towards the 2 s after which a strain is no burst | 0 |

In the four cases the leader's timers ran 0.12 to 0.3 s late for two or three seconds. In the one that we traced it refused up to 36% of calls, although a launch's p99 was 0.8 s.
We did not raise the 0.1 s itself, as other nodes go around a slow one by the same sign.

We considered keeping the rule for a node's own lateness alone. Making room ends the queue that showed the need for it, so it works only by going on refusing with no queue. That is the fault itself.

Without rests, followers on a 250th of a core took over a second to give up a dead leader on 2 to 4 of 13 seeds. [That is mended](../bugs/late-follower-kept-a-dead-leader.md).

## What `verification/one_machine` shows

`python -m verification.unexcused` now sorts a run's unexcused calls. These runs are of seed 760080400, on virtual machines of 32 cores that ran nothing else. Their hosts did, and took the cores away for the time in the second column.

| Rules | Cores' wait for the host, s | Idle, % | Violations | All 429s |
|---|---|---|---|---|
| No making room | 71 | 13 to 20, then 32 | 605 | 7,305 |
| The same | 625 | 9 to 21 | 15,039 | 42,792 |
| The same | 812 | 8 to 19 | 30,841 | 57,827 |
| Both changes | 3,685 | 2 to 14 | 311,220 | 385,338 |

No run lost data or gave a wrong answer. The last also broke the promise that everything mends once the faults end, which we did not trace.
It lost 11 to 33% of its CPU to the host throughout, and the hottest site's nodes mostly got under a third of a core. So only the first run says much about a healthy machine.

**We expected refusals all over the fleet, and were wrong.** All 605 calls of that run needed the hottest site, while one of its three nodes was dead.

| Calls | Answer |
|---|---|
| 425 | 429 from a queue for turns, in two spells of under 2 s, 15 and 21 s after the death |
| 57 | 429 for late timers, in one spell between those two |
| 120 | 503 to reads, 6 to 9 s after that site's power cut, as it had yet to hear its hosts |
| 3 | Slow listings at the same node |

## What remains

That site's two nodes do have a queue then. Whether it would have drained without the refusals is not known.
