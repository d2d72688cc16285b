# 300 sites under faults, after the index's fixes

**Result.** Nothing was lost or exceeded, and no check found a wrong answer. The index now recovers from each fault while the load goes on.
**The run still failed the promises of service and time**, in 0.25% of its calls where the last had 5%. Most of those were due to four sites that lost a replica and their witnesses together.
The tools' load on 100 sites needs twice the stated load's cores, and missed its target by far.

## The questions

[Both earlier runs](fleets-of-0.7.0.md#300-sites-under-faults-for-ten-minutes) of 300 sites at the whole peak failed the promise of service. The listing index fell behind, and stayed behind until the load ended.
[The index has changed since](index-at-the-peak.md), and so have the rules for overload.

1. Does the index now recover from each fault while the load goes on, and does the fleet keep every promise while machines lose power? What is each refusal due to?
2. With no faults, do 300 sites carry the whole peak for a minute, polls included? An eighth of them got 429 before. This is the start of the same run.
3. What is the launch's p99 under the tools' load on 100 sites, beside the stated load's? Five tries gave no figure.

One 32-core machine cannot say. The nodes of 300 sites need about 90 cores at the peak, the collapse came from thirty index nodes making work for each other, and no process there can lose its unsynced writes.
A hundred sites do fit on it, but only while nothing else runs there, and it was in use.

We repeat the second run once, on as many machines: 44 for the fleet and 10 for the load. Its machines were only 18 to 47% idle, so fewer would test a lack of CPU instead.
The third question reuses 28 of them while the histories are judged.

**An earlier attempt, with seed 7443, has no result.** It used about 135 core-hours. The machine that drove it was shut down, and that run's results and scripts were lost.
This run has seed 7444, and the steps that the lost scripts took are now in [`verification/peak`](../../verification/peak/README.md).

## The run

It ran `903cc188` on Python 3.11, on virtual machines with 8 cores of an AMD EPYC. The three questions used 167 core-hours. Times are in ms unless a unit is given, and a time in seconds counts from the schedule's start.
The fleet's machines were 30 to 40% idle on average. Their shared hosts stole 6 to 12% of their CPU, and up to 63% of one machine's for 5 s. One loop ran 2.6 times as fast on the best machine as on the worst.

The load was the second run's. Four of its processes raced for quota and room, which `--rivals` now sets. **The first run's harsher load, with about ninety rivals, was not repeated.**
We gave the start 34 s late, so the load had 46 s before the first fault in place of 80. It lasted 670 s, and had another 90 s without faults from 300 s on.
From 393 s on, four machines lost power one at a time, and at 548 s three neighbours lost it together. Each loss lasted 17 to 20 s, and five of the seven machines were frozen first.

| | Second run | This run |
|---|---|---|
| Calls; faults | 18,852,350; 1,008 | 21,023,678; 993 |
| Lost, exceeded, leaked, or not linearizable | 0 | 0 |
| False listings, 403s or 409s | 0 | 0 |
| Listings that could be checked | 486,440 | 1,421,881 |
| Changes that a poller missed | 0 | 0, in [a check that was partly blind](#the-digest-left-a-polls-time-behind) |
| Calls refused, or naming a healthy site, with no excuse | 992,207 | **46,653** |
| Calls that a healthy node did not answer properly within 10 s | 5,880 | **5,374**, of which 2,626 are false alarms |
| 429s to listings and polls under the load | 719,950 | 7,056 |
| Writes resumed after a leader's kill: median; worst; times over 1 s | 0.24 s; 3.2 s; 1 of 176 | 0.25 s; 0.75 s; 0 of 183 |
| Failures to mend | 0 | 0 |
| An accepted launch at its own site, from its sending: p50; p99 | 18; 315 | 20; 224 |
| Its p99 in the 6 s after each lone machine's loss | 169, 160, 172, 202 | 211, 170, 149, 289 |
| The slowest in those 6 s | 1,000, 771, 903, 843 | 1,289, 1,609, 703, 870 |
| Its p99 in the 10 s in which the three machines came back | 7.9 s | 7.6 s |
| An index node's share of a core, on average | 90% once it was behind | 41 to 59% |
| The load's own lateness, p99 | 59 | 39 |

Of all the calls under the load, 0.6% of launches, 0.6% of listings and 0.2% of status calls got 429, 503 or 504. That counts those at cut sites, and leaves out `complete=true`. The target is 0.1%.
Many changes lie between the two runs, so this does not say what each gained.

### With no faults

| | The first 46 s | From 300 s to 390 s |
|---|---|---|
| Launch p50; p99; p99.9 | 21; 224; 698 | 19; 192; 569 |
| 429s; 503s other than to `complete=true` | 9; 5 | 109; 19 |
| Pages of polls; those that got 429 or 503 | 8,130; 0 | 16,619; 2 |

Each column has over a million calls. The launches are slower than the 112 of the earlier `skerry bench`, but here each site's replicas were on different machines, and the load records every call.
In the second column, at least 361 polls got 400. Each asked for changes since over a minute before, when the checker no longer requires an answer.

### Every refusal

The judge puts each 429, 503 and 504 in the first row that applies to it.

| Cause | Second run | This run |
|---|---|---|
| 429 in the fill or the closing floods | 2,538 | 449 |
| The node at which it entered was frozen or just back | 10,840 | 8,955 |
| 429 to a listing or a poll under the load | 719,950 | 7,056 |
| 429 to another call under the load | 10,545 | 1,959 |
| The call's own site, or its server's, was cut | 18,940 | 19,995 |
| One of those sites had no majority | 15,063 | 8,820 |
| One of them had lost a replica and its witnesses together | not counted apart | 1,972 |
| It asked for `complete=true` while a site was cut | 13,868 | 40,000 |
| It named another site that was cut for a time | 541 | 752 |
| It named another group that had no majority | 723 | 303 |
| It named the site that was cut throughout | 136 | 136 |
| Other 503s and 504s | 8,146 | 573 |

### Every violation

These are the 52,027 calls for which the judge found no excuse. We sorted them by their times, their words and the faults in force.

| Calls | What happened | Why |
|---|---|---|
| 34,738 | A listing named a site that had a majority. | Three sites each lost a replica and their agent within a second, and stopped for 5 to 14 s. One agent runs all of a lab site's hosts, so it takes every witness with it. This is [a documented limit](../../docs/guarantees.md#1-what-is-acknowledged-stays), which the judge does not excuse. |
| 1,936 | A call for one of those sites, or for a fourth like them, got 503 or 504. | The same. One of these was a leader's freeze of 14 s, which fits the worst wait after a freeze, 14.9 s. |
| 7,790 | A call got 429, in three cases of four from an index node. | About 4,850 came in the 30 s after the three machines went, 1,230 around the heal, 1,580 in the rest of the schedule and 130 at other times. Each burst ended while the load went on. Some index node had a full core in most half minutes of the schedule. |
| 1,569 | A listing named a healthy site. | 1,417 came as the three machines' sites caught up, and 141 in the closing floods. We did not trace the other 11. |
| 474 | A listing, a poll or another call that named no site got 503. | 432 were polls that found no fit index node, nearly all while the schedule was striking those nodes. 25 were at a node that had been held up. |
| 146 | Another call got 503. | 93 were at the busiest site's node, which was still copying its log 5 s after it was back. 49 were at sites that had just come back and awaited their hosts. Four were launches that lacked rights. |
| 355 | A call took over 10 s. | All came as the three machines returned, and 337 at the surviving node of two sites that had lost the other two. That counts a wait for one of the load's own connections. We did not trace why the wait was so long. |
| 1,843 | A connection broke, at the median within 4 ms. | Each was to a node that had lost power earlier. A power loss closes nothing, so we infer that the load reused a dead connection. |
| **550** | **A poll from under a minute before got 400**, and so had to list everything again. | All came between 76 and 150 s, and said that a site had *perhaps* deleted more than is kept. By the code, that word means that the index node lacked some notices, or could not date the poll's start at that site. The load had then run for the two minutes for which every deletion is kept, and index nodes were being restarted. We did not trace it further. |
| 2,626 | An older poll got 400. | These are false alarms, as the next section explains. |

### The digest left a poll's time behind

The digest moves each call to the schedule's clock, which here was 162 s behind the history's. It did not move the time from which a poll asked, so every poll seemed 162 s younger.
We found that out because the refused polls seemed to ask about the future.

That made the rule for 400s too strict. It also made the check of pollers too gentle, as a poller did not have to learn of VMs launched in the first 162 s after its first poll's time. Later launches, and every row that it did get, were checked.
`skerry lab chaos` checks the same history on the right clock, but we had left that step out to save the machines' time. The earlier runs' digests had the same fault.

The digest is mended, with two tests. The histories went with the machines, so we could not judge them again. The split of the 400s above comes from the violations' own records.
With the mended digest, a run of six sites on eight pretend machines, three of which were killed, had no missed change in 353 polls. That says little about 300 sites.

## The tools' load on 100 sites

Two labs ran side by side, each with whole sites on 12 machines and the load on two more. They exchanged loads for the second seed. Each run had 20 s untimed and 40 s timed, and no answer was wrong.

| Seeds 7451 and 7452 | The stated load | The tools' load |
|---|---|---|
| Launch p50 | 9.7, 9.3 | 17.5, 26.6 |
| p99 | 78, 473 | **17,327, 837** |
| p99.9 | 191, 2,441 | 25,084, 1,845 |
| Launches that waited for rights, % | 3.8, 4.5 | 3.1, 3.4 |
| Launches refused while there was room, of about 26,000 | 0, 0 | **708**, 0 |
| A new port: p50; p99 | | 209; 10,301, and 164; 1,901 |
| Cores of nodes and agents | 22.1, 23.3 | 45.6, 46.6 |
| The busiest machine's idle CPU, % | 39, 17 | 4, 10 |
| Most stolen from one machine, % | 26, 25 | 27, 26 |
| The fill, s | 17, 21 | 48, 43 |

The fill no longer stalls. But **the tools' load needs twice the cores**, and its busiest machine was nearly full, so its tail shows a lack of CPU and not the wait for rights.
We did not profile it, and did not try more machines. The stated load's second run was also far slower than any earlier one, and we did not trace that either.
