# The manual's figures up to 0.8.0

**Superseded.** This was the page on performance, whose figures came from several builds of 0.7.0 and 0.8.0, and early ones of 0.9.0. [Today's page](../../docs/performance.md) has the current ones.

## At full size

Each column is one run of [`benchmarks/many_machines`](../../docs/reference/lab.md#the-peak-on-many-machines) on a build of 0.9.0, with the stated load and a giant tenant that has 9% of its quota to spare.
There was 1% packet loss and one cut site, and all sites past the first 300 were hubs. The machines had 8 cores each, and their hosts took a tenth of the CPU or more at the median.
No answer was wrong at 300 or 1,000 sites. **The run at 5,000 is not verified,** as the index refused the lists that two of its ten loads needed for their last check.
[The journal](time-at-full-size.md) says where the time goes.

| | 300 sites | Target | 1,000 sites | Target | 5,000 sites | Limit |
|---|---|---|---|---|---|---|
| Build; the fleet's machines; seconds timed | `b5423441`; 44; 180 | | `ae88fdd6`; 56; 120 | | `905e9abd`; 120; 120 | |
| Servers | 400,000 | | 450,000 | | 580,000 | |
| A launch, p50 | 9.2 | | 18 | | 21 | 1.5 |
| **Its p99** | **250** | 100 | **459** | 130 | **889** | 70 to 83 |
| Its p99.9 | 765 | 300 | 1,300 | | 3,905 | |
| The giant's wait for rights, p99 | 55 | 40 | 94 | 55 | 124 | 16 to 29 |
| Launches that failed, % | 0 | under 0.1 | 0.003 | under 0.1 | 0.01 | |
| Polls that were refused, % | 4 | under 0.1 | 15 | under 0.1 | 81 | |
| A listing's age, p99 | 1,495 | 1,100 | 3,905 | 1,100 | 4,964 | 550 |
| Cores of nodes and agents | 86 | 55 | 136 | | 254 | 11 at 300 |
| Seconds to start | 19 | | 43 | 60 | 231 | 20 |

Unless it says otherwise, the rest of this page has figures of earlier builds, beside the targets that those had. Each is given as met, missed or [not measured](#not-measured).

## How to read the figures

- A launch is timed from when it was due until it is acknowledged, by which time it is on disk. Unless a row says otherwise, it is sent to the server's own site.
- *Rights* are the share of a project's [quota](../../docs/reference/quota.md) that a site holds. A launch with rights in hand needs no other site, and one without them must first fetch some.
- The *stated load* is [the usual mix of calls](../../docs/reference/bench.md#the-load) at a fleet's peak. A smaller fleet gets the same rates for each site.
- A *limit* is the best that the work allows: a round trip, a commit, or a program that does only what it must. The limits were worked out on other machines, so their multiples are rough.

Hosts are fake, and times are in milliseconds unless a unit is given. The *usual machine* is a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host, with Python 3.11.
Scripts that are named without a folder are in `benchmarks/`.

Unless they name 0.8.0, the figures come from several builds of 0.7.0. The newest two are `8ce12c95` and then `a1dde513`, which lack only some of the release's last fixes. A figure from an *older build* has not been measured again since.
The journal has every run, for [one machine](figures-of-0.7.0.md), [many machines](fleets-of-0.7.0.md) and [faults](faults-of-0.7.0.md).

## The main job

A tenant launches a server, follows it with status and list calls, and deletes it, while the fleet is at its peak.
These commands ran three times on `a1dde513` and three times on 0.6.0, in turn, on the usual machine. No call failed, and no answer was wrong.

```sh
skerry lab up --sites 30 --loss 1 --seed 63047
skerry bench --seed 63047 --warmup 5 --seconds 25
```

| At 30 sites | Target | Median of 3 runs | Worst run | 0.6.0's median | Limit, and the median's multiple | Result |
|---|---|---|---|---|---|---|
| A launch, p99 | set only for larger fleets | 52 | 54 | 49 | | |
| A lone launch with rights in hand, p50 | 2.5 | 5.2 | 5.2 | 4.3 | 1.5: 3.5 | missed |
| One in a burst of 24, p50 | 5 | 15.6 | 16.0 | 12.8 | 2.3: 6.8 | missed |
| A `changes-since` poll's first page, p50 | 35 | 34.8 | 34.8 | 119 | a round trip of 20 to 40 | met, but missed on another seed |
| A page of 100 servers, p50 | 33 | 32.5 | 32.5 | 32.1 | the same | met, but missed on another seed |
| A full page of 1,000, p50 | 125 | 187 | 213 | 187 | the same: about 5 or more | missed |
| A listing's age, p99 | 1,100 | 796 | 846 | 907 | | met |
| Its greatest age | 5,000 | 1,064 | 1,451 | 1,023 | | met |
| A site's WAN traffic, kB a second | 55 | 90 | 90 | 83 | 25: 3.6 | missed |
| Cores of nodes and agents | set only for 100 sites | 6.1 | 6.2 | 5.0 | | |

Polls are much faster than in 0.6.0, but launches are slower and cost more CPU. A site's write waits for every replica, so that the site can resume by itself after a power cut.
That is [the largest known part](quiet-sites.md) of the extra cost. The two versions' p99s overlap.
The seed also sets the distances between sites. With seed 63029, `8ce12c95` took 37 ms for a poll and 34.5 for a page of 100.

The same commands with seed 951377 ran three times on 0.8.0, in turn with 0.7.0. No call failed, and no answer was wrong. Each cell has the median, and then the range.
Launches and deletes are slower. The machine's host disturbed the two slower runs of 0.8.0. [The journal](cost-of-0.8.0.md) has three other seeds.

| At 30 sites | 0.7.0 | 0.8.0 |
|---|---|---|
| A launch, p50 | 6.0 (5.5 to 6.1) | 7.3 (6.7 to 7.5) |
| A launch, p99 | 60 (53 to 61) | 67 (66 to 71) |
| A delete, p50 | 4.9 (4.4 to 5.0) | 6.2 (5.6 to 6.4) |
| A status call, p50 | 1.6 (1.5 to 1.7) | 1.7 (1.5 to 1.7) |
| A page of 100 servers, p50 | 33.4 (32.8 to 33.8) | 33.8 (33.1 to 34.1) |
| A full page of 1,000, p50 | 193 (178 to 202) | 211 (191 to 215) |
| A poll's first page, p99 | 92 (77 to 235) | 80 (71 to 106) |
| Cores of nodes and agents | 6.5 (6.1 to 6.8) | 7.3 (6.8 to 7.7) |

## An idle site

A lab of four sites with no servers rested for 15 s, and was then measured for 20 s. These are three runs of `8ce12c95`, in turn with 0.6.0, on the usual machine.

| | Target | Median of 3 runs | Worst run | 0.6.0's median | Limit, and the median's multiple | Result |
|---|---|---|---|---|---|---|
| CPU of a site's three nodes, ms a second | 5 | 13.7 | 14.1 | 12.1 | about 2: 7 | missed |
| A node's resident memory, MB | | 64 | 64 | 55 | | |
| A site's WAN traffic, kB a second | | 0.8 | 0.8 | 0.8 | | |

## Races

`races.py` sends more launches at once than can succeed, on a lab of 50 sites with 1% loss. These are three runs of `8ce12c95`, in turn with 0.6.0, on the usual machine.
Each time is in seconds, until the last answer. Exactly the right number of launches succeeded in every race.

| Race | Target | Median of 3 runs | Worst run | 0.6.0's median | Result |
|---|---|---|---|---|---|
| 1,500 launches at 50 sites, for a quota of 500 cores | exactly 500, within 1.2 s | 1.23 | 1.76 | 0.93 | **the time is missed in two runs** |
| The same 500 cores, all at one site | | 0.49 | 0.71 | 0.53 | |
| 50 launches for a host's last ten slots | each is filled once | 0.19 | 0.19 | 0.18 | met |

## On many machines

These figures are from older builds, on machines of 8 cores each. No answer was wrong. At 100 sites, each row has three runs of `skerry bench` for 30 s.
The shared hosts took up to a third of a machine's CPU in these runs, and more in 0.6.0's, so the runs do not show which version has the better tail.
One target is for a load written outside the project. Two kinds of [the family](../../docs/reference/bench.md#the-family-of-loads), `mixed` and `bursty`, stand in for it.

| At 100 sites | Target | Median of 3 runs | Worst run | Limit, and the median's multiple | Result |
|---|---|---|---|---|---|
| A launch under the stated load, p50 | | 7.1 | 8.0 | | |
| **Its p99** | 45 | **69** | 79 | under 30: 2.3 or more | missed |
| Its p99.9 | 200 | 202 | 211 | | missed in two runs |
| A launch under the two kinds, p99 | under 100 | 270 | 365 | | missed |
| Its p99.9 | 200 | 846 | 1,287 | | missed |
| A page of 100 servers, p50 | 33 | 39 | 41 | a round trip of 20 to 40 | missed |
| A poll's first page, p50 | 35 | 43 | 45 | the same | missed |
| A listing's age, p99 | 1,100 | 1,043 | 1,130 | | missed in one run |
| Cores of nodes and agents | a quarter under 0.6.0's 22.8 | 22.9 | 24.3 | about 8: 3 | missed |

**[The tools' load](../../docs/reference/bench.md#the-load) misses its target, a p99 of 35 ms, by far.** That load adds the look-ups, networks and ports that real tools use, and its limit is near zero if those give 100 ms of warning.
Two runs of 40 s at 100 sites gave 837 and 17,327 ms, and the worse run refused 2.7% of its launches. The fleet used 46 cores, which nearly filled the busiest of the 12 machines.
On the same machines, the stated load used 23 cores and had a p99 of 473 and 78 ms ([journal](peak-after-the-index-fixes.md#the-tools-load-on-100-sites)).

Real processes should add at most 15 ms to the p99 of a model with no CPU cost, and the limit is about 3. **That target is missed.** In one run at 300 sites, `mixed` and `bursty` were 27 and 79 ms above
[the event model](#the-wait-for-rights), which already counts some CPU cost.

### The whole peak

The whole peak is 2,000 launches a second, with the rest of the stated load. Each row is one run of an older build. No run lost a write, passed a quota or gave a wrong answer.
**Each whole run missed the target of refusing under 0.1% of calls of any kind.**

| Fleet | Launch p99 | Refusals |
|---|---|---|
| 300 sites for 11 minutes, with 993 faults and seven machines losing power | 224 | 0.6% of launches and of listings, cut sites included. 0.25% of all calls were refused, late or named a healthy site as unavailable, with no fault to excuse them. |
| The first 46 s of that run, with no faults | 224 | 14 calls in over a million, and no poll. This part met the target. |
| 300 sites for 40 s, with no faults † | 112 | An eighth of the polls. |
| 1,000 sites with a million VMs and 50,000 projects, for 2 minutes † | 7,864 | 0.4% of launches, 89% of listings and every poll. |

† These two runs used `skerry bench`, on builds with a slower listing index. The one at 300 sites also missed three other targets: a launch's p99.9 was 224 ms, a poll's median 100, and the p99 of a listing's age 1,959.

The run with faults used [`verification/peak`](../../verification/peak/README.md) on 44 machines, and the fleet took about 130 cores. It times only accepted launches, from when they were sent.
Its counts leave out lists with `complete=true`, which are always refused while a site is cut. [The journal](peak-after-the-index-fixes.md) sorts every refusal by its cause.

- No call got 403 or 409 while there was room, which meets that target.
- Seven in ten of the unexcused calls were due to four sites that lost a replica and all their hosts together, and so stopped for up to 14 s.
- Index nodes refused listings in bursts after faults, and recovered while the load went on. About 550 polls got 400, though they asked for less than a minute of changes. The fix for those has run only in the simulator.
- Writes resumed within 0.75 s of each of 183 leaders' deaths, which meets the target of 1 s.
- After one machine's loss, the launch p99 was 149 to 289 ms, and the slowest launch took 1.6 s. That misses the targets of 200 ms and 1 s. When three machines came back together, the p99 was 7.6 s, and 355 calls took over 10 s.
- The check that a poller loses no change was partly blind in this run.
- Eight tenants launched at every site against a full quota. With about ninety such tenants, a still older build filled 38 machines, and 8% of its calls failed with no excuse. That load has not been repeated.

An index node has one core, and on these machines the peak takes about half of it. Past 50,000 rows it moves its memory onto huge pages, on Linux 6.1 or later, which saves about a tenth of its CPU.
`python -m benchmarks.index_peak --faults` simulates two such nodes among a whole fleet's others, with a stall, a restart and a cut ([figures](whole-copies.md)).

## The wait for rights

**These figures are simulated,** on an older build. The event model, `experiments/quota/compare.py`, runs the real quota code and times only the wait for rights, with relays and the leader's time.
Each row is [one run](quota-map.md) of a quarter of each load. The thin fleet's seed had been used for tuning at 300 sites.
The limit of 70 assumes that the true odds are known, and that of 83 assumes today's placement.

| Launch p99 | Target | Measured | Limit, and its multiple | Result |
|---|---|---|---|---|
| Mean of [the eight kinds](../../docs/reference/bench.md#the-family-of-loads), at 300 sites | 80 | 80 | 70: 1.1 | met |
| The worst kinds, `tight` and `wide` | 115 | 128 and 119 | | missed |
| The mean in a thin fleet of 1,000 sites | 90 | 96 | 83: 1.2 | missed |

The next figures are of 0.9.0. They are simulated too, by `experiments/quota/giant.py`, on leaders that take five times an idle core's time for each step and may stall. [The journal](quota-pools.md) has the runs.

| A giant's wait for rights | Target | Each run | Limit | Result |
|---|---|---|---|---|
| p99 at 300 sites, with 9% to spare | 40 | 48, 48, 47 | 16 | missed |
| With 3% | 100 | 174, 128, 73 | 27 | missed in two runs |
| With 9%, at 1,000 sites | 55 | 76 | 26 | missed |
| With 9%, at 5,000 sites | 60 | 193 | 29 | missed |
| [Over its limit](quota-at-the-limit.md), a 403's p99 | 1,200, and no 503 | 1,625, 1,710, 2,370 and 1,317, with none | | missed |

## One site at the fleet's peak

`hot_site.py` sends launches to one site, and checks every answer. Each launch comes with its delete, nine status reads and a detailed fleet-wide page of 100. The site has 400 hosts with an agent each,
in a fleet of six sites with 1% loss. Its three nodes each have eight cores of their own, which they share with their [workers](../../docs/internals/workers.md).

A site *holds* a rate if its launch p99 is under 50 ms and it serves 99% of all calls. A server's *life* is all the work from its launch to its delete.
These are single runs of older builds, on the usual machine with Python 3.13. No answer was wrong and no server was lost.

```sh
python benchmarks/hot_site.py --rates 800 --seconds 600 --kills --senders 4 --agents 2 --seed 81235
```

| | Target | Measured | Limit, and its multiple | Result |
|---|---|---|---|---|
| **Launches a second held for ten minutes** | 3,000 | **800**, at a p99 of 35 ms | 12,000: a 15th | missed |
| From idle to half of that at once | no 429 or election | none, at 400 a second | | not measured at 1,500 |
| The leader's µs for a server's life, when it is full | 180 | 573, at 1,745 a second | 68: 8.4 | missed |
| The site's CPU for a life with its reads, ms | 3.0 | 7.2 | 0.92: 7.8 | missed |
| The leader is killed at 800 a second: seconds until writes resume | 1 | 0.29 | | met, also at [the whole peak](#the-whole-peak) |
| Launches that the other two nodes refuse with 429 in those 12 s | none | 15% | | missed |
| A worker is killed: the longest pause in launches, s | | 0.03 | | |

No higher rate was tried for ten minutes. The leader's row is the best of three short runs. The host kept the other two waiting for CPU, and they gave 662 and 933 µs.

## Beside the peers

Each system ran one site of 40 hosts on six cores of the usual machine, under the same driver. Skerry was an older build. A launch comes with ten status reads, a list of 100 and its delete.
These are from the one round of three in which the host was quiet. In the worst round, no system held any rate.

| | Launches a second with a p99 under 50 | Most launches a second |
|---|---|---|
| Skerry, on Python 3.13 | 607 | 739 |
| Kubernetes 1.34.3 | 96 | 302 |
| The same with no quota | 194 | 293 |
| Nomad 1.11.3 | 83 | 106 |

**The targets of 1,200, and of four times the best peer, are missed.** The work differs: Skerry served plain HTTP, Kubernetes had TLS and no kubelet, and Nomad has no quota.

## Faults at the peak

Each row is three runs of an older build, under the stated load's rates for a site and with no operator acting. The labs of four and six sites shared a busy machine.

| Fault | Target | Measured | Result |
|---|---|---|---|
| A machine with a replica of every group dies | launch p99 of 200 ms in the next 6 s; the slowest in 1 s; no 429 or 5xx | The p99 was 171 ms, and 354 in the worst run. The slowest launch took 513 ms, and no call failed. `lost_machine.py`, 20 sites | met in two runs, but missed at [the whole peak](#the-whole-peak) |
| A host dies | avoided within 1 s of a closed connection and 5 s of silence | It was avoided at once, and after 2.5 s. `sick_hosts.py`, 6 sites | met |
| That host has a BMC | its opted-in servers run elsewhere within 2 minutes | 69 to 72 s, with mock BMCs. Deletes on that host wait for the fence. | met |
| Three hosts of 40 fail every boot | no ERROR; the doctor names them | No ERROR, and just those three were named. | met |
| A site loses power, and one machine stays dead | serves within 30 s, with nothing lost | 2.0 to 3.1 s after its processes started, with nothing lost. `lost_sites.py`, 6 sites | met |
| One node of each group runs a tenth of the time | under 0.1% of others' calls get 429 | No call failed. `lost_machine.py`, 20 sites | met |
| A site's link is too thin for its pages | a quick 429; others see nothing | Its listings were answered or refused in 0.35 s at the median, and at worst 1.3 s at p99. No other call failed. 4 sites, with a lighter load elsewhere | met for the others; its 429s were not timed apart |
| A tenth of the sites are cut past the directory's trim, and return together | others' p99 within 2x; no election; listings fresh in 10 s | At most 1.7 times, none, and 1 s. The cut sites had no reserves, and their launch p99 was up to 10 s. Their reads were not judged. `lost_sites.py`, 20 sites | met for those three |

### Too few cores

The whole peak does not fit on one 32-core machine. An overloaded fleet sheds requests with 429, some calls get 504, and it mends when it has idle CPU again ([journal](refuse-only-for-a-queue.md)).
A fleet needs more CPU in its first minute, while it opens its links, and while its tenants grow fast, as rights then move for many launches. Leave the machines idle cores.

`collapse.py --squeeze-to 3 --warmup-s 4 --before-s 4 --overload-s 30 --after-s 16` takes thirty sites, which need about six cores, from eight to three. A call is served if its first try is answered within 2 s.
These are three runs of seed 941207 on the usual machine, in turn with 0.7.0. **0.8.0 misses most targets,** as its nodes refuse only for their own queues.

| | Target | 0.7.0 | 0.8.0 |
|---|---|---|---|
| Calls served, % | 65 | 69, 78, 77 | 34, 41, 32 |
| Launches served, % | | 18, 34, 32 | 14, 18, 16 |
| Elections | 0 | 2, 0, 0 | 1, 3, 3 |
| From a launch's answer to ACTIVE, p99, s | | 5.8, 3.6, 3.5 | 28, 19, 17 |
| A 429's p50, ms | 100 | 57, 49, 54 | 159, 185, 226 |
| Its p99, s | 0.1 | 3.6, 3.0, 1.5 | 4.8, 4.6, 5.6 |
| Normal again after the cores return, s | | 4, 2, 2 | 8, 2, 4 |

No answer was wrong, and no client saw a step still unfinished after 15 s. With another seed, 0.8.0 took up to 12 s to recover. Slightly older builds served as little as 19% and left up to 72 steps unfinished, or 109 when their host took their cores away.

## A cut site

`cuts.py` cuts each site in turn, and counts what tenants can still launch. This is one run of `8ce12c95`, on eight sites in three regions, with 1% loss and no other load.

| Tenant | Target | Measured | Result |
|---|---|---|---|
| It has 24 of its 100 cores [reserved](../../docs/reference/reserves.md) at the cut site | the site launches all that is reserved | All 20 such tenants launched 24 cores there, and the other 76 elsewhere. | met |
| It has no server at the cut site | no call is refused or slower | All 64 launches were accepted. Half of them took a whole quota. | met for refusals; not timed |
| It uses 1 of its 500 cores, at the cut site | | Another site launched 372 of the 499 spare cores. | |
| It uses 100 of its 500 cores, at the cut site | | Another site launched about 200 of the 400 spare cores. | |

## Floods and long steps

**These figures are simulated.** The real code runs without sockets, TLS or disks, and work takes the CPU time that it really used. The floods are one run of `a1dde513`, and the directory one of `8ce12c95`, on one core of a busy machine.
A node does one thing at a time, so a long *step* of its loop delays every other call there.

`python -m benchmarks.floods --scale 3` floods a site's leader with each of 26 costly calls in turn, for 3 s. Meanwhile a neighbouring tenant sends that node 750 status calls and launches.
`python -m benchmarks.large_directory` takes a directory of 50,000 projects through a long cut and two restores.

| | Target | Measured | Result |
|---|---|---|---|
| Elections caused by a flood | none | none | met |
| The neighbour's calls, while an admin makes 1,000 projects and users at once (0.8.0, `--scale 10`) | | None failed in the latest run, and the status p99 was 81 ms. **On a slower core some still fail.** | |
| Its calls, while the audit log is flooded with reads (the same) | | None failed, and the status p99 was 40 ms. | |
| Its calls in every flood, in three runs of 0.8.0 at `--scale 3` on the usual machine | | None failed, and there was no election. In turn with those, 0.7.0 failed 237 in one run of three. | |
| Its calls in the other 24 floods | | None failed. The status p99 was 5 to 172 ms, against 1 with no flood. | |
| The longest step of a site's node in any flood, at 15,000 projects | 20, at 50,000 projects | 77 | missed |
| The longest step at 50,000 projects, after a long cut or a site's restore | 20 | 11 | met |
| The same, in a region's restore | 20 | 40 | missed |

## A tenant's other calls

These have no target. Each is the median of five calls, one at a time, in milliseconds. They come from one run of
`tenant_routes.py` for each column, on an older build with 3 sites of 300 fake hosts that had four cores of a busy machine.

| Call | A tenant of 10 servers | Of 10,000 |
|---|---|---|
| A plain launch at the endpoint's site | 3.7 | 6.5 |
| The same with dedicated CPUs and huge pages | 4.5 | 5.7 |
| The project's usage, first page | 35 | 187 |
| Every project's detailed usage, first page | 35 | 153 |
| Making a trust | 202 | 204 |
| `createImage` | 257 | 267 |
| Staging an image | 258 | 265 |
| An upload of 1 MiB | 633 | 683 |
| Its download at a site that keeps it, and at another | 6 and 722 | 8 and 772 |
| An upload of 64 MiB | 1,293 | |
| Its download at a site that keeps it, and at another | 199 and 3,237 | |

## A larger fleet

A node's costs should grow by at most 25% from 300 sites to 1,000, and by 100% to 5,000. `python -m verification.scale`
simulates one region's real nodes among generated peers, at the stated peak and with one site cut. The two larger fleets
have a million servers, and the rows held are extrapolated from a twentieth of them. Work is counted in lines of Python
that were run, and links from the fleet map.

Rows that say when they were counted come from a whole simulated fleet, with all of its regions and one small site in each. They count messages between groups,
and so show the directory's traffic, lists and silence. The largest such fleet is run only once the smaller ones meet their targets.

A site's node should keep at most 35 links in a large fleet, and a region's node 200 at 1,000 sites and 300 at 5,000. Bursts through far sites must open none.
The command fails while any cost misses. With `--allow-known`, as in CI, it fails only if the list of those costs changes, or one of them passes its cap.

There are 30 index nodes at any size, so each one's links, messages and work grow with the sites that it serves, and its rows with the fleet's servers. A region's work and messages grow with its row and column of the directory's grid.
The messages that a site sends when regions stall miss on some seeds.

The check does not measure the size of the directory's copy, or other sites' quota, calls and kept rows. Its readers ask for no polls or rendered rows, so it understates an index node's work.
On [real processes](fleets-of-0.7.0.md#what-a-node-costs) of older builds, from 300 sites to an overloaded 1,000, an index node's WAN bytes grew 2.3 times, which misses the target.
Its memory grew by a third, and a site node's by two thirds. Those include the directory's copy, so memory was not measured against its target.

| Node | Cost | 300 sites | 1,000 sites | 5,000 sites | Result |
|---|---|---|---|---|---|
| a region's other node | WAN bytes a second | 4,322 | 2,966 | 9,529 | missed |
| a region's other node | WAN messages a second | 42 | 23 | 70 | met |
| a region's other node | lines for a changed group | 10,025 | 2,192 | 1,607 | met |
| a region's other node | lines run a second | 5,503 | 2,306 | 17,673 | missed |
| a region's other node | links | 400 | 142 | 222 | met |
| a region's other node | messages a second after a list at each site | 9 | 18 | not run | missed |
| a region's other node | messages a second as all regions stall for 4 s | 14 | 34 | not run | missed |
| a region's other node | messages a second when quiet | 10 | 19 | not run | missed |
| a region's other node | messages a second with a new project a second | 15 | 24 | not run | missed |
| a site's node | WAN bytes a second | 5,420 | 5,564 | 5,945 | met |
| a site's node | WAN messages a second | 19 | 11 | 9 | met |
| a site's node | lines for a changed group | 6,070 | 2,071 | 1,908 | met |
| a site's node | lines run a second | 15,052 | 14,296 | 11,599 | met |
| a site's node | links | 227 | 28 | 29 | met |
| a site's node | links that bursts through far sites open, in all | 3 | 0 | not run | met so far |
| a site's node | messages a second after a list at each site | 6 | 6 | not run | met so far |
| a site's node | messages a second as all regions stall for 4 s | 38 | 41 | not run | met so far |
| a site's node | messages a second when quiet | 8 | 7 | not run | met so far |
| a site's node | messages a second with a new project a second | 16 | 11 | not run | met so far |
| an index node | WAN bytes a second | 715,506 | 844,147 | 1,285,488 | met |
| an index node | WAN messages a second | 460 | 568 | 995 | missed |
| an index node | lines for a changed group | 8,446 | 6,353 | 4,458 | met |
| an index node | lines run a second | 272,312 | 400,807 | 625,049 | missed |
| an index node | links | 149 | 289 | 1,089 | missed |
| an index node | rows held | 392,160 | 994,020 | 998,820 | missed |

## The network API

A launch with a security group and a tenant's network takes about 1 ms more than a plain one. These calls have no target.

`network_routes.py` times one call at a time, on four sites with fake guests, and the table gives medians. The tenant's servers are at every site, and half of them are on its own networks.
The new port is at a site 30 ms from the endpoint. The first column is the middle of three runs of `8ce12c95` on the usual machine.
The second is one run of an older build, in another lab on a busy machine, so the columns do not show what size alone costs.

| Call | 10 servers | 10,000 servers |
|---|---|---|
| A plain launch | 5.0 | 11.6 |
| A launch with a group and a network | 6.1 | 13.6 |
| Make a group, rule, network, subnet or router; add a subnet to a router; delete a router | 219 to 229 | 267 to 301 |
| Delete a network; take a subnet from a router; delete a group | 468; 486; 507 | 590; 664; 661 |
| Make or delete a port or floating address; show a port | 32 to 35 | 31 to 43 |
| Change a port | 64 | 68 |
| List groups, networks or routers | 1 to 2 | 1 to 2 |
| List subnets; floating addresses | 53; 94 | 62; 97 |
| List ports by network; by name | 83; 93 | 98; 109 |
| List a page of 100 ports; of the default size | 95; 94 | 160; 297 |
| Each server's ports in turn | 30 | 0.5 |

On an older build, openstacksdk's `list_servers()` took 0.7 s for 10 such servers, and 130 s for 10,000 on a crowded machine. Of that, 106 s were the client's own CPU time, and it waited 8 s for Skerry.
With `floating_ip_source: none` in `clouds.yaml`, it took 36 s, and waited 1 s.

## Server sets

A [set](../../docs/reference/server-sets.md) of three servers at each of 100 sites is listed as `ACTIVE` 3.9 s after its request, at the median of seven rounds. The
target is 5 s, and **the first round missed it, at 5.7 s**. The others took 2.7 to 4.1 s. Showing the set took under 0.1 s, and rolling it with no
`min_ready_s` took 2.0 to 3.7 s.

These are from an older build, with `server_sets.py` on `skerry lab up --sites 100 --loss 1`, with a quota of exactly 300 servers. The machine was
shared with other work, at a load average of 150 to 250. [The journal](server-sets.md#figures) has each round.

## Not measured

These targets have no figure for 0.7.0. Nova has not been run beside this release either.

| | Target | Limit |
|---|---|---|
| The launch p99 of an outside load, on 300 sites at the whole peak | under 100 | |
| What real processes add to the model's p99, at 1,000 sites | 20 | about 3 |
| A launch that must fetch rights, beyond its round trip: alone; in a burst of 24 | 7; 12 | about 3; 4 |
| One site goes from idle to 1,500 launches a second, which is more than it holds | no 429 or election | |
| A node's memory at 1,000 and 5,000 sites, apart from the directory's copy | within 25% and 100% of that at 300 | flat |
| A site that a tenant never used is cut or not built, at the peak. The stated load has both, but was not timed without them. | no call is slower | |
| A region is lost at the peak | access can be ended at once; half of the free quota stays usable; one command re-homes its projects | |

Tests check a region's loss without that load. Until an operator re-homes a lost region, its projects cannot get new quota.

