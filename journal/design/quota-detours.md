# Taking the detours out of the wait for rights

*[A map of idle rights](quota-map.md) has replaced the hints, and hubs no longer pass asks on to holders.*

**Decision.** A short site asks with a margin, hubs know the holders, and spare rights are bid for by every region within reach. Advice is learned off the launch's path.

**Result.** On unseen seeds at 300 sites the family's mean p99 fell from 114 to 90, and in a thin fleet of 1,000 from 139 to 97, for a fifth more notes. The target was 88, and a policy that
knew the true odds gives 70. The stated load fell only from 57 to 54.

All figures are simulated waits for rights, in milliseconds, from the event model in `experiments/quota`. Real processes add their own time.

## The problem

For each launch that waited, I compared its wait with one round trip to the nearest rights that would have been enough. On the tuning sample the family's mean p99 was 123, and
that best case had a p99 of 96. So finding the rights was worth up to 27, and the rest lay in where they rested. Of the 2.4% of launches that waited over 90, half had rights nearer
than that, and 62% of those were at a site with no hints. Its hub had often been told nothing, since hints were rationed and the sites in use came first.

The tuning sample is every eighth tenant of seeds 1 to 4, without the five largest, for 150 s. Small tenants wait most, so its figures are about 8% above a whole load's.

| step, each on top of the last | mean p99 | % over 90 | of those, detours | notes a launch |
|---|---|---|---|---|
| 0.4.0 | 123 | 2.42 | 1.22 | 3.7 |
| 0.4.0 with no ration on hints and twelve holders asked, for comparison | 114 | 2.04 | 0.84 | 5.1 |
| A margin, hubs that pass on, and hints by what they save | 115 | 2.07 | 0.88 | 4.2 |
| Regions bid for their neighbours | 113 | 1.87 | 0.79 | 4.4 |
| More weight on unused sites, smaller lots, near hubs asked too, and cheaper hints | 101 | 1.50 | 0.46 | 5.0 |
| The rules that showed no gain removed, a smaller surplus, and a short site's asks shared | 103 | 1.56 | 0.49 | 4.5 |

## Each rule's own gain

One run of the sample moves the p99 by about 2 by chance, so rules were taken out together. Each tenant ran twice, once with a random half of some fifteen rules and once with the other half, and
a rule's gain is the mean difference. It is in points of launches beyond a threshold near each kind's p99, and 0.1 is worth about 4 ms. The standard error is 0.05, or 0.1 where marked *.

| rule | gain | its cost in notes a launch | verdict |
|---|---|---|---|
| Sites that were used but once give weight to unused ones | 1.68* | 1.43 | kept |
| Unused sites have some weight from the start | 1.29* | 0.41 | kept |
| A short site asks for its draw besides its need | 0.26 | 0.43 | kept |
| A site that has lost much of its spare reports at once | 0.17 | 0.08 | kept |
| At least two holders are asked | 0.14 | 0.18 | kept |
| Regions within about 90 ms bid for each other | 0.12* | 0.02 | kept; from weak to strong, an earlier run gave 0.09 |
| Regions within about 60 ms do | 0.03 | 0.06 | kept; an earlier run gave 0.13 |
| A site with no hints asks the near hubs too | 0.10* | 0.31 | kept; two earlier runs gave 0.12 and 0.11 |
| A rich holder pays more than it is asked | 0.10* | 0.13 | kept |
| A hub asks for half as much again | 0.09* | -0.03 | kept |
| A margin beyond two holders | none | -0.27 | kept for its notes |
| A site counts on part of its surplus | none | -0.12 | kept for its notes |
| A holder keeps its place against a slightly better bid | none | -0.28 | kept for its notes |
| A holder is topped up only when that would save enough | -0.11* | -0.81 | kept for its notes |
| Draws may be larger than any seen | -0.08 | -0.28 | kept: a cut site fits four more launches 2.4 points more often |
| Servers count as demand | -0.38* | -0.46 | kept, for 2.4 points likewise. It also outlasts a change of leader, which demand no longer does |
| A region's own sites count double | none | -0.17 | kept, for 1.1 points likewise |
| The hub bids for its region's unused sites | none | 0.30 | kept: 0.39 on the stated load, where a hub's detour passes the target |
| A site reports a gain within half a second | none* | -0.10 | kept: 0.41 on the stated load |
| A large change in the spare brings a new deal | none* | 0.15 | kept: 0.26 on the stated load, with an error of 0.19 |
| The centre moves to the middle | none | 0.15 | kept: without it the p99 of a 403 rose from 748 to 914, and from 464 to 556 |
| An ample project has a share everywhere | none | -0.05 | kept, as it is for a cut |
| A burst counts for less in demand | none | 0.04 | **removed** |
| A site gives up some of its weight to unused ones | none | -0.05 | **removed** |
| A fixed share of draws is unseen | none* | -0.07 | **removed** |
| The hub bids for its region's used sites | none | 0.09 | **removed** |
| Hints are earned by launches, or ride on orders | | | **replaced** by one price |

Two changes came from traces of real processes, and the p99 does not show them. After a silence a site now asks other holders as well as the centre: with a quarter of the sites slow by seconds, 17 launches
waited over a second where 25 had. And an ask that comes back unpaid from the centre's order is put to its site before any census, since others had mostly paid it. That halved the censuses.

## What failed

| option | result |
|---|---|
| Five fixed depots, favoured by the auction and asked by every site with no hints | 100.4 against 100.6 for asking the near hubs. |
| A site asks ahead when a burst is about to empty it | 0.05 and 0.02 in two runs, with an error of 0.03, and it put work back on the launch's path. |
| Any short holder passes the ask on, as a hub does | 0.11 at first, and nothing once two holders were always asked. |
| Regions bid within 120 and 150 ms as well | Nothing, and 0.10 worse. |
| The centre asks whether a site is still short before every census that a holder caused | 3 to 4% fewer notes, and slightly longer waits. |
| A site with no hints asks for a surplus; every holder is asked for the whole surplus | Nothing, for more notes. |
| Lots as large as the usual draw, in place of the least | 0.14 to 0.20 worse. |
| A hub in each of a thin fleet's 50 regions | A mean p99 of 120 on five kinds, against 115 with neighbours merged into 20, and nearly twice the centre's CPU. |

I expected bidding by distance to be the large gain, as I had once before, and it was worth 3. The large gain was to take seriously that the next launch may be at a new site. Much of the earlier tuning had
been done while such a site could not find rights anyway, which hid it.

## Off the launch's path

A launch used to update the draw and the demand, store the demand, and work out whether the centre was owed a report. It now appends to a short list and compares the site's use with one bound. A server's life cost the leader
11,209 bytecodes before and 9,845 after (`python -m benchmarks.roofline --only life --plain`).

## The result

Each cell is 0.4.0 → now. At 300 sites these are seeds 401 to 403, with 60 s of warm-up and 180 s timed. The thin fleet is seed 401, with 30 s and 90 s. Seeds 401 to 403 were also run once
before the last settings were taken from the tuning seeds, and gave 89.

```
.venv/bin/python experiments/quota/compare.py --seeds 401 402 403 --seconds 240
.venv/bin/python experiments/quota/compare.py --seeds 401 --sites 1000 --seconds 120 --warm-up 30 --kinds roomy mixed tight bursty drift clustered wide large
```

| 300 sites | p99 | its mean | worst p99.9 | notes a launch | a cut site fits four, % | one-site tenants over 50 ms, worst % |
|---|---|---|---|---|---|---|
| roomy | 92, 59, 77 → 63, 47, 62 | 76 → **57** | 201 → 161 | 1.73 → 1.98 | 77 → 79 | 0.20 → 0.00 |
| mixed | 98, 115, 109 → 81, 98, 94 | 107 → **91** | 195 → 183 | 1.89 → 2.07 | 75 → 77 | 0.46 → 0.11 |
| tight | 123, 150, 160 → 105, 118, 149 | 144 → **124** | 244 → 213 | 4.31 → 4.81 | 54 → 56 | 0.07 → 0.22 |
| bursty | 102, 105, 101 → 88, 90, 85 | 103 → **88** | 197 → 172 | 1.74 → 1.91 | 77 → 78 | 0.47 → 0.00 |
| drift | 134, 122, 111 → 88, 94, 83 | 122 → **88** | 207 → 182 | 3.60 → 4.65 | 62 → 62 | 0.21 → 0.00 |
| clustered | 110, 91, 95 → 80, 67, 66 | 99 → **71** | 208 → 178 | 2.80 → 3.39 | 66 → 68 | 0.42 → 0.00 |
| wide | 176, 142, 130 → 132, 104, 88 | 149 → **108** | 255 → 210 | 5.03 → 6.59 | 53 → 54 | 0.00 → 0.00 |
| large | 107, 107, 112 → 91, 83, 95 | 109 → **90** | 205 → 195 | 2.07 → 2.25 | 72 → 75 | 0.29 → 0.10 |
| the eight | 118, 111, 112 → 91, 88, 90 | 114 → **90** | 255 → 213 | 2.90 → 3.46 | 67 → 69 | 0.47 → 0.22 |
| stated | 58, 52, 61 → 55, 50, 58 | 57 → **54** | 162 → 150 | 0.67 → 0.67 | 88 → 90 |  |

| 1,000 sites | p99 | p99.9 | notes a launch | a cut site fits four, % | one-site tenants over 50 ms, % |
|---|---|---|---|---|---|
| roomy | 128 → 74 | 213 → 149 | 2.37 → 2.59 | 75 → 76 | 0.57 → 0.00 |
| mixed | 107 → 78 | 212 → 169 | 2.19 → 2.33 | 71 → 73 | 1.90 → 0.00 |
| tight | 138 → 109 | 248 → 197 | 2.44 → 2.51 | 65 → 67 | 0.12 → 0.00 |
| bursty | 114 → 86 | 208 → 160 | 2.52 → 2.65 | 68 → 70 | 0.47 → 0.12 |
| drift | 160 → 95 | 249 → 180 | 5.20 → 6.33 | 50 → 52 | 0.00 → 0.00 |
| clustered | 126 → 84 | 220 → 176 | 3.23 → 4.06 | 63 → 65 | 0.00 → 0.00 |
| wide | 210 → 146 | 274 → 257 | 6.05 → 8.34 | 47 → 48 | 1.06 → 0.00 |
| large | 127 → 102 | 219 → 176 | 2.52 → 2.93 | 71 → 73 | 0.42 → 0.00 |
| the eight | 139 → 97 | 274 → 257 | 3.31 → 3.97 | 64 → 66 | 1.90 → 0.12 |

## What is not met

- The family's mean is 1.3 times the limit of 70. Two runs of 24 are over 130, though no kind's mean is. In the last two rounds of tuning no setting moved the result by over 0.1 points.
  Two thirds of the waits over 90 now have no rights nearer than that, and most of those are of projects with room for under five such launches.
- On the stated load 1.1 to 1.3% of launches wait over 45, so its p99 is 50 to 58 against a target of 45. Nine in ten of those have too few rights in their region.
- The model's CPU for a launch on the family rose by about 45%, on a busy machine. It goes to more notes and to judging hints.
- `policy.py` has 27 settings where it had 26. Few rules could go, since most that save no time save notes or serve a cut site.
- The model gives every pair of sites a warm link, and each project its own CPU.

