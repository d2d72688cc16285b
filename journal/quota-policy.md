# Where idle rights sit

## The problem

A wait on the region's pool fits in 50 ms, and a wait on a ledger does not. So the launch p99 is met
exactly when under 1% of launches go to a ledger. On our load at 300 sites, an oracle that moves every
spare core for free sends 0.60% there. We reach 1.17%. **The target is missed at 300 sites**, and met in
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

## What is left

Of the 1.2 points, about 0.55 are tight quotas (oracle: 0.30) and 0.65 are tenants with fewer than 200
servers (oracle: 0.30), mostly their bursts and their launches at new sites. Snapshots show rights
sitting where the plan wants them. The oracle ignores instances, splits flavors, and refills every
region before each launch; I did not measure how much of the gap each of those explains.

The auction's prior (flavor odds, a tenth of launches in bursts of up to 24) is the stated load's. A
fleet with much larger flavors would wait more, though never get a wrong answer. Learning the prior
from each project's launches is the next thing to try. The other is borrowing directly from a
neighbouring site.
