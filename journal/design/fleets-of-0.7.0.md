# 0.7.0 on 100, 300 and 1,000 real sites

**Result.** No run lost a write, passed a limit or gave a wrong answer, though machines lost power. With no faults, 300 sites carried the whole peak for a minute, apart from an eighth of the polls.
**They did not carry it under faults, and 1,000 sites did not carry it at all.** An index node has one core, and on these machines the peak leaves almost none of it spare. Once it falls behind, most listings get 429.

## The questions

Nothing of 0.7.0 had run on more than one machine. A hundred sites at their peak need half of a 32-core machine, 300 do not fit on it,
and no process on it can lose its unsynced writes. So these questions needed more machines.

1. Do 300 sites keep every promise for ten minutes at the whole peak, while machines lose power in the second half? What is each refusal due to?
2. Can 1,000 sites hold a million VMs and 50,000 projects, and take the whole peak? What does each node cost there, beside its cost at 300 sites?
3. What are the launch's p99 and the fleet's cores at 100 sites, beside 0.6.0's? How far are real processes from the event model at 300 and 1,000?

## The machines

Each was a virtual machine with 8 cores of an AMD EPYC and 32 GB, and ran Python 3.11. The 100 sites of 0.6.0 needed 22 of these cores, where 0.5.0's had needed 17 on the usual machine.
The network between them took about one core of each, and a round trip on it took at least 2 ms. The hosts were shared, and took up to 64% of a machine's CPU during a run. The tables call that *stolen*.

Every lab had 1% loss, one further site that was cut, and one that was not built. The load came from further machines over HTTPS. Times are in ms unless a unit is given.
Except in the runs with faults, each site was whole on one machine.

## 300 sites at the whole peak, beside 0.6.0

This is `skerry bench` with seed 7422, on the same 29 machines in turn, with 20 s untimed and 40 s timed. Each column is one run. No answer was wrong.
In each run, the part of the load with the largest tenant was still waiting for polls or auditing when its time ran out, so only seven of the eight parts finished the closing audit.

| | `97e19b9` | 0.6.0 |
|---|---|---|
| Launch p50; p99; p99.9 | 8.9; 112; 224 | 8.2; 154; 473 |
| p99 with rights in hand | 62 | 113 |
| Status at its own site, p99 | 24 | 52 |
| A page of 100: p50; p99 | 48; 287 | 47; 399 |
| A poll's first page: p50; p99 | 100; 2,208 | 268; 2,779 |
| All of a poll's pages, p99 | 24 s | 28 s |
| Listing age: p99; greatest | 1,959; 4,964 | 1,978; 3,165 |
| Listings that got 429; polls, of about 4,000 | 0; **491** | 27; **336** |
| Cores of nodes and agents | 91.9 | 86.8 |
| An index node's share of a core, % | 78 on average, and at most 88 | 57 to 92, in one look at 19 of them |
| Most stolen from one machine, % | 10 | 31 |

Both versions run their index nodes close to the limit. We did not run 0.6.0 under faults, so we do not know whether it would fall over as 0.7.0 does.
An earlier run at `0cfa3f9` lost the largest tenant's part altogether. Its other seven parts had a launch p99 of 156 and a p99.9 of 1,978, and 195 of their polls were refused.

### Beside the event model

`mixed` and `bursty` ran side by side on those machines at `0cfa3f9`, with seed 7421, a key on every launch and 447 launches a second. No call failed, and no answer was wrong.
The model ran each kind by itself, on the same trace and the lab's own geography. It counted its hops and the leader's time, so the gap to a model with no CPU cost is larger.

| p99 of a launch | Model | Real processes | Gap |
|---|---|---|---|
| `mixed` | 98 | 125 | 27 |
| `bursty` | 67 | 146 | 79 |

At 1,000 sites, with seed 7431, the model gave 81 and 126. There is no real figure. On 44 machines that lab was not ready in the 140 s that we allowed.
We first thought that `lab up` had failed while it published the fleet map. But that error came from our script's next command. On 43 machines `lab up` was still waiting for nodes that did not answer, and each named a region's. [They were probably index nodes](#why-the-lab-of-1000-sites-was-not-ready).
We ran neither kind at the whole peak.

### Why the lab of 1,000 sites was not ready

The run's logs are gone. We later made the same lab again without starting it, with 1,001 whole sites, 44 machines and seed 7431, and counted from its map.

| Guess | What we found |
|---|---|
| The relays ran out of descriptors. | No. With every kept link open, the fullest needs about 8,900 of 20,000. |
| Region nodes could not shake so many hands. | Unlikely. The busiest takes 1,982 kept links, which is a few seconds of CPU. We did not count retries. |
| Index nodes were too busy to answer within the 2 s that `lab up` allows. | **Exactly 43 of the 44 machines have an index node**, and 43 were still waiting. All 44 have some region's node. |

That points at the storm of recalls which [the other lab of 1,000 sites](#1000-sites-a-million-vms-and-50000-projects) showed at its start. We do not know that they were the same 43.
[Recalls are now short](index-at-the-peak.md#what-each-change-gained), but no lab of this size has been started since.

## 300 sites under faults for ten minutes

Both runs used [`verification/peak`](../../verification/peak/README.md), with its schedule for the first 280 s. From 376 s on, four machines lost power one at a time, and three lost it together,
which took the majority of some groups. A loss dropped the replicas' unsynced writes and lasted 15 to 19 s. Five of the seven machines were frozen for 10 s first, so that they fell silent. The agents' disks kept their writes.

**Both runs failed the promises of service and time.** The second is a gentler test than the first, and does not replace it. Each process of the chaos load adds two rivals, which launch at every site against a full quota,
and it also crowds sites and searches for room. In the second run a patch let only four processes do those things, and the fleet had more machines.

| | First run | Second run |
|---|---|---|
| Commit; seed | `0cfa3f9`; 7441 | `0d6b208` with the change of `56c017c`; 7442 |
| Machines; their idle CPU | 38; 9 to 15% | 44; 18 to 47% |
| Launches a second, with retries | about 2,650 | about 2,150 |
| Calls; faults | 20,571,895; 999 | 18,852,350; 1,008 |
| Lost, exceeded, leaked, or not linearizable | 0 | 0 |
| False listings, polls, 403s or 409s | 0 | 0 |
| Listings and polls that could be checked | 127,745; 527 | 486,440; 2,180 |
| Calls refused, or naming a healthy site, with no excuse | **1,641,389** | **992,207** |
| Calls that a healthy node did not answer properly within 10 s | **16,663** | **5,880** |
| Writes resumed after a leader's kill: median; worst; times over 1 s | 0.66 s; 11.2 s; **33** of 183 | 0.24 s; 3.2 s; **1** of 176 |
| Failures to mend | **25** | 0 |
| An accepted launch at its own site, from its sending: p50; p99 | 163; 1,916 | 18; 315 |
| Its p99 in the 6 s after each lone machine's loss | 704, 815, 703, 1,489 | 169, 160, 172, 202 |
| The slowest in those 6 s | 1,421, 4,103, 3,011, 7,406 | 1,000, 771, 903, 843 |
| The load's own lateness, p99 | 78 | 59 |

Of the 25 failures to mend, 18 were region nodes that were not healthy 60 s after their machine's last fault, and 7 were closing listings that did not succeed within a minute.

### Every refusal

Each 429, 503 and 504 is in one row. We sorted them by the faults in force and by their own words.

| Cause | First run | Second run |
|---|---|---|
| 429 to a listing under the load, nearly always from an index node | 1,262,307 | 719,950 |
| 429 to another call under the load | 321,820 | 10,545 |
| 429 at a node that was frozen or just back | 16,442 | 8,250 |
| 429 in the fill or the closing floods | 23,405 | 2,538 |
| The call's own site, or its server's, was cut | 21,699 | 18,940 |
| One of those sites had no majority | 14,099 | 15,063 |
| The node at which it entered was frozen or just back | 13,857 | 2,590 |
| It named another site that was cut for a time | 7,203 | 541 |
| It named another group that had no majority | 3,566 | 723 |
| It asked for `complete=true` while a site was cut | 1,377 | 13,868 |
| It named the site that was cut throughout, mostly in a search for room | 1,227 | 136 |
| Other 503s and 504s | 120,146 | 8,146 |

In the first run, 92,132 of the last row were launches whose rights were not gathered in time. In the second, 7,660 were listings and polls, mostly for want of an index that was level, and 476 were launches.
The largest groups of those launches came within 40 s of the three machines' return, while a region that had lost its majority recovered. We did not trace these calls one by one.

In the second run, the late calls that we read were at one busy site that had lost a node. Launches had a p99 of 7.9 s in the 10 s after the three machines came back.

### Why they failed

**The first run's rivals filled every machine.** Site nodes used about 150 cores, and the largest part of the busiest ones' profiles was quota's notes. A project at its limit gets a census of every site that has held its rights,
and about ninety rivals used all 300. We infer that these censuses were the cause, and did not count them. Listings were being refused from the tenth second.

**In the second run, the index failed by itself.** Listings were whole for 30 s, during which the schedule began to kill index nodes. From then on the index nodes used 90% of a core on average, and about 60% of listings got 429.
That went on when no fault was in force. Listings were whole again about 10 s after the load ended, and after about 70 s in the first run.

No one thing fills an index node. These are shares of ten nodes' samples in the second run.

| | After 70 s | After ten minutes, on nine nodes |
|---|---|---|
| Serving pages, of which rendering rows is up to a half | 29% | 24% |
| Recalling notices, and answering such calls | 16% | 15% or more |
| Applying rows | 11% | 11% |
| Judging whether it is behind | 3% | 8% |

Being late makes work. A late node misses notices, so it is marked at every site and then recalls their whole history. It misses pushes too, so it pulls rows from its peers, which are as busy.

## 1,000 sites, a million VMs and 50,000 projects

The lab had 50 regions, 90 index nodes and 30,000 hosts on 48 machines, with seed 7432. It ran `6707d76` with the change of `4950e95`. Before the peak, its index nodes were restarted on a build that also had the change of `0cfa3f9`.

| Step | What happened |
|---|---|
| The first start | Each index node recalled every notice from all 89 others at once, which took about 60% of its time. After about 160 s, 10 machines were still not ready. |
| The second start | A node now asks twelve at a time, and stops when more cannot help. Every machine was ready in 100 to 109 s. Each start was made once. |
| 50,000 projects | They were paced at about 220 a second, and took five minutes. |
| The fill | Begun beside the last projects, it saturated the machines. Two of the load's eight parts at a time then launched 4,200 VMs a second, until the index nodes fell behind. Two parts gave up on 429s. |
| A profile then | A third of an index node's time went on comparing every peer's offers for every request, and a seventh on pruning, which read every project for every site. Both were changed. Their gain was not measured alone. |
| The rest of the fill | A patched load took over the VMs from listings, and launched what was lacking. So the fill's VMs were checked by their count for each project, site and size, and not by their ids. |

The stated load then ran at 2,000 launches a second, for 40 s untimed and 120 s timed. The machines were 8 to 47% idle.

| | |
|---|---|
| Wrong answers, with a closing audit of every project and host | 0 |
| VMs at the end | 1,001,394 |
| Launches accepted; refused while there was room | 238,283; 864 |
| A launch at its own site: p50; p99 | 34; **7,864** |
| Status at its own site: p50; p99 | 9.7; 183 |
| Listings refused; answered, nearly all of them naming sites | **202,974**; about 25,000 |
| Polls refused | **All 12,036** |

So the target is missed. Three minutes after the load, the index nodes still spent 39% of their samples on answering recalls, and listings were slow. The change above shortens that storm at a start, and does not end it.
We gave up a run at half the peak for that reason.

### What a node costs

These are means from `benchmarks/node_costs.py`. The first column is from the run at `0cfa3f9` with no faults. **At 1,000 sites most listings were being refused**, so that column shows what a node spent, and not what the load needs. Bytes are those of TCP links, in both directions.

| | 300 sites at the peak | 1,000 sites at the peak | 1,000 sites, empty and just started |
|---|---|---|---|
| A site's node: CPU, ms a second | 73 | 40 | 19 |
| Resident MB | 119 | 199 | 97 |
| Links | 307 | 236 | 231 |
| WAN kB a second | 45 | 24 | 10 |
| An index node: CPU, ms a second | 782 | 780 | 218 |
| Resident MB | 590 | 794 | 179 |
| Links | 1,020 | 1,457 | 1,443 |
| WAN kB a second | 1,653 | 3,850 | 1,254 |
| A region's other node: CPU, ms a second | 45 | 50 | 133 |
| Resident MB | 126 | 376 | 170 |
| Links | 1,041 | 2,225 | 2,769 |
| WAN kB a second | 68 | 122 | 57 |

## 100 sites, beside 0.6.0

Each run had a new lab on 12 machines, with 20 s untimed and 30 s timed. The versions took turns, and this version's generator drove both. The first seed of each load ran `e80a67e`, and the others `6707d76` with the change of `4950e95`.
Seven of the sixteen machines were exchanged after the first seed, because much of their CPU was stolen. No answer was wrong.

| The stated load, seeds 7401, 7402 and 7403 | 0.7.0 | 0.6.0 |
|---|---|---|
| Launch p50 | 8.0, 7.1, 6.7 | 8.0, 6.4, 7.0 |
| p99 | 79, 69, 59 | 281, 89, 128 |
| p99.9 | 202, 211, 123 | 721, 240, 276 |
| p99 with rights in hand | 40, 32, 30 | 255, 48, 112 |
| Launches that waited for rights, % | 3.7, 4.5, 3.4 | 3.7, 4.4, 3.2 |
| A poll's first page, p50 | 45, 43, 43 | 219, 185, 189 |
| A page of 100, p50 | 41, 39, 39 | 43, 39, 41 |
| Listing age, p99 | 1,130, 1,043, 992 | 1,495, 1,075, 1,002 |
| Cores of nodes and agents | 24.3, 22.9, 22.5 | 22.9, 21.8, 22.8 |
| Most stolen from one machine, % | 27, 4, 8 | **45, 40, 46** |

**These runs do not show that the tail is better than 0.6.0's**, because far more CPU was stolen in all three of its runs. The polls' gain is too large for that to explain. The cores did not fall.

We had no outside load. In its place, `mixed` and `bursty` of the family ran side by side, with a key on every launch.

| Seeds 7411, 7412 and 7413 | 0.7.0 | 0.6.0 |
|---|---|---|
| Launches a second | 557, 654, 454 | 557, 654, 454 |
| Launch p50 | 7.3, 6.3, 6.6 | 6.8, 6.4, 6.4 |
| p99 | 270, 123, 365 | 219, 308, 608 |
| p99.9 | 846, 433, 1,287 | 742, 620, 1,274 |
| p99 with rights in hand | 270, 38, 334 | 164, 265, 614 |
| Calls that got 429 | 0, 0, 28 | 0, 0, 0 |
| Cores of nodes and agents | 24.2, 23.5, 18.6 | 22.6, 22.7, 16.7 |
| Most stolen from one machine, % | 36, 23, 31 | 39, 64, 10 |

In five of the six runs, launches with rights in hand were about as slow as the rest, so quota did not set those tails. We did not trace what did.

**The tools' load gave no figure, in five tries.** Its fill is far slower than the stated load's, apparently because a site asks the region about each project's networks at its first use.

| Try | What happened |
|---|---|
| 1 | The fill ended 25 s after the time that we had set for the load. |
| 2 | We reused a lab whose boot marks were still there, so its replicas rightly refused to serve from empty disks. |
| 3 | The fill stalled for over 30 s and gave up, with 503s that said a region had not answered about a project's networks. |
| 4 | The fill made about 500 VMs a second, and we stopped it. |
| 5 | With at most 25 launches in flight for each process, the fill took about two minutes. The load ran, but did not end before its time limit, so its figures were lost. |

One further try was stopped while it made its tenants, as it had as little time as the first.

## What else went wrong

- Our first layout put 100 sites on 7 machines, with their replicas apart, and the load on one. They were 22 to 44% idle. The stated load had a p99 of 129, and 39 polls got 429.
  0.6.0 gave no figure in its time, and nor did the family, whose load lost half of its machine's CPU.
- We first planned the 1,000 sites' load at 6,667 launches a second, as the bench scales its rate by the number of sites. The whole peak needs `--load 0.3` there.
- `skerry bench` and `skerry lab chaos` failed on a machine that only sends load, as it has no relay through which to publish the unbuilt site. They now say so and go on.
- In a rehearsal on nine sites, three of five machines went together, and with them a whole region and most replicas of several sites. That region's projects then got no new rights until the site that was cut throughout was healed.
  This is [the documented limit](../../docs/reference/repair.md#a-regions-trustees) of losing trustees' copies.
