# The race for a quota, and the slow 403

**Decision.** A site's launches share their asks to the centre. A census goes on unasked while a launch has room, and counts each
site for the most that it has used since the launch arrived.

**Result**, in the event model, on seeds that were not tuned on:

| | 0.4.0 | now | target | limit |
|---|---|---|---|---|
| The race, median of 16 seeds, with notes of 0.3 ms and launches over 0.2 s | 0.89 s | 0.55 | 1.2 | about 0.5 |
| The same with notes of 1 ms and launches over 0.5 s | 2.47 s | 1.11 | 1.2 | about 0.8 |
| A 403's p99 on `full`, seeds 301 to 305, ms | 785, 1183, 5418, 820, 3810 | 623, 579, **730**, 622, **776** | 700 | 500 |
| The p99 of those tenants' launches | 647, 639, 1983, 505, 1349 | 458, 458, 483, 435, 515 | | |
| Their 503s | 23 | 0 | | |

Two seeds of five miss the target. These figures include the later changes to asks. One of those, which puts a bounced ask to its
site again, costs the 403 about 65 ms on the tuning seeds. The table of gains below predates them.

`experiments/quota/races.py race --seeds ...` and `races.py full --seeds ...` give these.
The race's limit is an estimate: the last launch's ask, one census and its verdict.

On real processes the race was only run on a machine with two to four times as much work as cores. It took 1.3 to 4.3 s in nine
runs, which says nothing about the target. [Performance](../../docs/performance.md) has the figure that counts.

## The problem

Fifty sites launch 1,500 servers for 500 cores. Each launch sent an ask of its own, by way of a hub and the ledger, so the centre
read 2,400 notes. With each note costing a millisecond, its backlog reached 1.1 s, and no census could end until that was gone.

A 403 is quick when one census finds no room. But a tenant at its limit deletes all the time, so a census often finds room for one
launch of many. It paid that one, and the rest asked again. The next census forgot the first, and found whatever had been freed
since. Timelines showed launches that waited for five censuses, with a round trip to the centre between each two.

## What each change gains

Each row has that one change taken out. The race is the mean of seeds 1 to 16, in the two settings above. The 403 is the mean
p99 of seeds 1 to 4. A p99 of one seed rests on about ten refusals and moves by 100 ms with any change, so read that column loosely.

| without | race, s | notes | slow race, s | 403, ms |
|---|---|---|---|---|
| (nothing) | 0.53 | 1,803 | 1.09 | 578 |
| Pauses between a site's far asks, which double up to 0.1 s | 0.87 | 6,025 | 2.50 | not run |
| A census speaks for every site that is known to wait | 0.71 | 2,105 | 1.14 | 577 |
| A new centre waits 0.4 s before it moves rights, and 1.6 s before it moves itself | 0.55 | 1,941 | 1.36 | 603, with the last row |
| The next census begins unasked | 0.53 | 2,013 | 1.13 | 695 |
| An overtaken answer is not taken for a slow holder's | 0.53 | 1,803 | 1.09 | 667 |
| Payments on their way count, so a launch is not paid twice | 0.53 | 1,799 | 1.09 | 656 |
| An ended census goes on counting later readings | 0.53 | 1,803 | 1.09 | 643 |
| A centre does not move during a census | 0.53 | 1,803 | 1.09 | no gain shown, so it was removed |

Counting peaks keeps the promise as it was written: each site counts for what it used at one moment while the request was open.

## What else was tried

The first version sent the peaks with the next census's verdict, which needed no new note. Its mean p99 on seeds 1 to 6 was 633 ms,
against 580 once a verdict also left as soon as a reading takes the room. The site that was paid is usually nearer than the farthest holder.

What is left is a launch that loses its room to another. The centre must gather the rights, pay the winner and read its use before
it can refuse, which is three round trips. A winner could report unasked, to save about half of one. That was not tried.

Quick rounds had a cost. Two in a row that found room and no rights made the centre ask every site, though the rights were only in
flight. On 1,000 real sites that stalled a centre for 0.3 s. The second such round now counts only half a second after the first.

## A budget of censuses, which was left out

Each project at its limit can send 1,000 counts a second, and about ninety of them [filled a fleet of 300 sites](fleets-of-0.7.0.md#why-they-failed).
In `experiments/census-budget.patch` they share about 50 counts a second at each site. After a census that found no room, a centre rests for its share, and at most 2 s.
In one run of the first version, nine tenants on 30 simulated sites and a budget of 5 made 31 censuses in place of 545, and a 403's median rose from 0.4 s to 1.3 s.

It was left out because **it delays a launch that has room.** Three full projects ran on ten simulated sites with a budget of 1, so that rests were at their longest.
Ten times, one project was refused, deleted one or two servers, and at once launched as many cores. All launches got 202.

| | Median | Slowest |
|---|---|---|
| No budget | 0.29 s | 0.49 s |
| The budget | 1.47 s | 1.73 s |
| The budget, with a rest that ends once the centre hears of room, as in the patch | 0.48 s | 0.79 s |

A site reports freed rights only after `high_patience_s`, which is 0.5 s and probably explains the rest. A site whose centre believes that it has none could report them at once. That was not tried.

## How it is checked

The search `403: room goes to others` lets a census find room, and the short site answer counts, so it reaches tickets in answers,
unasked rounds and later readings. It holds in 544,003 states. Two new rules are each taken away, and each then gives a false 403: a
ticket in an answer waits for the next census, and a peak counts only for launches that were waiting.
