# One door

**Decision.** New work waits in one queue, with a lane for each project and kind of call (`runtime/door.py`). Only a lane that exceeds its share is refused, and its commonest requests are refused before they are parsed.
That replaces the refused share, the window and the rules for a standing queue. Turns, markers and [pacing](charges.md) stay, as the conditions on which a lane is served.

*[A later entry](cost-of-0.9.0.md) has today's figures, and the rules that changed since.*

**Result.** A site at five times its capacity no longer collapses, and recovers at once. But on the bench it kept 36 to 52% of its launches, against a target of 80.
A starved fleet, a leader's death at a full site and a storm of cold clients are no better than in 0.8.0, and some of their figures are worse.

## Against 0.8.0

`8255d305` and 0.8.0 took turns on a machine of 32 cores, three runs each, with these four loads side by side on separate cores. Its host made the cores wait 63, 49 and 1 s in 0.8.0's runs, and 157 and 59 s in the first two others.

| | 0.8.0 | Now | Target |
|---|---|---|---|
| One site at 5x: good launches a second, where 1x is 500 | 0; 0; 0 | 190; 182; 263 | 400 |
| A 429's p50 there, ms | 8,557; 8,387; 5,309 | 65; 64; 51 | |
| Its p99 | 10,590; 10,776; 8,798 | 2,740; 2,718; 509 | 100 |
| Calls served from 4 s after the load fell, % | 2; 0; 28 | 99.0; 99.6; 100 | 99.9 from 2 s |
| 429s a second at 1x | 738; 20; 0 | 130; 0; 0 | |
| 18 sites that need 3.3 to 4.7 cores get 2: calls served, % | 54; 23; 66 | 54; 51; 65 | 90 |
| Their launches, % | 32; 7; 42 | 24; 21; 39 | 65 |
| Their 429s' p99, s | 4.3; 5.1; 2.9 | **9.1; 9.7; 9.0** | |
| Their elections | 1; 0; 3 | 0; 0; 0 | 0 |
| 429s after a leader's death, at 350 launches a second | 4,843; 4,049; 1,398 | **12,070; 4,765; 8,612** | |
| The same at 400 | 2,844; 11,909; 2,193 | **3,605; 14,684; 10,082** | |
| Of 9,000 cold clients, those that got in | 5,437; 4,502; 9,000 | 6,352; 6,499; 7,117 | all in 30 s |
| The p99 of an open connection's reads meanwhile, ms | 9,803; 159; 122 | 232; 259; 248 | |

We did not keep whether two nodes could hold those rates there, and status calls can now be refused, which may explain the rise. On another machine, in one run each, the site at 5x kept 715 launches a second.
There a leader's death refused nothing at 150, 250 and 350, and 1,200 calls at 400. A change of leader has since excused the queue for 3 s, which was not timed by itself.
One project's flood of 17,600 calls a second got none of the others' refused. Their launch p99 was 312 ms in its first second, and 31 from its third.

`verification/one_machine` gave no verdict, as we ended its one run at 400 s.

## The problem

At five times its capacity, a site's good launches fell from 481 a second to 9, and it stayed down after the load had gone. On 300 real sites [the hottest did so for 50 s](time-at-full-size.md).
Status calls passed the queue for turns, so they piled up in the clients' connections, where no rule could see them. And a refusal cost as much as a status call.

## One site

Three nodes had a core each and no API workers, under an open load of launches with eight status calls, a page, polls and a delete each. 1x is 500 launches a second, and a good call succeeds within 2 s.
The machine ran much other work, so these are single runs whose order is to be trusted more than their figures.

| Each step adds to the last | Good launches a second at 5x | A 429's p50; p99, ms | Calls served from 3 or 4 s after the load fell |
|---|---|---|---|
| Before | 9; 47 | 2,500; 4,600 | 53%; 68% |
| Lanes and unparsed refusals, with a wait of 0.2 s as the sign of an overload | 198 | 79; 9,100 | 36% |
| The queue's length as the sign, and keyed launches refused unparsed too | 490; 581 | 39; 3,900 | 94%; 92% |

The second row, and the figures 9 and 581, come from runs in which a node may have started workers.

## Wrong guesses

- **That a standing queue shows in the wait.** A client has only so many connections. With 1,500, the wait at the door stayed under 0.2 s while the client's own queue grew to 10 s.
- **That an overrun lane is one that never empties.** Such clients come in waves, and a lane emptied between two. So the door goes by its queue's peaks, and by how crowded newcomers find a lane.
- **That the leader was the node that fell behind.** We narrowed the followers' turns when their markers were slow. That showed no gain, since it was a follower, and it would cost throughput wherever a marker is slow for another reason.
- **That polls need only their own lane.** At a quarter of a status call's price, and 16 glances a pass, a leader's polls stood for 8 s.

## A starved node

A node with a fiftieth of a core needs seconds to take the four looks that tell an overload from a burst, and meanwhile lets in more than it can finish. **The first door was worse here than the window that it replaced.**
So a late node that waits for a core narrows its door as the window did, and once it is starved it holds one request for each lane and refuses the rest at once. Unlike the window, it does not refuse a neighbour for a project that only waits.

This is `benchmarks/collapse.py --sites 14 --hosts 20 --squeeze-to 1`, on seed 811, in one run each. The lab needs about 2.1 cores. No answer was wrong, and there was no election.

| | Served, % | Of launches | A 429's p50; p99, s | Normal after, s |
|---|---|---|---|---|
| The window | 35 | 18 | 0.20; 4.0 | 2 |
| Turns in inverse proportion to lateness | 25 | 8 | 3.7; 11.2 | 4 |
| **Narrowing until it is on time, and refusing at once** | 49 | 21 | 0.35; 9.5 | 2 |
| That, and resting for 75 ms once it has caught up (`experiments/rests.patch`) | 36 | 12 | 0.44; 9.6 | 2 |

The third row's code refused a new lane sooner than today's does. **The target of 90% and 65% is not met,** and the slowest refusals are slower than the window's. Polls and deletes now wait their 8 and 3 s there, which is the likely cause.
In the simulator, a starved site with 20 projects serves more reads than with the window, and in one of three loads far fewer launches within 2 s: 2% against 30%.

A node that keeps being stopped narrows too, as time that its machine's host takes is no wait for a core. Narrowing every late node was worse: one that is merely full is late from its refusals, and served half as many launches or fewer.

Rests had gained half again in a prototype, which also lengthened the kernel's time slice. They showed no gain here, so they are not in.

## Pacing in a general overload

In the simulator, four equal projects at three times their usual load were all paced, and then all reined. Each filled some fifth of a second, and a paced project stayed so while it waited.
A project is now paced only while it has had a third of all projects' use over the last second. On three seeds, that took the launches served from 59, 25 and 39% to 64, 73 and 71%.

## Handshakes

They keep their own queue, which links between nodes share. It now begins one a turn when turns are slow, and the newest first once the oldest has waited 3 s. On 1,000 real sites, a starved node had spent 15% of its time on them.
That change's gain has not been measured. A login takes a turn at the door, and its hash then waits in a queue that was already bounded.

## What is left

1. **A leader's death at a full site.** Find whether the two nodes have the CPU. If so, a lane that was overrun should be forgiven sooner, as its refused launches come back and keep it so.
2. **Launches at 5x.** Refusing 28,000 calls a second is most of three cores' work on the bench. Refuse in native code, and give pages and status calls less while launches are refused.
3. **A starved node's slow refusals.** Trace whether its waiting polls and deletes hold its clients' connections.
4. **Cold clients.** The loops used about 73 s of CPU and the hashes 58, on three cores, so 30 s needs less work and not another order. Each node hashes each password anew, and two hashing threads take two thirds of its core.
   Newest-first handshakes did not lower the attempts that got no answer by much.
5. **A leader does not slow its followers.** Each keeps 48 writes in flight however late the leader is.
6. **Calls from other sites** to a late node are still refused by chance (`Strain.shed_share`), outside the door.
