# What 0.7.0 gained and cost

**Result.** One site holds 800 launches a second for ten minutes, and a poll takes a quarter of the time. The launch p99 at 30 sites is no better: in the latest runs it was 52 ms against 49, and the ranges overlap.
A quiet site is dearer than in 0.6.0: its median launch takes 1 ms more, and the fleet needs a fifth to a third more cores. On six cores a busy site gained nothing.

Each table sets a commit beside 0.6.0 (`d69bfba`), unless it names another. The two ran in turn on a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host.
Every run is given, in its order. No answer was wrong. Times are in ms. *Waiting* is the time that the machine's cores waited for the host's, summed over a run.
[Larger fleets](fleets-of-0.7.0.md) and [faults](faults-of-0.7.0.md) have entries of their own. The last three sections are of earlier commits.

## Thirty sites

Both ran on Python 3.11. No run waited more than 17 s.

```sh
skerry lab up --sites 30 --loss 1 --seed 70919
skerry bench --seed 70919 --warmup 5 --seconds 25
```

| | `e80a67e` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.8, 5.9, 5.6 | 4.8, 4.9, 4.4 |
| Its p99 | 47.9, 44.7, 46.5 | 46.1, 45.2, 45.6 |
| Its p99.9 | 90, 56, 53 | 107, 66, 64 |
| Alone with rights in hand, p50 | 5.5, 5.5, 5.3 | 4.5, 4.6, 4.3 |
| In a burst of about 24 with rights in hand, p50 | 18.9, 17.1, 15.6 | 13.3, 15.2, 12.4 |
| A poll's first page, p50 | 35.2, 36.2, 34.8 | 144, 129, 141 |
| Cores | 6.57, 6.55, 6.29 | 5.25, 5.35, 5.12 |
| Of which the sites' nodes | 5.52, 5.54, 5.33 | 4.27, 4.34, 4.12 |

That commit has [the work on quiet sites](quiet-sites.md), whose gain does not show here. Before it, on seed 51377, `dc3d306` used 6.25, 6.30 and 6.19 cores against 4.96, 4.95 and 4.73,
with a p99 of 60.9, 54.6 and 54.6 against 52.5, 51.9 and 51.4.

A later source, `7f262bf`, then ran on seed 92707. Its first run waited 66 s, and the others at most 27 s.

| | `7f262bf` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.9, 5.2, 5.8 | 4.8, 4.6, 4.4 |
| Its p99 | 51.4, 47.0, 49.9 | 45.6, 47.5, 51.9 |
| Its p99.9 | 70, 60, 61 | 167, 162, 164 |
| A poll's first page, p50 | 38, 36, 41 | 193, 194, 196 |
| Cores | 6.70, 6.01, 6.69 | 5.42, 5.11, 5.02 |

I guessed that the fill starts workers, which then linger. That was wrong: both versions ran 139 processes throughout. Those runs, of `aebae29` with a warm-up of 45 s,
waited 165 to 1,017 s, which spoiled their timings. They used 7.63, 6.16 and 7.86 cores against 5.19, 6.31 and 5.38, with a p99 of 245, 64 and 213 against 55, 925 and 47.
The new version's user time was highest in the first 10 s after the fill in each run, so a short warm-up may overstate its cost. What it does then is not known.

### Just before the last fixes

`8ce12c95` ran the same commands on Python 3.11, with seed 63029, which no run had used. In each run one launch was rightly refused at its tenant's limit, and no call failed.

| | `8ce12c95` | 0.6.0 |
|---|---|---|
| Waiting, s | 15, 0.4, 52 | 39, 3, 3 |
| Launch at its own site, p50 | 5.6, 5.1, 6.8 | 5.0, 4.5, 4.8 |
| Its p99 | 56.3, 50.9, 62.2 | 53.0, 51.4, 48.9 |
| Its p99.9 | 78, 77, 78 | 72, 69, 63 |
| Its p99 with rights in hand | 27.9, 20.5, 30.0 | 20.7, 16.6, 18.0 |
| Launches that waited for rights, % | 3.7, 3.7, 3.9 | 4.5, 4.4, 3.3 |
| Their p50, with the round trip | 47.0, 43.8, 51.4 | 47.0, 47.5, 44.7 |
| Alone with rights in hand, p50 | 5.4, 4.8, 6.4 | 4.7, 4.3, 4.6 |
| In a burst of about 24 with rights in hand, p50 | 18.9, 15.2, 23.1 | 16.4, 13.7, 13.3 |
| A poll's first page, p50 | 36.6, 36.2, 38.1 | 102, 102, 113 |
| All of a poll's pages, p99 | 1,326, 679, 633 | 3,229, 5,541, 6,503 |
| A page of 100, p50 | 34.5, 33.4, 35.5 | 34.5, 34.1, 34.5 |
| A full page of 1,000, p50 of 10 to 18 pages | 209, 185, 206 | 204, 200, 159 |
| Listing age, p99 | 907, 907, 781 | 916, 765, 889 |
| The greatest age | 1,043, 1,064, 1,023 | 1,274, 944, 1,033 |
| WAN MB in the 25 s | 68.5, 66.4, 67.3 | 58.6, 60.8, 60.4 |
| The same in kB/s for each of 30 sites | 91, 88, 90 | 78, 81, 81 |
| Cores | 6.33, 5.75, 7.39 | 5.43, 5.04, 5.36 |
| Of which the sites' nodes | 5.41, 4.95, 6.34 | 4.45, 4.13, 4.39 |
| The load's own lateness, p99 | 2.6, 1.0, 1.5 | 1.3, 1.3, 2.0 |

**The median p99 is a tenth above 0.6.0's, and above its whole range.** The new version's runs rank as their waiting does, and in the one pair with a quiet host the two p99s were equal.
So these runs cannot tell a worse tail from a busier host. The median launch, the p99.9, the cores and the WAN's bytes were worse in every pair.

More fixes then landed, so `a1dde513` ran the same way on the new seed 63047, and had a quieter host. No call failed, and two or three launches in each run were rightly refused at their limit.

| | `a1dde513` | 0.6.0 |
|---|---|---|
| Waiting, s | 1, 7, 6 | 7, 9, 12 |
| Launch at its own site, p50 | 5.4, 5.4, 5.4 | 4.3, 4.5, 4.7 |
| Its p99 | 53.5, 51.9, 51.9 | 47.5, 49.4, 53.5 |
| Its p99.9 | 100, 99, 98 | 97, 107, 114 |
| Alone with rights in hand, p50 | 5.1, 5.2, 5.2 | 4.1, 4.3, 4.4 |
| In a burst of about 24 with rights in hand, p50 | 14.7, 16.0, 15.6 | 12.8, 12.1, 15.8 |
| A poll's first page, p50 | 34.8, 34.8, 34.8 | 119, 113, 120 |
| A page of 100, p50 | 32.5, 32.5, 32.5 | 32.1, 32.1, 32.5 |
| A full page of 1,000, p50 | 213, 187, 159 | 193, 134, 187 |
| Listing age, p99 | 846, 788, 796 | 907, 907, 788 |
| The greatest age | 1,451, 1,033, 1,064 | 1,012, 1,023, 1,033 |
| WAN kB/s for each of 30 sites | 90, 88, 90 | 82, 83, 84 |
| Cores | 6.06, 6.14, 6.18 | 4.83, 5.04, 5.20 |

The poll and the page of 100 meet their targets only on this seed. 0.6.0's page gained as much, so the likely cause is the seed's geography.

## Against the baseline

The commands are the same, with seed 81233, a warm-up of 10 s and 15 s timed. Each version ran its own load, and the baseline's has no keys, polls or cut site. No run waited more than 19 s.

| | `022a08b` | The baseline, `5d0fad5` |
|---|---|---|
| Launch at its own site, p50 | 5.3, 5.0, 5.0 | 4.7, 4.3, 4.8 |
| Its p99 | 48.9, 50.4, 51.4 | 282, 209, 299 |
| Cores | 5.93, 5.64, 5.58 | 5.42, 4.85, 5.59 |

## One busy site

Both ran on Python 3.13, under the same load. A dash means that over 1% of launches were refused. Only the last pair had a quiet host.

```sh
python benchmarks/hot_site.py --skerry PROGRAM --rates 600 900 1200 1800 --seconds 8 --go-on --cores 8 --senders 4 --agents 2 --seed 60413
```

| | `764db1e` | 0.6.0 |
|---|---|---|
| Waiting, s | 400, 119, 1 | 546, 169, 4 |
| Launch p99 at 600 a second | 138, 41, 25 | -, 1,002, 56 |
| At 900 | 76, 235, 42 | -, 156, 219 |
| At 1,200 | -, -, 61 | -, -, - |
| Launches served a second, of 1,800 | 922, 1,525, 1,745 | 961, 1,073, 1,507 |
| The leader's µs for each of those | 933, 662, 573 | 947, 932, 670 |
| The site's CPU for a life, at 900 | 8.5, 9.9, 7.2 | 8.4, 8.8, 9.4 |

These are single runs of `022a08b` on a quiet host, with seeds 81234 and 81235.

| Step | Launch p50; p99 | Notes |
|---|---|---|
| From idle to 400 a second at once, for 8 s | 10.7; 48.4 | No call was refused, and there was no election. |
| 800 a second for ten minutes | 13.6; 34.8 | No call was refused. The leader used 0.70 cores, and a life cost the site 7.19 ms. |
| The leader is then killed | 29.1; - | Launches paused for 0.29 s. In those 12 s, 1,417 of about 9,600 got 429, and 95 open calls broke. |
| A worker is killed | 16.3; 60.9 | Launches paused for 0.03 s, and 31 open calls broke. The closing audit lacked no server. |

The first step's script did not count its rate as held, as it completed under 99% of the calls that it expected. No higher rate was tried for ten minutes.

## Beside the peers

Each system ran one site of 40 hosts on six cores, driven by the same outside program. A cycle is a launch, ten status reads, a list of 100 and a delete, for one tenant.
Skerry ran on Python 3.13. The first round waited 262 to 395 s. In the second, 0.6.0 and Kubernetes with no quota waited 171 s, and the others 6 s. The third had a quiet host.
A dash means that the search found no rate, down to its lowest.

| | Launches a second with a p99 under 50 | Most launches a second | CPU for a cycle, ms |
|---|---|---|---|
| Skerry `bc4fc4b` | -, 549, 607 | 310, 667, 739 | 10.4, 7.5, 6.7 |
| Skerry 0.6.0 | -, -, 607 | 463, 335, 821 | 8.3, 10.5, 5.6 |
| Kubernetes 1.34.3 | -, 62, 96 | 205, 265, 302 | 27.5, 21.4, 19.8 |
| The same with no quota | -, 132, 194 | 164, 248, 293 | 28.5, 21.4, 20.2 |
| Nomad 1.11.3 | -, 70, 83 | 33, 64, 106 | 95, 86, 56 |

Preparing writes at workers moves work off the leader, and adds to the total. With only six cores for three nodes, that gains nothing. The site's memory also rose, from 630 MB to 1,150.

## Races, an idle site and the network API

Each run made a lab of four sites with 1% loss and seed 63030, and let it rest for 15 s. It then read the processes' CPU time and the relay's bytes over 20 s.
The new version next ran `network_routes.py --servers 10 --rounds 3` there, which times 30 launches of each kind. Last, `races.py` ran on a new lab of 50 sites, with the same loss and seed. Both versions used Python 3.11, and every count was exact.

| | `8ce12c95` | 0.6.0 |
|---|---|---|
| Waiting, s | 27, 10, 8 | 52, 10, 7 |
| 1,500 launches race for 500 cores, s | **1.76**, 0.88, **1.23** | 0.91, 1.05, 0.93 |
| The same 500 cores from one site, s | 0.71, 0.49, 0.46 | 0.66, 0.48, 0.53 |
| 50 launches race for a host's last ten slots, s | 0.19, 0.18, 0.19 | 0.19, 0.18, 0.18 |
| An idle site's three nodes, ms of CPU a second | 13.7, 14.1, 12.6 | 12.2, 12.1, 10.7 |
| Its agent's | 1.5, 1.2, 1.0 | 0.6, 0.6, 0.2 |
| An idle node's resident MB | 64, 64, 64 | 55, 55, 55 |
| An idle site's WAN kB/s | 0.79, 0.77, 0.75 | 0.78, 0.78, 0.75 |
| A plain launch, p50 | 5.2, 5.0, 4.8 | |
| With a group and a network | 6.2, 6.1, 5.4 | |
| Making a network | 192, 229, 219 | |
| Deleting it | 421, 479, 468 | |
| Making a port | 35, 35, 33 | |
| A page of 100 ports | 73, 97, 95 | |

**The race for 500 cores missed its 1.2 s twice, and 0.6.0 never did.** That target was to stay met. The new version also had the fastest run, so three runs do not settle whether it is slower. The cause was not traced.

## Cuts, floods and a large directory

Each is one run of `8ce12c95`'s source, on one core of a busy machine. 0.6.0 was not run beside it.

`cuts.py --seed 63031` ran on eight sites in three regions, with 1% loss. All 64 launches of tenants with no server at the cut site were accepted. All 20 tenants with 24 of 100 cores reserved launched 24 at the cut site and 76 at another.
With 1 of 500 cores in use at the lost site, four tenants each launched 372 elsewhere. With 100 in use, they launched 200, 200, 200 and 204.

`python -m benchmarks.large_directory` gave longest turns of 10.3 ms after a long cut, 11.2 in a site's restore and **40.4** in a region's. The copies were level after 11.0, 1.2 and 103 s.

`python -m benchmarks.floods --scale 3 --jobs 1` ran 26 floods, and none caused an election. These rows include the worst of each column.

| Flood | Longest turn | The neighbour's status p99 | Its launch p99 | Its failed calls, of 750 |
|---|---|---|---|---|
| None | 5 | 2 | 5 | 0 |
| Single launches | 28 | 9 | 25 | 0 |
| Launches of 500 at a time | 33 | 26 | 34 | 0 |
| Detailed pages of servers | 47 | 160 | 255 | 0 |
| The audit log | 61 | 71 | 112 | 0 |
| An admin makes 1,000 projects and users at once | 40 | 548 | 548 | **83** |

No flood failed a neighbour's call when [work was first bounded](bounded-work.md), at a scale of 10. The script does not keep the statuses of the 83, and their cause was not traced.

Run alone on the later `6fbb1207`, the admin's flood failed no call, with a status p99 of 100. Alone on `8ce12c95` it failed 212, with 789. That looked like a fix, and was not.
The whole script on `a1dde513` failed **295** calls in that flood, with 673, and **153** in the audit log's, with 515. Its other 24 floods failed none, no flood caused an election, and the longest turn was 77.
Most floods served fewer calls in that run, so its core was probably slower.

## With most of the fixes

With only the fixes for lost data and wrong answers, the medians of a launch's p50, its p99 and the fleet's cores were 3 to 4% higher. Each lies inside
0.6.0's own range, so these runs cannot tell that from noise. The fixes were measured together, on 30 sites with seed 702, so no cost is known for one of them alone.

The host kept the machine waiting for CPU for 47 s in the first run of 0.6.0, and for about 4 s or less in each of the others.

| | `8f9e4aa` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.0, 4.6, 4.9, 4.6 | 5.2, 4.4, 4.4, 4.8 |
| Its p99 | 60.9, 58.0, 62.8, 66.7 | 67.4, 56.3, 58.6, 60.3 |
| Its p99 with rights in hand | 19.3, 18.4, 19.5, 16.0 | 19.5, 16.6, 18.7, 16.0 |
| Status, p50 | 1.6, 1.5, 1.6, 1.5 | 1.7, 1.4, 1.5, 1.6 |
| A listing of 100, p50 | 34.1, 33.8, 34.1, 33.4 | 34.5, 33.4, 33.4, 33.8 |
| A poll's first page, p50 | 111, 113, 116, 109 | 114, 113, 116, 113 |
| Cores | 5.43, 5.10, 5.49, 5.10 | 5.60, 4.92, 4.99, 5.26 |
| Of which the agents | 0.20, 0.19, 0.20, 0.19 | 0.17, 0.15, 0.15, 0.16 |

Only the agents' cost is higher in every run. The likely cause is that they now keep each server's record.

## With networks, images, deposits, batches and datagrams

These features cost more than the first steps of the write path gained. Neither table shows a gain, and no cost is known for one feature alone.

The first is `skerry bench --seed 88213 --warmup 5 --seconds 25`, on 30 sites with 1% loss.

| | `421ae33` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.2, 5.1, 4.5 | 4.9, 4.9, 4.4 |
| Its p99 | 55.7, 50.4, 48.9 | 50.4, 51.9, 48.9 |
| In a burst of about 24 with rights in hand, p50 | 18.2, 15.8, 14.7 | 15.8, 13.5, 12.3 |
| The machine's CPU seconds for the whole run, with its set-up | 672, 676, 608 | 620, 578, 564 |

The second is `benchmarks/hot_site.py --rates 600 1200 --seconds 10 --go-on --cores 7 --senders 6`.

| | `f9612a9` | 0.6.0 |
|---|---|---|
| At 600 launches a second: p50 | 18.0, 25.0, 15.0 | 12.9, 13.2, 19.9 |
| Its p99 | 49.9, 92.8, 35.5 | 30.6, 30.3, 144.0 |
| The site's CPU for a life | 8.24, 10.39, 7.82 | 7.69, 7.92, 9.18 |
| A poll's p99 | 47, 111, 45 | 247, 235, 308 |
| At 1,200 a second: p50 | 102, 211, 103 | 27, 119, 48 |
| Launches that got 429 | 82, 1,630, 0 | 0, 627, 0 |

## Before those fixes

This used seed 701 and 20 seconds. The host kept the machine waiting for 24 to 45 s in the first run of `5d7c476` and the last two of 0.6.0.
In the second run of `5d7c476` the load's own sender was also late, by 12.6 ms at p99 against about 2. That was not traced.

| | `5d7c476` | 0.6.0 |
|---|---|---|
| Launch at its own site, p50 | 5.0, 4.3, 4.5 | 4.0, 6.0, 4.0 |
| Its p99 | 56.8, 99.5, 49.9 | 49.9, 59.7, 58.6 |
| Cores | 5.49, 5.20, 5.09 | 4.64, 6.06, 4.61 |
