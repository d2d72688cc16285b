# Where idle rights sit

## The problem

A wait on the region's pool fits in 50 ms, and a wait on a ledger does not. So the launch p99 is met
exactly when under 1% of launches go to a ledger. On our load at 300 sites, an oracle that moves every
spare core for free sends 0.60% there. We reach 1.02 to 1.08%. **The target is missed at 300 sites**, and met in
the model at 30 and 100, where a small tenant has fewer regions to cover. The full tables are in
[docs/quota.md](../docs/quota.md#figures).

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

## What is left

Of the remaining point, about 0.45 are tight quotas (oracle: 0.30) and the rest are tenants with fewer
than 200 servers (oracle: 0.30). The oracle ignores instances, splits flavors, pools everything and
refills before each launch. No option above saves over 0.06, so I doubt that placement alone gets well
under 1%.

A site asks its pool for a whole launch, even when it holds most of it from the ledger. Asking only for
the difference saved 0.03 in a trial, at no cost. It changes what a want means, so it needs the
protocol's checks first. Sites should also keep more, and pool less, in a fleet of few regions.

The auction's prior (flavor odds, a tenth of launches in bursts of up to 24) is the stated load's. A
fleet with much larger flavors would wait more, though never get a wrong answer. Learning the prior
from each project's launches is the next thing to try. The other is borrowing directly from a
neighbouring site.
