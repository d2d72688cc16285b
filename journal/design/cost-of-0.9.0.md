# What 0.9.0 costs, beside 0.8.0

**Result.** Thirty sites take about four fifths of 0.8.0's cores, and a burst about three quarters of its CPU. A site at five times its capacity keeps 79% of its launches or more.
The targets for a lone life, a status read and an idle site are **not met**.

Each table has three runs of each build, in turn, on an AMD EPYC machine of 32 cores that ran nothing else.

## Thirty sites, and one site

`004bdc57` ran `skerry bench --seconds 25 --seed 62609` on 26 cores, with 1% loss, and `benchmarks/site_costs.py` on the other six. No answer was wrong.
**The machine's host was busy,** so only the third run of 0.8.0 and the second of this build are a fair pair.

| | 0.8.0 | Now | Target |
|---|---|---|---|
| Seconds that the cores waited for their host | 1,553; 329; 255 | 687; 259; 9 | |
| Thirty sites: cores | 9.2; 8.6; 8.4 | 7.3; 6.8; 5.1 | 65% |
| Launch p50, ms | 38.1; 13.5; 12.2 | 13.5; 7.6; 4.7 | |
| Launch p99, ms | 230; 71; 73 | 82; 60; 47 | |
| One site: an idle second's CPU, ms | 20.1; 18.7; 19.9 | 15.7; 17.3; 15.4 | 10 |
| A status read's | 1.05; 1.31; 1.20 | 0.92; 1.34; 1.02 | 0.5 |
| A lone life's | 22.3; 19.2; 19.8 | 15.4; **26.5**; 10.5 | |
| A life's in a burst of 24 | 6.1; 4.5; 4.3 | 3.7; 3.4; 2.6 | |
| In a burst of 64 | 4.4; 3.4; 3.4 | 2.4; 2.3; 1.5 | |
| A launch's p50 alone, ms | 29.5; 21.7; 20.7 | 27.5; 15.1; 3.4 | |
| In a burst of 24 | 95; 30; 30 | 55; 18; 11 | |
| In a burst of 64 | 166; 64; 56 | 47; 35; 21 | |

We did not trace the run with 26.5, and did not run the Python floor beside these.

## A hundred sites

`004bdc57` ran `skerry bench --seconds 20 --warmup 10 --fullness 0.25 --seed 73709` on all 32 cores, with 1% loss. **0.8.0 has no figures,** as our limit of 115 s ended each of its runs.

| | Now | Target |
|---|---|---|
| Launch p50, ms | 11.7; 48.4; 181 | |
| Launch p99, ms | **233; 2,299; 973** | 100 |
| Cores | 21.1; 20.7; 21.9 | |
| Seconds that the cores waited for their host | 18; 44; 46 | |

No answer was wrong, and the second run refused some 270 calls. [An earlier build](time-at-full-size.md) gave 84 to 143 ms on as many cores, with another seed and set-up.
It did not recur with the usual warm-up and fullness. `e9d0d46a` ran `skerry bench --seconds 30 --seed 80417` on 100 sites, in turn with the same code without [huge pages](huge-pages.md). No answer was wrong.

| | Without huge pages | As built |
|---|---|---|
| Launch p50, ms | none; 11.8; 6.6 | 5.6; 5.7; 8.2 |
| Launch p99, ms | none; 180; 77 | **61; 60; 102** |
| Cores | none; 20.4; 20.7 | 18.8; 19.0; 20.2 |
| Seconds that the cores waited for their host | 684; 62; 5 | 24; 5; 21 |

The first run had not ended after 200 s. So huge pages are not the cause, and the short warm-up stays the suspect. In the runs as built, 75 to 89% of the slowest 1%'s time is the wait for rights.

## Overload

`a95a6d38` met [the loads of the door's first trial](one-door.md), side by side on separate cores. The cores waited 21 s for their host in 0.8.0's first run, and under 2 s in the others.

| | 0.8.0 | Now | Target |
|---|---|---|---|
| One site: good launches a second at 1x | 499; 491; 506 | 492; 504; 508 | |
| At 2x | 295; 292; 410 | 982; 993; 928 | |
| At 5x | 0; 0; 0 | 488; 396; 1,220 | 400 |
| All good calls a second at 2x | 9,122; 9,179; 9,810 | **7,539; 8,242; 9,057** | |
| At 5x | 0; 0; 0 | 4,689; 4,727; 5,759 | |
| A 429's p99 at 5x, ms | 10,442; 11,504; 9,334 | 314; 3,349; 287 | 100 |
| Calls served from 4 s after the load fell, % | 0; 0; 6 | 99.6; 100; 100 | 99.9 from 2 s |
| 18 sites that need 3.0 to 3.9 cores get 2: calls served, % | 50; 58; 71 | 83; 82; 83 | 90 |
| Their launches, % | 25; 35; 52 | 54; 53; 55 | 65 |
| Their 429s' p99, s | 4.1; 3.8; 2.7 | **4.3; 4.4; 4.1** | |
| Their elections | 2; 0; 0 | 0; 0; 0 | 0 |
| 429s after a leader's death, at 350 launches a second | 1,548; 2,775; 793 | 0; 1,233; 0 | 0 |
| At 450, which two nodes held in one run of three | 6,740; 2,578; 5,604 | 6,640; 2,021; 3,487 | |
| Of 9,000 cold clients, those that got in | 4,784; 7,775; 9,000 | 9,000; 8,791; 9,000 | all |
| The last of them, s | 49; 48; 45 | 42; 44; 43 | 30 |

`verification/one_machine` was not run, for want of a quiet machine.

### What changed at the door

A log of a starved leader's lanes showed why its refusals took 9 s. One pass of its loop took 0.6 s, and its narrowed door let two reads into each. So it answered three polls a second, while it took ten deletes. The other polls waited out their 8 s.

- **Reads of one server are no longer narrowed.** They share one confirmation, and cost little more than their refusal.
- **A node whose reads always overlapped lost its standing,** as only the latest read dated its copy. Its status calls then took turns, like launches. Now every read dates it.
- **A starved node refuses a poll of a far server at once** if another of that project has waited a second.
- **While changes are refused, a status read counts as four.** In the simulator at 5x, on three seeds, the launches served went from 11, 22 and 14% to 39, 19 and 33%. It is why fewer calls are good at 2x.
- **A read that waits at the door is charged in whole.** Only its answer was, so a paced flood took 0.71 to 0.98 of a simulated core. It now takes 0.68 to 0.76, on twelve seeds.

These are single runs of 11 sites squeezed onto one core of a busy machine. The rows of each pair or triple ran side by side.

| | Served; of launches, % | A 429's p99, s |
|---|---|---|
| Before | 58; 31 | 9.1 |
| The first two changes, and eight more turns for polls and deletes | 72; 32 | 8.1 |
| Those, and [rests](one-door.md#a-starved-node) | 65; 29 | 8.6 |
| **The first three changes,** on two seeds | 75; 40, and 71; 24 | 4.3, 4.2 |
| Those, and eight more turns | 77; 42, and 61; 10 | 4.1, 5.5 |

More turns showed no gain, so they are not in. Nor are rests, which lost here and gained in another pair (56 to 64%).

## Smaller changes

| Change | Its own gain |
|---|---|
| [Huge pages](huge-pages.md) | 5% of a site's CPU |
| Once a read has been slow, a leader asks its other follower after 5 ms, for the next minute. | With that follower stopped, a simulated read takes under 10 ms. It waited for the next read or heartbeat. |
| Jobs that count their rounds share a heartbeat that is within 2% of a round, and a node's acceptance sleeps on the beat. | An idle site's nodes wake 32 times a second in the simulator, not 36. |
| The kernel is asked for a request's age every 0.25 s, not 0.05. | 50 of a status read's 2,690 bytecodes |

We tried doing without the workers' [board and referred lists](commons.md), to delete them. In `hot_site.py` at 1,100 launches a second, the p99 went from 81, 71 and 85 ms to 308, 81 and 102. So they stay.
At 700 it was 67, 39 and 48 with them, and 58, 40 and 50 without.

## What stands in the way

- **A life** is 58,900 bytecodes and 58 wake-ups, against 42,000 and 50. No function has over 5%, and a third is Raft, its log and its messages. That needs fewer commits, or Raft's steady state in C.
- **An idle site** costs about 0.25 ms for each time that one of its threads runs. Hubs of one, two and three nodes took 5.8, 9.8 and 15.6 ms a second before their jobs shared the heartbeat. Heartbeats and pushes to the index are the largest causes.
- **The tail** is no stall of ours. At 55 launches a second, no turn of a site's loops took 10 ms in 70 s, and no collection over 5. A machine's host takes its time at each wake-up, and we count about a dozen in a row for a launch.
  A commit still [waits for the third replica](late-replicas.md), as a site's resuming by itself rests on that.
- **A leader on a machine that loses 28% of its CPU** seems to keep the lead beside idle followers, as its timers are not late enough. One run on many machines suggests this, and it was not traced.
- **Cold clients** take about 130 s of CPU on three cores. Hashes take 57, as each node hashes each password. Sharing them would show passwords to more nodes, so we did not.
  Handshakes are two thirds of the rest. Each took 3 to 4 ms on a machine whose OpenSSL is set to prefer P-384, and Skerry leaves that choice to the machine.
