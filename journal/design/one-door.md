# One door

**Decision.** New work waits in one queue, with a lane for each project and kind of call (`runtime/door.py`). Only a lane that exceeds its share is refused, and its commonest requests are refused before they are parsed.
That replaces the refused share, the window and the rules for a standing queue. Turns, markers and [pacing](charges.md) stay, as the conditions on which a lane is served.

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
