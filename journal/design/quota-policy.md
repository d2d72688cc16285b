# Where idle rights sit

*Superseded by [the later placement](quota-placement.md), which tells how this policy came to fit only its benchmark.*

**Decision.** Spare rights are auctioned among sites and regions' pools, by the waits that they save on the stated load.

**Result.** At 300 simulated sites, 0.84 to 0.87% of launches were slow, where an oracle sends 0.60% to a ledger and the
target allows 1%.

## The problem

A wait on the region's pool fits in 50 ms, and a wait on a ledger does not. So the launch p99 is met
exactly when under 1% of launches go to a ledger. On our load at 300 sites, an oracle that moves every
spare core for free sends 0.60% there. We reach 0.84 to 0.87%, so **at 300 sites the target has little margin**. It has
more at 30 and 100, where a small tenant has fewer regions to cover.

## The path

These figures are from a stratified sample of tenants in the event model, good to about 0.04.

| step | wait | on a ledger | notes a launch |
|---|---|---|---|
| Each holder gets the spare times the root of its demand; pools a fixed weight | 5.41% | 3.76% | 0.57 |
| An auction: spare rights go, rung by rung, where they save the most waits | 3.67% | 1.54% | 0.55 |
| Holders report a drift only if it lasts, and are then topped up exactly | 3.49% | 1.24% | 0.96 |
| Instances and cores auctioned apart; a bonus for the incumbent; shares outside the auction | 3.08% | 1.21% | 0.77 |
| Use counted against one edge; leftovers in whole cores | 3.07% | 1.21% | 0.58 |

The auction was the large step. Proportional shares fail small tenants: seven spare cores over three
sites and fifteen pools leave nobody enough for one server. Rights are worth something only in amounts
that fit a flavor or a burst, so they are dealt in those amounts.

The second insight is that most launches are undone by a delete within seconds. Refilling at once
chases noise, and refilling only at half lets long-lived servers eat the headroom for good (2.04% on a
ledger when refilling at a quarter, against 1.54% at half). Waiting 20 s tells the two apart.

## Wrong guesses

| guess | result |
|---|---|
| The ledger's picture of demand is too poor | Giving it each site's true odds changed nothing: 1.26% either way. |
| Waiting before reporting would save notes | It first doubled them. Plans flipped between equal pools, and the standing share between sizes. Both now have hysteresis. |
| A lone site's upper rungs belong in its pool, where strays can use them too | 5.6% waited and 1.27% went to a ledger. A 16-core launch then needs both the site and the pool to be full. |
| Reacting sooner closes the gap | 1.13%, for twice the notes. |
| A standing share is what large tenants need | It lowers waits from 3.32% to 2.93%, but not the p99: their pools already covered them. It does let a cut site launch for them. |

## From 1.2% to 1.05%

That policy sent 1.17%, 1.20% and 1.24% to a ledger on three seeds. I sorted those waits by cause, on
seed 1, in points of all launches. The sample was every tight tenant and a quarter of the others, less
the 40 largest.

| cause | tight quotas | usual quotas |
|---|---|---|
| One launch, or the first of a burst, at a site with a long-lived server | 0.28 | 0.06 |
| The rest of a burst there | 0.18 | 0.22 |
| A usual site with no long-lived server | 0.02 | 0.08 |
| A stray | 0.04 | 0.27 |
| all | 0.52 | 0.62 |
| of which the quota was really full | 0.03 | 0 |
| of which only instances were short | 0.11 | 0.11 |
| of which the pool was silent for 100 ms | 0.01 | 0.02 |

The first minute after the fill has 12% of these waits, in a tenth of the time, so it is no cause.

Each option was then tried on a smaller sample of the small tenants, against the best settings so far.
The table has changes, in points and in notes a launch. For usual quotas, under 0.02 is noise.

| option | on a ledger | wait | notes | kept |
|---|---|---|---|---|
| Tight: sites of one region keep nothing, and repay their pool in 1 s | -0.045 | +0.21 | +0.03 | yes |
| Sites with scant rights report a deficit in 2 s, and all a surplus in 0.5 s | -0.04 | 0 | +0.08 | yes |
| Usual, and small: sites of one region keep 2 to 4 cores, not 16 | -0.03 | +0.17 | +0.08 | yes |
| Four times as much allowed in the pools for strays | -0.03 | 0 | +0.03 | once the project deletes |
| The incumbent's bonus 1.15, not 1.6 | -0.02 | -0.04 | +0.03 | yes |
| Part of a rung may be won | -0.01 | -0.04 | 0 | yes |
| Strays have their own ladder; lingering grows with the tenant; finer rungs | 0 | -0.1 | 0 | yes |
| A wait on the pool costs 0.04, not 0.15 (`skerry-pooled`, at full size) | -0.03 | +0.71 | +0.18 | no |
| Every holder reports within 3 s | -0.06 | -0.09 | +0.99 | no |
| Small tenants also raise the alarm at once | -0.01 to -0.02 | -0.05 | +0.15 | no |
| Refill at 97% of the need, not 90% | -0.02 | -0.02 | +0.12 | no |
| Top up from the ledger's reserve unasked | -0.01 | 0 | +0.01 | no |
| Count a burst as less demand, and a single launch as some | 0 | 0 | +0.05 | no |
| Report when a stray's demand has gone | 0 | 0 | 0 | no |
| Deal cores again after instances | +0.01 | +0.01 | 0 | no |
| A lone site's cores above 20 go to its pool | +0.10 | +0.53 | +0.07 | no |

Allowing more in the pools from the start took the fill from 1.8 notes a launch to 3.0. Waiting until
the project has launched more servers than it holds brings that to 2.2.

| at full size, before and after | wait | on a ledger | notes a launch |
|---|---|---|---|
| 300 sites, seed 1 (tuned on) | 2.93%, 3.17% | 1.17%, 1.02% | 0.55, 0.73 |
| 300 sites, seed 2 | 2.96%, 3.24% | 1.20%, 1.06% | 0.57, 0.76 |
| 300 sites, seed 3 | 2.88%, 3.18% | 1.24%, 1.08% | 0.55, 0.74 |
| 100 sites | 3.12%, 3.87% | 0.76%, 0.53% | 0.76 after |
| 30 sites | 2.72%, 3.55% | 0.68%, 0.26% | 0.83 after |

The gain is twice the spread between seeds, and still not enough. Its price is the 3% target for
waits, which the earlier policy met at 30 and 300 sites. Small fleets pay most, for a gain that their
p99 does not need: I tuned at 300 sites only, and saw this last.

That model, at 300 sites on seed 1, ranked the policies in `experiments/quota/policies.py` so:

| 300 sites, seed 1 | wait | on a ledger | p99 | p99.9 | tight quotas: wait, on a ledger | notes a launch | cut site has room |
|---|---|---|---|---|---|---|---|
| target | under 3% | under 1% | under 50 ms | under 600 ms | | | |
| keep what deletes free | 19.38% | 19.38% | 262 ms | 566 ms | 25.5%, 25.5% | 0.33 | 42% |
| refill sites by demand | 2.91% | 2.91% | 350 ms | 653 ms | 13.2%, 13.2% | 0.36 | 93% |
| place by waits saved, sites only | 2.39% | 2.39% | 318 ms | 627 ms | 9.5%, 9.5% | 0.44 | 93% |
| the same, with pools | 3.57% | 1.03% | 75 ms | 507 ms | 13.8%, 6.6% | 0.74 | 88% |
| with pools and shares | 3.17% | 1.02% | 62 ms | 506 ms | 14.0%, 6.7% | 0.73 | 88% |
| the same, with more in the pools | 3.88% | 0.99% | 46 ms | 519 ms | 17.6%, 6.7% | 0.91 | 86% |
| an oracle (`floor.py`; cores only) | 1.46% | 0.60% | | | | | |

## The slow waits that the model did not count

At 100 sites, real processes had 0.97% of launches over 50 ms, where the model sent 0.53% to a ledger. The model timed a launch
from when its site got to it, and counted only waits on a ledger as slow. Timed from when it was due, 1.15% were over 42 ms there,
and 1.46 to 1.53% at 300 sites. Most of that difference was bursts on the pool: each launch was asked for as it came, at gaps of
4, 8 and 16 ms, over up to 40 ms. Reading the code showed one more cause, which the model lacks: in a fleet of over 64 sites, a
quiet site had no link to its pool, and went through its region at twice the round trip.

The changes are in points of all launches, from samples of the tenants, good to about 0.02.

| option | slow | wait | notes | kept |
|---|---|---|---|---|
| Ask the pool only for the difference, smallest first, and for the rest of a burst ahead | -0.34 (over 44 ms) | -0.04 | -0.01 | yes |
| The pool at the most central site | -0.02 (over 44 ms) | 0 | 0 | yes |
| A lone site's last 4 to 16 cores lie in its pool. This failed before, when the two did not add up | -0.06 | +0.33 | +0.13 | yes |
| A site where the project deletes reports a deficit after 120 s, not 20 | 0 | +0.06 | -0.15 | yes |
| The incumbent's bonus 1.5; repay a pool after 3 s; no answer to a report that changes no band | 0 | 0 | -0.06 | yes |
| With 5 pools: a wait on the pool costs 0.5, and sites keep more | +0.14 | -1.16 | -0.06 | up to 7 pools |
| A wait on the pool costs 0.05, and more weight for unseen sites | -0.04 | +0.65 | +0.23 | no |
| Every holder reports within a second | -0.02 | +0.08 | +1.03 | no |
| The ledger plans again at once after a raid (tight quotas) | -0.02 | -0.02 | +0.10 | no |
| Raid the idlest holders, not the richest | 0 | 0 | 0 | no |
| A ladder in which small launches pass a large one | 0 | +0.02 | +0.04 | no |
| Bound: every burst arrives smallest first | -0.02 | -0.17 | 0 | not built |
| Bound: no packet is ever lost | -0.03 | 0 | 0 | not built |
| Bound: a site borrows from its siblings for free | -0.04 | | | not built |

| at full size, before and after | wait | on a ledger | over 42 ms | notes a launch |
|---|---|---|---|---|
| 300 sites, seed 7 | 3.14%, 3.58% | 1.03%, 0.93% | 1.46%, 0.94% | 0.72, 0.64 |
| 300 sites, seed 8 | 3.35%, 3.78% | 1.08%, 0.99% | 1.46%, 1.00% | 0.80, 0.71 |
| 300 sites, seed 9 | 3.35%, 3.77% | 1.09%, 0.98% | 1.53%, 1.00% | 0.76, 0.68 |
| 100 sites | 3.43%, 2.63% | 0.60%, 0.73% | 1.15%, 0.74% | 0.69, 0.48 |
| 30 sites | 3.08%, 2.52% | 0.27%, 0.40% | 0.83%, 0.44% | 0.60, 0.47 |

Real processes gained less than the model. These are single runs of 100 s on 8 cores of a busy machine, with 68 sites in 10
regions, 1% loss and `--seed 5 --no-reads --follow 0.05`; 38,650 launches each. The later code also has other changes.

| | wait: real, model | over 50 ms, real | of them 50 to 75 ms | over 42 ms, model | launch p99, real |
|---|---|---|---|---|---|
| before (`3558bf8`) | 3.8%, 4.0% | 1.07% | 0.12% | 1.68% | 60 ms |
| after | 4.4%, 4.3% | 0.93% | 0.02% | 1.05% | 45 ms |

So the model has the share of waits right, and overstates a burst's: on a quiet node a burst arrives within about 5 ms, and the
model spreads it over 12. With reads as well those 8 cores were saturated, and 6.1% were over 50 ms, most with rights in hand.

## Pools by distance

The oracle's floor assumes a pool for each region, and ten regions in place of fifteen gave 0.83% in place of 0.99%. So I expected
much of pools that serve every site within some distance, whatever its region (`compare.py --radius`). They lose: what they save
on the ledger comes back as waits on a pool that is too far.

| radius, seeds 1 and 4 | on a ledger | over 42 ms | over 46 ms |
|---|---|---|---|
| by region | 0.91%, 0.98% | 0.92%, 0.99% | 0.91%, 0.98% |
| 17 ms | 0.94%, 0.96% | 1.00%, 1.01% | 0.95%, 0.96% |
| 19.5 ms | 0.85%, 0.91% | 0.98%, 1.07% | 0.88%, 0.94% |
| 23 ms | 0.84%, 0.90% | 1.21%, 1.24% | 0.92%, 0.94% |

## The last tenth of a point

Real processes at 300 sites had 1.08% of launches over 50 ms: 1.00 points of long waits, and 0.08 of pool waits just past 50 ms.
So options that had each been too small were tried again, together. The changes are in points, from the model's tenants of under
300 servers and its tight ones, on seeds 1 and 2. They are good to about 0.015.

| option | slow | wait | notes | kept |
|---|---|---|---|---|
| An ask of the pool and its answer take two connections | -0.06 | 0 | about +0.04, not modelled | yes |
| More of a lone site's cores in its pool, more weight for strays and residents, a bonus of 1.15, sooner repayment | -0.03 | +0.33 | +0.08 | yes |
| On top of that, a wait on the pool costs 0.07 | 0 | +0.35 | +0.16 | no |
| Scant sites report, and the ledger plans, in 0.1 s | -0.01 | -0.04 | +0.18 | no |
| Sites with up to 24 cores count as scant | 0 | -0.19 | +0.69 | no |
| One launch counts as demand | +0.02 | +0.36 | +0.25 | no |

| at full size, unseen seeds, before and after | wait | over 42 ms | notes a launch |
|---|---|---|---|
| seed 17 | 3.75%, 4.08% | 0.95%, 0.87% | 0.68, 0.76 |
| seed 18 | 3.57%, 3.88% | 0.93%, 0.84% | 0.64, 0.72 |
| seed 19 | 3.76%, 4.10% | 0.97%, 0.87% | 0.68, 0.77 |

The model takes the two connections to lose packets independently. The copy goes through a follower of the asking site, so the
pool sees the same origin and needs no new trust.

An ask also leaves before the site's commit, which saves each pool wait one commit. It carries the last committed edge. With the
new stamp it would be unsafe: a new leader could lose that stamp, and its returns would then be ignored as overtaken while its
answers to a recall still counted. Gathering a burst for a millisecond was not built, as every pool wait would pay for it.

I expected spare rights to be lying in the ledger's reserve. For tenants of under 300 servers it holds 0 to 2% of the spare
cores, and sites that they do not use hold none. `optimum.py` finds the exact best deal of whole servers, for tenants of under 15:

| seed 1, points of all launches | exact oracle | the auction, before these changes |
|---|---|---|
| tight quotas | 0.080 | 0.093 |
| usual quotas | 0.085 | 0.172 |

For tight quotas the deal is nearly the best. For usual ones the oracle knows every site in advance, pools everything and refills
before each launch. The three options above that imitate it gained nothing worth their notes.

Resizes, added to the model for one run at 2.5% of launches, raised slow launches from 0.84 to 0.87.

## What is left

On seed 1, tight quotas give 0.43 (oracle: 0.31), and other tenants of under 200 servers 0.45 (oracle: 0.29). A tenant with 7
spare instances and 23 spare cores over five regions cannot hold an 8-core launch ready in each. The oracle ignores instances,
splits flavors, knows every site in advance, pools everything and refills before each launch. I doubt that placement gets
under 0.8%.

The auction's prior (flavor odds, a tenth of launches in bursts of up to 24) is the stated load's. A fleet with much larger
flavors would wait more, though never get a wrong answer. Learning it from each project's launches cannot help on this load, and
is not built.
