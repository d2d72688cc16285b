# The figures of 0.4.0

**Result.** On the family of loads, 0.4.0's launch p99 was about a quarter of 0.3.0's, but it missed its target of 100 ms on two seeds of three. On the stated load it was no better, and missed 50 ms.
One site carried twice as much as before, which was still short of the whole peak, and the fleet needed as many cores as it had.

These were the manual's figures until 0.5.0, and are kept as they were written. Their load had no idempotency keys and no polls, and its fleet was whole.
[Performance](../../docs/performance.md) has today's figures.

## The machines

All are AMD EPYC virtual machines on shared hosts, whose speed varies by half. The figures for 100 and 300 sites come from machines of 8 cores with about twelve whole sites
on each. Others send the load over HTTPS, through a software tunnel, and [relays](../../docs/reference/lab.md#the-wan) add the WAN's delay and loss. There even a launch with its rights in hand takes about 8 ms,
and 20 to 40 at p99. The two versions ran on the same machines, one after the other, and one load generator drove both.

```sh
skerry lab create --sites 100 --loss 1 --seed S --machines ... --whole-sites    # then `skerry lab up --machine K` on each
skerry bench --seed S --warmup 20 --seconds 40 --keep --kind tight --kind bursty
```

## Launches on the family of loads

These are 100 sites on eight machines, with seeds 201, 202 and 203, two kinds side by side and 40 s timed. No answer was wrong, and no launch timed out or was refused while there was room. Times are in ms.
The last column is 0.4.0's. The targets are a mean p99 under 100 with no kind over 170, under 50 on the stated load, a p99.9 under 250, and under 0.5% in the last column. **Each is missed in at least two runs.**

| Kind | p99, 0.3.0 | p99, 0.4.0 | p99.9, 0.3.0 | p99.9, 0.4.0 | Launches of one-site tenants that wait, % |
|---|---|---|---|---|---|
| `roomy` | 235, 240, 42 | 61, 50, 42 | 545, 545, 433 | 136, 171, 105 | 0.4, 0.0, 0.5 |
| `mixed` | 464, 450, 334 | 133, 75, 68 | 692, 633, 567 | 180, 202, 164 | 0.0, 1.7, 0.0 |
| `tight` | 534, 498, 528 | 109, 140, 143 | 898, 742, 713 | 191, 221, 226 | 0.0, 0.0, 0.0 |
| `bursty` | 488, 498, 392 | 106, 187, 110 | 692, 706, 596 | 204, 369, 189 | 0.6, 0.0, 0.2 |
| `drift` | 376, 446, 441 | 110, 111, 126 | 584, 658, 672 | 189, 204, 189 | 0.0, 0.0, 0.0 |
| `clustered` | 372, 437, 380 | 54, 62, 66 | 626, 639, 596 | 124, 189, 713 | 0.0, 0.0, 0.0 |
| `wide` | 478, 523, 483 | 129, 178, 144 | 758, 742, 658 | 217, 273, 221 | 0.0, 0.0, 4.8 |
| `large` | 483, 469, 488 | 84, 111, 100 | 728, 699, 699 | 176, 187, 164 | 0.0, 1.0, 0.4 |
| **Mean of the eight** | 429, 445, 386 | **98, 114, 100** | 690, 670, 617 | 177, 227, 246 | |
| `stated` | 67, 53, 64 | 69, 64, 75 | 572, 488, 428 | 169, 178, 162 |  |
| `full` | 1,394, 889, 1,141 | 1,108, 403, 437 | 1,863, 1,300, 1,422 | 2,298, 1,119, 2,465 | 0.0, 0.0, 0.8 |

On `full`, the p99 of a 403 is 1,939, 953 and 1,153, against a target of 500 and 0.3.0's 1,772, 1,422 and 1,326 ([why](quota-direct-payments.md#left-unsolved-a-large-tenant-that-stays-at-its-limit)).
On the stated load the fleet uses 19 to 20 cores, where 0.3.0 uses 18 to 19. A status call through another site takes 24 to 34 beyond its round trip at p99, where it took 287 to 321.

On one 32-core machine, the stated load's p99 was 54, 52 and 53, and 0.3.0's was 57, 49 and 49 (`benchmarks/family.py --kinds stated`, in turn, before [the last fix to the links](one-record-a-turn.md)).
Its p50 was 5 in both versions, and 18 to 20 at p99 with rights in hand. A page of 1,000 servers had become slower, at a p50 of 118 to 154 against 73 to 95.

The event model runs the real quota code with no CPU cost, and times only the wait for rights. On the same seeds its mean p99 is 73 to 96 ms at 100 sites and 104 to 112 at 300, where 0.3.0 has 359 to 459.
On the stated load it is 36 to 37 and 58 to 59, which is **worse than 0.3.0's 31 to 34**. A cut site with no reserve fits four more launches at least as often as in 0.3.0, on each kind.
[The journal](quota-placement.md#the-result) has those tables.

## At the peak

This is one run of each version, with 300 sites on 24 machines, the stated load, seed 204 and 60 s timed. No answer was wrong, and no launch timed out. Times are in ms.

| | Target | 0.3.0 | 0.4.0 | |
|---|---|---|---|---|
| **Launch at its own site, p99** | under 50 | 107 | **95** | missed |
| p99.9 | under 250 | 567 | 215 | met |
| p50; p99 with rights in hand | under 3; under 10, on one machine | 8.2; 42 | 8.1; 44 | missed here |
| Launches that wait for rights; that take over 50 ms | | 4.2%; 2.6% | 4.1%; 3.4% | |
| A 403, p50 and the slowest of about 50 | p99 under 500 | 550; 1,636 | 290; 2,345 | missed |
| Status through another site, beyond its round trip, p99 | under 60 | 337 | 35 | met |
| A launch through another site, likewise | under 60 | 412 | 89 | missed |
| From acknowledged to seen ACTIVE, p99 | under 100 | 57 | 57 | met |
| Status at its own site, p99 | under 10 | 31 | 28 | missed |
| First page of the largest tenant, p50 and p99 | under 50; under 200 | 44; 153 | 43; 111 | met |
| Listing age, p99 and greatest | under 1,500; 5,000 | 1,367; 2,670 | 1,339; 2,392 | met |
| **Cores of nodes, workers and agents** | 15% under 0.3.0 | 60.2 | **59.7** | missed |
| Seconds to launch the 400,000 long-lived VMs | | 23 | 33 | |

## One site at the fleet's peak

`benchmarks/hot_site.py` sends one site launches, each with its delete, nine status reads and a detailed fleet-wide page of 100, and checks every answer. The site's three nodes
have 8 cores each for themselves and their [workers](../../docs/internals/workers.md), in a fleet of six sites with 1% loss. The target is 2,000 launches a second with a p99 under 50 ms for ten minutes. **It is missed.**

These are three runs of each version in turn, of only 8 s a rate, on a 32-core EPYC machine that ran nothing else. No answer was wrong and no server was lost.
They were taken before [a fix to how busy nodes read](one-record-a-turn.md).

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Launch p99 at 400 a second, ms | 29, 42, 26 | not run |
| Launch p99 at 600 a second, ms | about 8% of calls refused | 34, 39, 62 |
| Launches served a second, when full | 546, 546, 548 of 600 | 1,113 and 1,182 of 1,200, with nearly all reads and a launch p50 of 80 to 92 ms; the third run stopped at 600 |
| Cores of the three nodes, when full | 2.6 to 2.7 | 7.9 to 8.0 |
| The longest pause in launches when the leader is killed at 600 a second, s | not run | 0.18, 0.09, 0.06 |
| The same when a worker is killed | | 0.02, 0.02, 0.03 |

The limit is the leader's one core ([journal](api-workers.md#what-a-site-then-carries)). A leader's death broke 57 to 79 calls and a worker's 6 to 19,
and no call was refused. The script's overload is twice the rate that was held, which here was only about the site's capacity, so goodput at twice the capacity is not measured.

```sh
python benchmarks/hot_site.py --rates 600 1200 2000 --seconds 8 --kills --overload
python benchmarks/hot_site.py --rates 200 400 600 --seconds 8 --skerry ../0.3.0/.venv/bin/skerry
```

## The other targets

The scripts are in `benchmarks/`.

| | Target | Measured | |
|---|---|---|---|
| 500 cores from 50 sites | exactly 500, in 1.5 s | Exactly 500, in 3.3, 2.7 and 1.8 s, where 0.3.0 took 1.1, 1.0 and 1.4. All 500 were then usable from one site. `races.py`, 32 cores, three runs of each in turn. | **missed, and slower** |
| A race for a host's last slots | each filled once, p99 under 1.5 s | Each filled once, with a p99 of 0.11 to 0.28 s, where 0.3.0 had 0.47 to 1.14. The same runs, from 50 sites and not 300. | met at 50 sites |
| A cut site | launches all that is reserved there | All 24 reserved cores, for each of 12 tenants. `cuts.py`, eight sites, three runs. | met |
| A cut of a site where a tenant has no server | blocks no launch elsewhere | All 48 first launches and all 48 later ones were served, where 0.3.0 served 24 and 48. The same runs. | met |
| A tenant loses its only site | | It launches a median of 246 to 259 of its 499 spare cores elsewhere, where 0.3.0 gave 166 to 170. The same runs. | |
| A fleet squeezed from five cores to one for 10 s | | Goodput was 36 to 48% of normal and still falling, where 0.3.0 had 22 to 31%. It was normal 4 s afterwards. `collapse.py`, 30 sites, three runs. | |
| Floods of the dearest calls | no election; others' p99 within 2x | No flood caused an election, where five of twelve did in 0.3.0. Another tenant's status p99 rose from 1 ms to between 2 and 57. `floods.py`, simulated with real CPU time, [one run](bounded-work.md). | met for elections only |
| One tenant's burst | listings never past 5 s | [Others' rows stay at 1.1 s](../../journal/design/earlier-figures.md#listings-in-simulation). A burst across a whole region [passed the bound](check-of-0.8.0.md#summary-of-the-runs). | met for one tenant |
| 1,000 sites | a site's cost within 25% of its cost at 300 | [The listing's cost for each site is about flat](../../journal/design/earlier-figures.md#listings-in-simulation), simulated, but its age is past 1.5 s at p99. No real fleet of that size was run. | not shown |
| One site beside Kubernetes, Nomad and Nova | five times the best | Not run for 0.4.0. | not shown |
| An idle site; 5% of sites cut at the peak | | Not timed for 0.4.0. | not shown |
