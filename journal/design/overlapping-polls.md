# Overlapping quota polls

*Superseded by [direct payments](quota-direct-payments.md), which has no polls.*

**Decision.** A ledger begins a second poll while one holder has been awaited for 0.6 s, and one answer counts for both.

**Result.** Of 76,000 simulated launches of a large tenant at its limit, under faults, 12 got 503 or 504, against 118.

## The problem

Under faults at the full peak, six calls of a tenant at its limit ran out of their 7.5 s ([final-check.md](final-check.md)). Three rounds of
fixes had each answered one inferred cause, and a test with two or three placed faults passed every time. What we lacked was the distribution.

`experiments/quota/under_faults.py` runs the checker's rival tenants on 40 simulated sites of whole nodes, and kills or freezes leaders
at random, about twice as often as a poll meets that at the peak. Tracing its slowest launches showed no single long wait. They were sums: the
rest of a poll that had begun before the launch, then its own poll, then a round to confirm a grant, with a different frozen leader in each.

## Options

| option | outcome |
|---|---|
| Refuse from what the ledger already knows | Not built. A delete frees rights at its site, and whoever has seen the 404 may use them, so only a later answer proves a 403. |
| Let an ask say how long it has waited, so that a poll under way counts for it | Not built. A 403 would rest on two clocks' rates. |
| Restart the poll when launches join | Not built. Each restart exposes the oldest launch to new stalls. |
| Use more of the API's 10 s | Not built. It moves the edge and shortens no wait. |
| Begin a second poll beside the first, and let one answer count for both | Chosen. The wait becomes the longest stall, and not the sum. |

A review found that a pool which gives up on a site answers its latest recall, which ended every poll at once, even for a launch that had just come. A poll that fails now
takes the later ones with it, and such a launch gets a fresh one.

Splitting the start of a poll in three also dropped a read of the loans from the retry for a pending limit. That read is what writes off retired sites, so such a limit could
stay pending for longer. No check met it; we saw it on rereading, after `cfcbcf8`, and a test now holds it.

Each poll is the one that the Spin model checks. The others' recalls are to it what a trim or a stale recall is there: they only bring more rights back.
The model itself has one poll at a time, so that step is an argument, and the simulator's check of every 403 tests it.

## The first version was worse for large tenants

It began a poll every 0.6 s while launches waited, and looked good on the rivals: 3 launches over 5 s against 43. Then we tried a tenant twenty times as large.
Every poll brings back what deletes have freed, each return is granted, and each grant keeps all polls open until it is confirmed. So polls never ended.

| when another poll begins | 25,000 launches of a large tenant: over 5 s | 503 or 504 |
|---|---|---|
| Never | 434 | 63 |
| Every 0.6 s | 1,371 | 129 |
| Only while one holder has been awaited for 0.6 s | 254 | 13 |

Gaps of 0.3 and 1 s did no better than 0.6 on the rivals, in runs too small to rank them. A run on saturated machines then suggested a second guard, since there
every holder is slow: no poll begins until half of the latest has answered. The simulator charges no CPU, so it shows only that this guard costs nothing.
A ledger whose own timers run late overlaps no polls either. That is a precaution: whether overlapping added to the load of the starved ledgers in
[the saturated checks](final-check.md) was not measured.

## The result

Seeds 101 to 124, which were not used to choose the rule, with the same faults for each version. Each row has about 76,000 launches.

| | | p50 | p99 | p99.9 | over 5 s | 503 or 504 |
|---|---|---|---|---|---|---|
| Rivals, `--seconds 200` | one poll at a time | 0.78 s | 3.46 s | 5.04 s | 80 | 3 |
| | overlapping | 0.75 s | 3.04 s | 4.41 s | 19 | 0 |
| | and half must have answered | 0.75 s | 2.98 s | 4.42 s | 26 | 0 |
| A large tenant, `--seconds 40 --scale 20` | one poll at a time | 1.62 s | 5.25 s | 7.30 s | 995 | 118 |
| | overlapping | 1.71 s | 4.88 s | 6.82 s | 631 | 46 |
| | and half must have answered | 1.70 s | 5.00 s | 6.32 s | 762 | 12 |

The overlapping rows also have a first version of [the new rule for bounces](quota-escrow.md#an-ask-that-bounces-during-an-election). The last has the
[second attempts](forwarding.md) of forwarded calls too.

**A large tenant that stays at its limit still gets a few 503s at this rate of faults**, and its median answer is 0.1 s slower. Its polls are long even
without faults, because each confirmation of a grant brings back newly freed rights, which are granted in turn. We found no sound way to end that chain early:
an answer that kept those rights would count the site for more than it ever used.
