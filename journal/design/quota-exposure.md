# A site holds rights by demand, and no region holds them all

**Decision.** Each site's idle rights have a ceiling that follows the project's use and its largest draw, and the rest stays at the ledger. The lesser of the use and half of the
spare rests outside any one region (`quota/exposure.py`). Both are advice, so the protocol is unchanged.

**Result.** On real processes, six projects that lost their region each rebuilt all 30 of their servers, and a limit was lowered past a cut site without stopping the project.
In the event model at 300 sites, on the unseen seed 811, the family's mean p99 went from 87 ms to 86, and its notes a launch from 3.57 to 4.40. Launches of one-site tenants that
take over 50 ms rose from 0.03% to 0.73%, which misses the target of 0.5%.

## The problem

Placement dealt out the whole spare, by where launches were likely. A project's rights so gathered in its own region, and were lost with it. And a project of three servers
kept hundreds of rights at a neighbour. With that neighbour cut, a lower limit could not be met, so every other site burnt what it had and the project stopped.

## Options

These are the mean of `mixed`, `tight` and `drift` in the event model, at 300 sites on seed 1, before the last fixes below.

| Variant | p99, ms | Notes a launch |
|---|---|---|
| Before | 85 | 3.25 |
| Ceilings alone | 86 | 3.26 |
| With targets outside the region, which are filled with the usual slack | 85 | 3.61 |
| **Those filled exactly, whenever a region is found to hold too much** | 85 | 3.88 |

The slack lets a holder fall to 30% of its target, so the third row does not keep the rule. I had expected the rule to cost the p99 much more. It falls on small projects,
which make few of the launches: those of one-site tenants that took over 50 ms rose from 0.3% to 1.1%. My first version filled every holder exactly, inside the region too. At 60 sites
that doubled the notes of `mixed`, and took its p99 from 43 to 51.

Sites could instead go on spending under a pending limit, up to the new limit less the use that is known. That changes the eras' rules, and was not built. So a limit that is
lowered below what a cut site holds still stops the project.

## What went wrong

- What a ceiling cut off a neighbour's share went to the project's own site, which made the loss of that site worse. It now goes to the hubs and the ledger.
- A site with plenty never reported its growth or its deletes, since its spare hardly changed. It now reports when its use has doubled, or fallen to a quarter.
- A site that paid away its last instance said nothing, as 68% of one rounds to none.
- A centre that kept dealing while a region held too much never fell silent on 1,000 sites. It now tries once for each piece of news.
- With spare RAM now at the ledger, each round of a census minted some and waited for a deposit. Healing a lost payment took 8 round trips in place of 6. A census now
  asks the ledger only for the units that the centre lacks. Subtracting the centre's rights from every unit, as I first did, left a large launch unpaid.
- With rights spread wider, a lost payment is seldom the centre's own, so its repeat came half a round trip later, after 6.6. A census allows half a second for rights in flight,
  and the round after that now counts from when it read the holders, and not from when it began. Beginning the half second sooner also worked, but broke that allowance.

## Dealing sooner

On real processes, 3 and 20 of 48 projects could not rebuild next door when their region was cut 6 s after their last launch. A centre that found a region overfull waited for its next deal, for up to 10 s. It now deals within 2 s.
In the event model, 5 of 48 such projects had under half of their spare outside the region after 6 s, and the worst had 31 of 60. Now one has, with 55, and it stays so, since its sites' reports are only rough.
In one run on real processes, all 48 rebuilt all 60 servers. The modelled p99 of `wide` and `stated` stayed at 107 and 60 ms, on seed 1.

## Exact trades, and pooled projects

In the event model, 24 of 400 such projects stayed short of 60, and the worst had 55. Their centres were wrong about rights that sites had paid each other directly, by less than makes a site report.
Aiming to keep 60% outside left 26 short, so a margin was the wrong guess. A site now reports, within 2 s, any trade that the centre did not book. None of the 400 is short, and on real processes all 48 projects rebuilt all 60 servers, in one run.

| Modelled on seed 1, for 50 s of a quarter of the load | p99 before; after | Notes a launch before; after |
|---|---|---|
| `stated` | 67; 68 | 0.93; 0.96 |
| `mixed` | 79; 78 | 5.1; 5.4 |

A pooled project's cap covered only the depot's pool, and nothing took an excess away. In the simulator one that churned in a single region could use 58 of its 152 spare cores after losing it.
A depot now reports its customers' stocks, and the centre moves whatever a region holds over 40% to the nearest depots. The test now gets at least 76. With the other changes of [the giant over its limit](quota-at-the-limit.md),
the giant's p99 at 9% spare was 46 ms on seed 201, against 48. The cap seldom binds there, since no region holds over a tenth.

## What is left

- While a census is under way nothing is levelled, so at its limit a project's spare in the other units gathers at its centre.
- The centre can have a cut site topped up once before it learns of the cut.
- If the ledger and the centre are lost together, nobody can appoint a centre. With hints, distant sites then rebuilt only 5 to 7 of 30 servers. With [the map](quota-map.md) they rebuild all.
