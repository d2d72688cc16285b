# A node refuses only for a queue that it has now

**Superseded** by [one door](one-door.md), which has no refused share and no window.

**Decision.** [Making room](short-of-cpu.md) and its rests are gone. A node refuses work for want of CPU only while its own timers are late, and the slighter that lateness is, the longer it may stand.

**Result.** A crowded node that keeps up refuses nothing, on all 13 seeds of `tests/overload/test_short_of_cpu.py`. A starved fleet serves far less than it did. [A window](#a-window) has since mended its slow refusals and most of its late steps, but it does not recover at once. `verification/one_machine` still fails.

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

Later changes elsewhere moved the seeds, and 3 of 120 such cases failed on 40 seeds. Three more rules were tried there.

| Rule | Cases that failed, of 120 | Why it was dropped |
|---|---|---|
| A burst ends at the first lull, and one stall counts by the median | 2 | A node that kept stopping refused nothing, on 14 of 40 seeds. |
| 3 s in place of 2 | 2 | A slow leader handed over too late for four other tests. |
| **Others go around it after 2 s, and it refuses its own clients after 4** | 1 | |

The case that remains is one stall on seed 20.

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

## What it costs a starved fleet

Such a fleet may serve less, but it must finish what it acknowledged, and recover at once. **This change broke both.**

These are three runs of each commit, in turn, of `benchmarks/collapse.py --cores 0,1,2,3,4,5,6,7,8,9 --squeeze-to 3 --warmup-s 6 --overload-s 40 --after-s 16 --seed 913207`.
A step is *late* if a read showed it unfinished 15 s after it was acknowledged.

| Code | Served, % | Of launches, % | Late steps | Normal after, s | A 429's p50, ms | Its p99, s | Elections |
|---|---|---|---|---|---|---|---|
| `8608fc88`, which makes room | 39, 62, 72 | 3, 14, 22 | 19, 0, 0 | 10, 2, 2 | 137, 67, 55 | 10.8, 5.7, 3.5 | 1, 0, 0 |
| `f0e6fcad`, which does not | 26, 29, 36 | 10, 11, 15 | 110, 166, 107 | 14, 14, 10 | 1,212, 1,249, 1,920 | 17, 24.6, 22.9 | 1, 1, 1 |

The host took 100 s from the cores in the first run of `8608fc88`. One run of `f0e6fcad` counted a wrong answer, for a resize that was unfinished after 30 s.
The hottest nodes build queues of 20 s in the kernel, while the quiet ones keep their equal share of the cores.

We then tried remedies that refuse only for a node's own lateness.

- **Sooner and all.** A crowded node sheds as soon as two timers in a row are 0.4 s late. Its share grows from 90% to all at a second of lateness.
- **Rests.** A crowded node rests as it did in 0.7.0, with no other sign. They refuse nothing, and do not count as lateness.
- **Batch.** Every node runs under `SCHED_BATCH` throughout, and one that is shedding takes no rest.

Three labs ran side by side on a virtual machine of 32 cores, each on eight cores with two more for its load, with `--squeeze-to 3 --warmup-s 4 --before-s 4 --overload-s 30 --after-s 16`.
The squeeze is shorter, so compare these rows only with each other. Each is one run. The host took at most 17 s from the cores in any, and no answer was wrong.

| Remedies | Seed | Served, % | Of launches, % | Late steps | Normal after, s | A 429's p50; p99, s | Elections |
|---|---|---|---|---|---|---|---|
| None | 913207 | 32 | 8 | 2 | over 14 | 1.0; 17.5 | 1 |
| | 913523 | 32 | 11 | 41 | over 14 | 1.4; 14.6 | 1 |
| Sooner and all | 913207 | 28 | 7 | 69 | over 14 | 1.0; 9.8 | 4 |
| | 913207 | 33 | 10 | 40 | over 14 | 1.0; 15.4 | 2 |
| Rests of 75 ms | 913207 | 33 | 9 | 41 | over 14 | 1.8; 15.8 | 4 |
| Sooner and all, rests of 75 ms | 913207 | 33 | 8 | 56 | over 14 | 1.2; 9.1 | 0 |
| | 913207 | 31 | 7 | 52 | 14 | 1.2; 10.5 | 4 |
| Sooner and all, rests of 200 ms but none while shedding | 913207 | 43 | 12 | 64 | 10 | 2.6; 12.0 | 3 |
| | 913207 | 34 | 9 | 8 | 12 | 1.5; 19.7 | 1 |
| Sooner and all, batch | 913523 | 36 | 11 | 9 | over 14 | 1.2; 13.4 | 2 |
| Sooner and all, batch, rests of 75 ms | 913207 | 44 | 14 | 18 | 10 | 1.3; 11.7 | 2 |
| | 913523 | 49 | 16 | 38 | 12 | 1.1; 12.5 | 0 |
| | 913523 | 44 | 14 | 71 | over 14 | 1.1; 16.0 | 1 |
| Sooner and all, batch, rests of 200 ms | 913523 | 37 | 9 | 36 | 12 | 1.8; 19.5 | 0 |
| | 913523 | 41 | 15 | 69 | over 14 | 2.0; 19.7 | 2 |

**We kept none.** Every run had late steps, and none was normal in under 10 s. All three remedies together, with rests of 75 ms, served 44 to 49% against 32%, but that is not what had to be mended.
Without `SCHED_BATCH`, which the simulator does not model, those rules also failed `test_crowded_followers_wait_longer_for_a_stalled_leader_but_not_for_a_dead_one` on 2 of 13 seeds. We did not trace that.

Refusals took 9 s or more at p99 even where a late node refused all that it could. So an equal share of the cores is probably too little for the hottest nodes even to refuse their calls,
[as it was on two cores](short-of-cpu.md#the-problem). Making room gave them more by having the quiet nodes refuse.

## A window

**That guess was only partly right.** We had each node of a squeezed lab note its load every 2 s. The hottest had 0.019 of a core and needed 0.1 to 0.2. Each kept 50 to 128 requests open, and had up to 570 tasks.

- A share bounds nothing. A tenth of the calls, and every delete, was still more than such a node could finish, and it refused nothing for the first 6 to 10 s.
- Turns did not bound it either. A marker that takes over 0.25 s counts as an election, and frees every turn.
- What it let in took 8 s, and held its client's connections. So refusals also waited in the client.

So a crowded node with two late timers in a row and 20 unanswered requests now takes on a request only as it finishes another (`runtime/window.py`).
The window narrows with each late timer, down to 3, and widens while the node is on time and has idle moments. It opens once the cores are back, or it has not been full for 3 s.
A node that is busy or frozen, but does not wait for a core, never has one.

These labs ran as those of the last table did. Rows with the same seed and wait ran side by side, each once.

| Window | Seed | Host's wait, s | Served, % | Late steps | 5xx or no answer | A 429's p50; p99, s | Normal after, s | Elections |
|---|---|---|---|---|---|---|---|---|
| None | 913207 | 27 | 19 | 74 | 9,960 | 1.2; 14.9 | over 14 | 2 |
| **From 20 requests** | | | 19 | 8 | 1,364 | 0.27; 9.3 | over 14 | 2 |
| From 12 | | | 22 | 3 | 574 | 0.27; 5.6 | over 14 | 0 |
| None | 913811 | 12 | 27 | 38 | 8,004 | 2.5; 17.5 | over 14 | 5 |
| **From 20** | | | 38 | 0 | 132 | 0.22; 5.3 | 12 | 1 |
| From 12 | | | 34 | 0 | 278 | 0.15; 6.8 | 10 | 0 |
| **From 20** | 913523 | 2 | 38 | 0 | 302 | 0.18; 6.6 | 8 | 3 |
| From 12 | | | 42 | 3 | 156 | 0.22; 4.5 | 8 | 3 |
| From 1 | | | 40 | 0 | 158 | 0.16; 4.0 | 2 | 1 |
| **From 20** | 913523 | 90 | 19 | 53 | 880 | 0.27; 6.4 | over 14 | 4 |
| From 12 | | | 23 | 33 | 400 | 0.22; 6.6 | over 14 | 4 |
| From 20, opening after 8 s | | | 26 | 291 | 668 | 0.23; 5.3 | over 14 | 0 |
| None | 913207 | 363 | 5 | 285 | 13,680 | 1.5; 14.3 | over 14 | 26 |
| **From 20** | | | 10 | 109 | 2,186 | 0.31; 16.6 | over 14 | 10 |
| From 12 | | | 10 | 46 | 1,322 | 0.29; 21.4 | over 14 | 2 |

Closing it sooner serves a starved fleet a little better, but refuses at crowded nodes that keep up: of those 39 simulated cases, 3 failed from 12 requests and 9 from 8.
We chose its rates from six earlier runs on seed 913207, in which it closed with no queue. Those served 29 to 48% with 0 to 96 late steps, and we took the best.

**Cost.** A starved node now refuses deletes too, once twice its window is taken. The window goes to whoever comes first, unless [a project fills it alone](../bugs/full-window-refused-neighbours-and-revocations.md). The table was measured without that exception.

### Setting several projects aside

One lab ran alone on seed 913811, three times on each commit, in turn. The host took under a second. No answer was wrong.

| Set aside | Served, % | Of launches, % | Late steps | A 429's p50, ms | Its p99, s | Normal after, s | Elections |
|---|---|---|---|---|---|---|---|
| The largest project (`ca6c6c11`) | 33, 31, 36 | 14, 14, 14 | 72, 1, 1 | 233, 191, 235 | 5.1, 7.8, 11.7 | 12, 2, 4 | 1, 6, 1 |
| Each that fills the window (`10662119`) | 32, 33, 30 | 13, 17, 14 | 0, 0, 0 | 213, 181, 247 | 6.8, 5.3, 7.9 | 4, 4, 12 | 2, 0, 1 |

## What remains

A starved fleet can take 12 s or more to recover, and on a slow machine some steps are still late. Calls that come in the first seconds, before the window closes, can get 503 or 504.
The hottest leader stays a second late while it refuses everything, as its followers' writes and the refusals fill its share.

Two more runs of `verification/one_machine` on seed 760080400 failed. The first had an early form of the window. The second also copied logs in pieces of 512 KiB, which we dropped, as that run could not show a gain.

| Host's wait, s | Idle, % | Violations | All 429s |
|---|---|---|---|
| 155 | 10 to 19 | 12,219 | 10,400 to 10,499 |
| 1,667 | 3 to 16 | 62,986 | 212,944 |

Only the first says much. Its largest groups were these.

| Calls | Answer |
|---|---|
| About 8,300 | 503s, and pages that named sites, after the hottest site's two living nodes rebooted. It was down for 25 s, while one of them copied the other's log. We did not trace why that took so long. A fetch carries only 32 KiB, and both loops were full. |
| 1,000 | Pages that named sites, in one spell of 8 s with no fault at the hottest site |
| 539 | 429 from a queue for turns. In the largest spell, that site's nodes ran for about 30% of the time and waited for a core for 60%. |

In `verification/one_machine`, the hottest site's nodes do have a queue when they refuse. We tried letting a queue stand until it overflows or keeps a request for 2.5 s.

| Seed | Cores' wait for the host, s | Idle under the load, % | Unexcused 429s from that queue | Other unexcused calls, at least |
|---|---|---|---|---|
| 760080400 | 110 | 15 to 21 | 1,686 | 600 |
| 311907215 | 297 | 11 to 19 | 901 | 176 |
| 640233871 | 127 | 11 to 17 | 445 | 608 |

**It did not help, and we dropped it.** In several spells the refused calls had already waited 3 to 6 s, and most spells had no fault at their site. So the hottest site lacks CPU, whatever the rule.
The others were mostly 503s as that site came back from a power cut, and 429s from the index. The third run also had calls over 10 s and a slow election, and 11,842 429s in all. We did not keep that total for the first two.

[Later runs](idle-cores-of-a-large-lab.md) show why it lacks CPU on a machine with idle cores.
