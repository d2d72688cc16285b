# A map of idle rights replaces the centre's hints

**Decision.** Each site announces its idle rights for a project when they have changed threefold. The news floods a tree of the sites' leaders, and a short site asks the nearest
holders on its map (`quota/idle/`). The centre's hints are gone, and so is a hub's passing on of asks.

**Result.** In the event model at 300 sites, on the unseen seed 921, the family's mean p99 fell from 87 ms to 80, and its notes a launch from 4.0 to 3.8. `tight` (128) and `wide` (119) still miss
the target of 115. At 1,000 sites on seed 811, which was tuned on only at 300, it fell from 114 to 96, against a target of 90. Each is one run of a quarter of each load, with a map 17 s old.
Both gains include the three small fixes below, and the second also includes [the bounds on idle rights](quota-exposure.md).

## The problem

A centre could afford hints only for the sites that a project used. A launch at any other site asked its hub, which asked the holders, so over half of the slowest launches
took a detour. Hints also died with the centre. A project that lost its centre and its ledger together could not find rights that had survived.

## Options

The figures are for `mixed`, `drift`, `wide` and `large` at 300 sites on seed 811, with a map 10 s old. Hints gave a mean p99 of 91 ms.

| Option | Verdict |
|---|---|
| The centre publishes each project's largest holders | Not built. A project on 300 sites needs its nearest holders, and the map would die with the centre again. |
| Regions gather the news and hand it out | Not built. Each of 250 regions would talk to all the others, and a lost region would blind its neighbours. |
| Random gossip with a version for each site | Not built. Each exchange would cost 20 kB at 5,000 sites. |
| **Each site speaks of itself, along a tree** | 86 ms. A site has at most seven neighbours, and two on average. |
| That, asking three holders and four times the need | The same 86 ms, for 12% more notes. |
| That, with more weight on sites that a project has not used | No gain on three kinds: 47, 83 and 90 against 53, 80 and 89. |

An entry carries its site's stamp, and the later one wins. That one rule stops loops while sites disagree about the tree, and lets a leader merge a neighbour's map. My first
plan had no stamps. After a heal, each side would then have copied the other's map, and neither could tell which was stale.

## What it costs

Every site hears every bulletin. So the sites share a fixed 16 kB/s, and each pauses after a bulletin in proportion to the fleet's size. `experiments/quota/map_costs.py` runs the real
announcers and gossip in a simulation. These figures are for 1,000 changes a second, which is half a change for each launch of the peak. The family makes 0.25 to 1.1.

| Sites | kB/s that a site hears | CPU ms/s to enter that in its map | Seconds until a change is announced: mean; p95 | Seconds to spread: mean; longest |
|---|---|---|---|---|
| 300 | 8.1 | 2.4 | 8; 51 | 5.6; 14 |
| 1,000 | 10.2 | 3.3 | 11; 67 | 6.5; 15 |
| 5,000 | 11.4 | 3.0 | 13; 60 | 7.3; 15 |

A site sends as much as it hears on average, but the root of a region sends up to six times that. The calls themselves, one to each neighbour in 2 s, are not in these figures.
The generated peers of `verification/scale` send no bulletins, so that check does not see this cost.

The map's memory is not flat. It takes eight bytes for each holder of each project, and a row for each project, so it grows as the directory's copy does.

## The slowest launches on real processes

These are single runs of 45 s on nine sites in three regions, on four shared cores, with seed 922. So small a fleet has far regions and small quotas, and its p99 says little about a large one.

| Load | p99, ms | The slowest 23 of about 2,270 launches |
|---|---|---|
| Stated | 150 | Eleven were true 403s, which need a census. Eleven waited 145 to 166 ms for rights, and one 680. All ended within 7 ms of that wait. |
| Tools' | 361 | All named a tenant's own network, and 17 never waited for rights. The likely cause is that a network's first port at a site waits for the region to grant addresses. |

## What is left

- A leader that dies loses up to 2 s of bulletins for those beyond it. When a whole region returns from a cut, only the site at its edge copies a map. Both gaps close only
  as holders change, or as they repeat one old level for every four new ones.
- A neighbour that is out of reach is tried about every 18 s, even in an idle fleet. One such try made 33 attempts in a simulation.
- Most slow launches now find that no rights were planned near them. That is placement, which the map does not change.

## What went wrong

Two tests began to fail by chance, and showed three faults of placement.

- The ledger's answer to one order overwrote the centre's booking of the next, so the centre spent the ledger's last rights twice. The answer now names its order.
- Rights that no site had a use for went to the hubs, even to one that was the project's only site. That site then held 82% of the spare.
- A census had the ledger mint a unit that the centre lacked and other sites had, and waited for the deposit.
