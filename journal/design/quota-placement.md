# Where spare rights rest, and whom a short site asks

*[Removing the detours](quota-detours.md) replaced this entry's auction, its hints and its figures, and removed `star.py`.*

**Decision.** Spare rights are dealt by an auction on what each project has drawn. A short site asks the nearest
holders, and for more than it needs.

**Result.** At 300 simulated sites, the mean p99 of the wait on eight kinds of load is 104 to 112 ms, against 450. On
the stated load it is 59, against the earlier policy's 33.

## The problem

With [direct payments](quota-direct-payments.md), a miss costs one round trip to whoever holds the rights: 20 to 40 ms inside a region, and up to
250 beyond it. So the launch p99 is decided by placement. All figures here are simulated waits for rights, in milliseconds. Real processes add their own time.

## How the earlier policy came to fit only its benchmark

[That policy](quota-policy.md) had one load to be judged on, and a cliff: a miss beyond the region cost 250 to 520 ms, so the p99 was good exactly when
under 1% of launches missed. Each step that won a few hundredths of a point was kept. The steps that won most were those that knew the load, so its
flavor odds and burst sizes ended up in the product. Reporting on unseen seeds could not show this, since every seed drew from the same odds. It reached 0.87% and
33 ms there, and 450 ms on [eight other kinds](family-of-loads.md).

This time each choice was judged on nine kinds at once, and everything about a load is learned from the project. The price is plain below: **on the stated load at
300 sites, the earlier policy has the better p99.**

## The designs that came first

A throwaway simulator compared these before any was built. The figures are means of the eight kinds.

| design | p99 | p99.9 | notes a launch |
|---|---|---|---|
| 0.3.0 | 434 | 683 | 6.8 |
| Bounded counters, with the ledger forwarding | 263 | 399 | 5.9 |
| Split among sites by demand | 175 | 233 | 2.4 |
| Everything at the centre | 158 | 216 | 2.3 |
| `star`: a miss asks only its hub and the centre | 120 | 208 | 2.0 |
| One holder in each region | 114 | 177 | 2.7 |
| `plan`: an auction by learned draws, and hints of the nearest holders | 97 | 168 | 2.9 |
| `plan` with its centre in the ledger's region | 132 | 219 | 3.4 |
| `plan`, asking ahead for a burst | 98 | 170 | 2.9 |

## What was slow

The first `plan` in real code had a mean p99 of 105 on a tuning sample: one seed of each kind, half at 100 sites and half at 300, with the largest tenants thinned out.
Its waits over 45 ms were 4.1% of launches. By where the rights were as the wait began:

| | points | |
|---|---|---|
| The region had enough, but the site did not find it | 1.7 | A site that was new to the project asked its hub, which held nothing when the region had only one known site. |
| The region was not meant to have enough | 1.7 | Tight quotas, bursts, and a first launch in a region. |
| It was meant to, but did not | 0.7 | This overstates late refills: a burst that has just spent the region's rights counts here too. |

## What was kept

Not every rule was measured alone. The hub's bid was measured with the finer auction, and the three rules that begin with the
rich holder only together. The last two rules have no figure of their own.

- **The hub bids for the sites that the project has not used yet.** With a finer auction, that took the first class from 1.7 to 0.7, and the p99 from 105 to 82.
- **A short site asks ahead,** for a multiple of what its burst has drawn so far. On the stated load at 100 sites this took 0.3 points off the waits over 42 ms:
  the last launch of a burst no longer starts its own round trip late.
- **It counts on part of that surplus,** and asks again only when its launches outgrow it or a holder pays less. Notes fell by 17 to 28%, and censuses by 40 to 60%.
- **Hints go only when the nearest holders have changed.** They ride on orders and payments, and the others are earned by launches. Sent to everyone whom a deal had affected, they were 1.5 notes a launch.
- **Each project picks its hub by a hash,** from the more central half of a region, and its centre from those that are nearly the best. On real processes, one
  site that was hub and centre for hundreds of projects had starved and lost its elections.
- **A rich holder pays up to four times what it is asked,** a centre with rights in plenty keeps placing them during a census, and it routes a slow ask once more before it takes one.
  A fill on starved machines had 36% of its launches waiting, at 3.5 notes each. The model gave 37% and 3.7 once its commits took 150 ms, and 14% and 1.9 with these three.
  Of those 14 points, 8 are a tenant's first launch at a site.
- **An ask is routed only to rights that have arrived.** Orders to pay from rights in flight came back unpaid. This halved the censuses.
- **A project with one site keeps there half of its spare, or as much as it uses,** and is topped up early. The rest lies elsewhere, in case that site is lost.
- **A deal pauses after about a millisecond,** and a step sends a bounded number of orders, greetings and hints.

## What failed

| option | result |
|---|---|
| Regions bid for their neighbours too, within 65 and 100 ms | Mean p99 77 with it and 75 without. Slow waits were 3.1% and 3.5%. Removed. |
| Ask the centre as well whenever a holder is outside the region | No faster, with 12% more notes and 40% more censuses. Removed. |
| A reserve at the centre | 89.8 against 89.6. Removed. |
| Pay 40% of the spare with no cap | Rights sloshed between sites: 42% of a slow fill waited, against 13% with a cap. |
| Weigh new sites by how often launches have lately gone to one | 13.7% of a fill waited, against 12.5%. |
| Drop an ask that has bounced, in place of a census | 16% fewer notes, but p99.9 on `wide` went from about 190 to 655. |
| Ask ahead also at a site that has no hints | 81 against 77. |
| Trust only 65 to 70% of what a holder is meant to have | Worse at the site, and no better at the centre. |
| Flatten the regions' weights | 0.15 points better on the stated load at 100 sites, and from no change to 0.12 worse at 300. |

Three factorial runs varied 15 to 28 settings at once. No setting of placement moved the slow waits of the stated load by more than about 0.15 points. How a site asks
mattered more than where rights rest. So the values in `policy.py` are near a flat optimum, and none of them is exact.

I expected placing by distance to be the large gain, and asking ahead to be none, as in the first simulator. Both guesses were wrong. I also took late refills for a large class, until
narrower bands and shorter patience bought almost nothing.

The tuning found three faults. A census recalled rights from the only site that it gathered for, and went round until that launch got 503. A first launch's draw could be lost before there
was a centre, so that the whole quota stayed at one site. And a site whose last server had gone could keep over half of the spare.

## `star`, in real code

`experiments/quota/star.py` has the same protocol with no hints, and more at the hubs and the centre. It was given `plan`'s other settings, and no tuning of its own.
These are at 100 sites on seed 1, with 30 s of warm-up and 60 s timed. It saves a few notes on the family and in fills, but has the longer tails and serves a cut site worse, so `plan` stays.

| | p99 | p99.9 | notes | commits | the model's CPU, µs | a cut site fits four, % | notes in a fill |
|---|---|---|---|---|---|---|---|
| `star`, mean of the eight | 78 | 146 | 2.14 | 1.64 | 1383 | 67 | 1.8 |
| `plan`, mean of the eight | 68 | 130 | 2.30 | 1.53 | 1435 | 70 | 2.1 |
| `star`, stated load | 43 | 147 | 0.79 | 0.56 | 567 | 83 | 1.2 |
| `plan`, stated load | 37 | 116 | 0.65 | 0.37 | 572 | 88 | 1.3 |

## The result

These are seeds 201, 202 and 203, with 60 s of warm-up and 180 s timed, as for 0.3.0 in [the family of loads](family-of-loads.md). "Quick" is 20 s of warm-up and 60 s timed.
Seven kinds of seed 201 at 300 sites were seen once before the last changes, which were then tuned on seeds 2 to 7.

| 300 sites | p99 | p99, quick | p99.9 | over 45 ms, % | notes a launch | a cut site fits four, % | one-site tenants that wait, % |
|---|---|---|---|---|---|---|---|
| roomy | 63, 53, 48 | 70, 42, 37 | 163, 152, 158 | 1.4, 1.2, 1.1 | 1.5, 1.3, 0.8 | 80, 80, 89 | 0.2, 0.1, 0.0 |
| mixed | 126, 102, 89 | 124, 106, 105 | 204, 193, 192 | 5.1, 2.9, 2.5 | 3.2, 3.0, 1.5 | 60, 64, 79 | 0.0, 0.3, 0.1 |
| tight | 124, 122, 168 | 136, 128, 170 | 215, 202, 233 | 3.8, 4.4, 10.6 | 2.6, 2.8, 7.2 | 66, 64, 35 | 0.0, 0.0, 0.0 |
| bursty | 102, 161, 112 | 109, 163, 110 | 200, 264, 189 | 3.3, 11.2, 3.5 | 1.7, 2.4, 1.5 | 76, 63, 79 | 0.0, 0.8, 0.2 |
| drift | 111, 121, 120 | 123, 108, 98 | 202, 209, 203 | 3.7, 4.0, 3.9 | 2.5, 3.1, 3.0 | 72, 63, 66 | 0.5, 0.1, 0.0 |
| clustered | 39, 69, 73 | 43, 78, 72 | 168, 175, 178 | 0.8, 1.7, 1.8 | 2.2, 1.9, 2.9 | 67, 73, 61 | 0.0, 0.6, 0.1 |
| wide | 168, 168, 158 | 168, 160, 150 | 237, 257, 228 | 10.1, 12.1, 8.1 | 6.5, 6.3, 4.5 | 43, 51, 60 | 3.0, 0.0, 0.0 |
| large | 95, 104, 116 | 96, 142, 109 | 189, 174, 195 | 2.6, 3.8, 3.5 | 2.1, 2.3, 2.9 | 71, 68, 68 | 0.0, 1.9, 0.3 |
| **mean of the eight** | 104, 112, 110 | 109, 116, 106 | 197, 203, 197 | 3.9, 5.1, 4.4 | 2.8, 2.9, 3.0 | 67, 66, 67 | 0.5, 0.5, 0.1 |
| stated | 59, 59, 58 | 62, 64, 65 | 158, 152, 163 | 1.25, 1.27, 1.24 | 0.68, 0.69, 0.67 | 88, 87, 88 |  |

| 100 sites | p99 | p99, quick | p99.9 | over 45 ms, % | notes a launch | a cut site fits four, % | one-site tenants that wait, % |
|---|---|---|---|---|---|---|---|
| roomy | 35, 34, 30 | 39, 35, 30 | 119, 140, 88 | 0.6, 0.5, 0.3 | 1.2, 1.0, 0.6 | 81, 82, 92 | 0.0, 0.0, 0.1 |
| mixed | 99, 67, 62 | 88, 54, 58 | 169, 181, 147 | 3.5, 1.5, 1.4 | 3.1, 2.0, 1.4 | 65, 74, 81 | 0.0, 0.0, 0.0 |
| tight | 96, 121, 121 | 94, 126, 124 | 199, 183, 188 | 3.0, 2.5, 6.6 | 2.6, 2.7, 6.7 | 64, 62, 34 | 0.0, 0.0, 0.0 |
| bursty | 99, 125, 79 | 79, 126, 95 | 173, 174, 143 | 3.6, 3.5, 2.9 | 1.8, 2.1, 1.5 | 72, 70, 76 | 0.0, 0.6, 0.3 |
| drift | 87, 86, 71 | 88, 87, 85 | 162, 182, 150 | 2.2, 2.0, 2.0 | 2.2, 2.3, 2.5 | 73, 73, 67 | 0.0, 0.1, 0.0 |
| clustered | 36, 61, 46 | 38, 49, 40 | 124, 167, 128 | 0.7, 1.5, 1.0 | 2.2, 1.8, 2.4 | 69, 72, 67 | 0.1, 0.0, 0.0 |
| wide | 105, 168, 103 | 107, 163, 105 | 179, 230, 174 | 3.8, 7.0, 3.8 | 3.9, 4.8, 3.2 | 60, 51, 66 | 2.4, 0.0, 0.0 |
| large | 74, 109, 74 | 73, 79, 79 | 150, 175, 148 | 1.6, 2.4, 2.0 | 2.2, 1.9, 2.5 | 71, 75, 69 | 0.0, 0.0, 0.1 |
| **mean of the eight** | 79, 96, 73 | 76, 90, 77 | 159, 179, 146 | 2.4, 2.6, 2.5 | 2.4, 2.3, 2.6 | 69, 70, 69 | 0.3, 0.1, 0.1 |
| stated | 36, 37, 36 | 37, 38, 36 | 127, 147, 109 | 0.53, 0.57, 0.57 | 0.59, 0.58, 0.58 | 89, 88, 88 |  |


No launch in these runs got 503. A tenant with a limit of 500 cores that lost its only site could launch 250 elsewhere if it had used one, and 240 if it had used 100.
That is one run of each, on ten simulated sites of whole nodes.

## What is not met

- **At 300 sites, 1.25% of the stated load's launches wait beyond their region,** so its p99 is 59 and not under 42. They are bursts, tight quotas and first launches in a region, in
  that order. A small tenant gives too few launches to learn its odds from. A site could learn a prior from all of its tenants, which is not tried: the model runs each tenant alone.
- The family's mean p99 at 300 sites is 104 to 112, and p99.9 passed 250 in two of those 27 runs.
- One-site tenants waited on over 0.5% of launches in at least six of 48 runs. On the tuning seeds, most such waits were a project's very first launch.
- The busiest site has 3 to 4 times the mean site's notes on the stated load, and up to 14 times on the family.
- The longest step was 8 ms, for 300 sites and for 1,000. A new centre still greets all of its peers in one step, and a census asks all holders in one.
- On `full` at 300 sites (seed 201, 60 s timed), the p99 of a refusal was 2,594 ms, and 2,470 before this tuning. It is not diagnosed. On the stated load it was 320 to 690.
