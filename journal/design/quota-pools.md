# A busy, wide project keeps its rights in pools

**Decision.** When launches keep a project's centre busy with many sites, the project's spare rights move to a pool at each region's depot (`quota/pools/`).
A depot supplies its region, speaks for its waiting launches, and reads its sites for a census. The centre hears only depots. A calm project stops pooling.
For any project, a census recalls only twice its need while that much is spare.

**Result.** In the event model at 300 sites, a giant with 9% to spare waits 47 to 48 ms for rights at the p99, on three traces where 0.8.0 has 164, 1,541, and over 1% refused.
The target is 40, and the estimated limit 16. At its limit it gets no 503, and a 403 takes 1.4 s. A giant that stayed well over its limit still collapsed on slow leaders, which [a later change](quota-at-the-limit.md) cured.

Figures are modelled waits for rights in ms, unless marked real. Each is one run. Seeds 1 to 3 were for tuning. The load `over` was also tuned on 203, and its seeds 204 and 205 are new.

## The problem

On 300 real sites, one tenant with 14% of the launches and 9% to spare made the launch p99 2,384 ms. The model had promised 80, because its steps took no time.
`experiments/quota/leaders.py` now charges for each step, at five times an idle core's cost, and makes one leader in twenty slower still and stalling. That is harsh on purpose.
With it, one large burst makes the centre fall behind. Sites depose it, each new centre takes a census, and a census swept every holder's rights into the centre's unread notes.

## What each change gains

`giant.py --kind shock`, for 60 s on seeds 201, 202 and 203:

| Variant | p99 | Notes a launch | The busiest leader, % |
|---|---|---|---|
| 0.8.0 | 1,541; refused; 164 | 5.4; 18; 0.8 | 100; 100; 97 |
| The guarded census alone | 5,944; 170; 83 | 13; 1.3; 0.5 | 100; 100; 57 |
| Pools alone, on 201 | 48 | 0.8 | 12 |
| **Both** | **48; 48; 47** | 0.7; 0.6; 0.5 | 11; 10; 10 |

Two collapsed runs ran out of CPU time, after 50 s (0.8.0 on 202) and 40 s (the guard on 201). The guard shows no steady gain by itself, and none beside pools: at 3% spare the p99 was 162 without it and 154 with it.
It stays for wide projects that are not pooled, as during an upgrade.

| Other loads, with both | p99 | Target |
|---|---|---|
| 3% spare, on the same seeds | 174; 128; 73 | 100 |
| Slow centre, depots and ledger, with drift; uneven machines | 50; 42 | |
| 1,000 sites, 30 s | 76 | 55 |
| Pooling allowed only 6 s after the burst (seed 2) | 940 in the span of the change, and then 44 | |

## The design, and the options in it

- **A customer sends its whole position,** with the total that it has received. So the depot knows what is on its way, a repeat pays nothing twice, and a lost payment heals.
- **A launch that the depot cannot pay waits in the depot's own line,** as a proxy. The depot then asks, is counted and is judged like any site, so the census needed few changes.
- **A depot gives its sites' use by name.** Sums by region would make the centre's work independent of the fleet. But two depots with different maps could then count one site twice, a reserve
  could not be told from use, and the peaks of sums are weaker evidence than the sum of peaks. By name, it costs the centre about one comparison a site for each round.
- **A customer pays only on its depot's word,** or within a second of it while it has no stock. Paying unasked would empty a cut site.
- **A customer asks the next depot too.** Doing so only for large needs gave 45 and 57 at 9% on seeds 1 and 2, and 152 at 3%. Doing so always gave 48, 53 and 120.

## When to pool

`compare.py --quarter`, on seed 1, with free steps. Its fill is so fast that it pools the largest tenants.

| Pooling begins at | `wide`: p99; notes | `stated`: p99; notes | A giant that rests, and then has its burst |
|---|---|---|---|
| Never (0.8.0) | 110; 9.7 | 60; 0.79 | collapses |
| 15 notes a second | 119; 10.7 | 64; 0.87 | 45 to 57 |
| 50 | 107; 9.9 | 60; 0.86 | 378 and 159: it had stopped pooling |
| 50, or 10 if the spare covers its draws in each region | 107; 11.0 | 64; 0.88 | 45 to 48 |
| **The same, unless it covers them at each site too** | not run | 61; 0.80 | 47 to 48; 110 with 15% spare, as it had stopped |

`tight` and `bursty` moved by 1 ms at most, at the lowest threshold. I expected one threshold to do. But a giant's calm load at its centre is no more than that of smaller, tight tenants, whom pools harm.

## At the limit

In `full` the giant's use wanders about its limit. In `over` its deletes lag by 30%, so that about a fifth of its launches must be refused.

| `over`, with 30,000 servers for 15 s | 403 p99 | Notes a launch | The centre's busy seconds |
|---|---|---|---|
| Proxies and a census by depots (seed 1) | 4,491 | 14 | 14.9 |
| Sites pay with no offer, and ask one depot if it has enough | 5,113 | 12 | 14.6 |
| A depot that is being counted pauses between asks | 2,418 | 12 | 9.9 |
| Rejected: the centre also routes nothing during a census | 3,212 | 13 | 11.4 |
| Without that, on seed 203 | 4,647 | 8.8 | 14.7 |
| The census works by the sizes that wait, and the pause lasts longer | 2,187 | 13 | 8.3 |

| At full size, for 20 s | 503s | 403 p99 |
|---|---|---|
| `full`, seeds 201 and 202, before that last change; 204 | 0; 0; 0 | 1,404; 1,425; none was due |
| `full`, seed 202, on idle cores with no stalls | 0 | 1,536 |
| `over`, seed 203; 204 | 0; **194** | 1,844; 6,642 |
| `over` with `no-second-ask-in-a-census.patch`, seed 204; 205 | 0; **352** | 3,830; 7,389 |

That patch also took the p99 at 3% spare from 174 to 231, so it is not in the product. With the kind `tight` on the same leaders, the other tenants' p99 was 115 beside a giant at its limit, and beside one with room.

A 403 needs the sites' peaks to add up to the limit, so the spare that is in flight must first be spent and then read. That takes several rounds, on fast leaders too, so the target of 1.2 s is missed.

My first pause timed out without having asked, and so deposed the centre, and the collapse came back.

## On real processes

`real_giant.py` runs 24 sites in 4 regions, with 24 launches a second and each quota step slowed 60 times. **Other work kept the four cores 94 to 100% busy,** so only the large differences mean anything.

| Real | Launch p99 | Its wait for rights | Tenths of the run with a p99 over 1 s | WAN messages |
|---|---|---|---|---|
| 0.8.0, seed 1; 201 | 1,703; 4,273 | 1,422; 2,392 | 5; 8 | 59,306; 89,251 |
| Pools, seed 1, beginning at 15 notes a second | 380 | 213 | 0 | 26,577 |
| Pools as shipped, seed 201 | 889 | 742 | 2 | 37,511 |

So small a giant is near the load at which pooling ends. The last run may have met its burst unpooled, which the script does not record.

## Checks

`verification/escrow` has three searches of a 403 through a depot, four rules that each break it when taken away, and walks in which the least load pools the project.
The simulator has the scenario `pools`. `experiments/quota/collapse` runs among the slow tests.

## On later seeds

After [the census's later changes](../bugs/flood-before-pooling.md), `giant.py --kind plain` for 60 s gave these waits at the p99, on seeds 221 to 223.

| Sites | 9% spare | Target | 3% spare | Target |
|---|---|---|---|---|
| 300 | 41; 42; 45 | 40 | 48; 57; 156 | 100 |
| 1,000 | 48; 47; 145 | 55 | 100; 149; 316 | 150 |

Seed 223 was not traced. On 300 real sites the giant's wait at 9% was 69.

## What is left

1. See [the giant over its limit](quota-at-the-limit.md#what-is-left), which also has the runs at 5,000 sites.
2. The guarded census stays although it gains nothing at 300 sites. At 5,000 it spares a burst the reading of every site.
3. The model has been [set beside real processes](time-at-full-size.md#the-model-beside-real-processes) only for the other tenants.
4. On 1,000 real sites the giant's wait was 327 ms at the p99 and the others' 151, on machines that were short of CPU. Neither has been traced. The fill also made a storm of dials there. First launches' notes to ledgers, depots and centres are a suspect.
5. Pooling begins by a count of notes, which suits leaders up to about ten times slower than an idle core. It could go by the measured time of the centre's steps.
