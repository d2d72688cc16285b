# Taking over a site inside the bound

*Its rules are superseded by [Fewer rules for a failing index](listing-failover.md).*

**Decision.** A stand-in tries a second replica after one round, skips lost nodes, and may come from any region.

**Result.** With up to four index nodes lost, no site was over 3.4 s old in the simulator, against 7.2 s or never taken
over.

## The problem

In [the check at 300 sites](final-check.md), healthy sites were named as unavailable for 4 s after one index node froze, and for
8-11 s after both of a region's died. With two neighbouring regions' indexes dead, their sites listed almost nothing.

## Where the seconds went

In the simulator, one lost index node alone never passed the bound. It took a second fault at the site.

- Every stand-in began with the site's first replica. If that was frozen, it waited 2 s for the subscription and then 1.2 s more.
- The third node in line waited for the second's turn, even if the second was known to be dead.
- A stand-in's first push was a bare watermark, so every other index node had to pull, three sites at a time.
- Only two regions were in a site's line, for collecting and for asking.

The real run's logs were not traced, so it may have had other causes too, such as a shortage of CPU.

## What changed

A replica that has not answered in one round is joined by the next, and the first to push wins. Lost nodes are skipped in the line.
A stand-in's first push starts from the revision that it held. A node that wakes from a stall counts ages from then.

The line now runs through every region. So that a cut site does not draw in all 30 nodes, only the first four live ones try a site.
So that a cut index node does not dial the fleet, far attempts need a recent push from another site, and are rationed. An endpoint asks
a far region only if no near index answers, and only in the time that the near ones left over.

The greatest age of any site at any live index node in the 10 s after the fault. Simulated, with 72 sites in 6 regions and 1% of frames
resent: `python -m experiments.listing.takeover 41 42`. "Frozen sites" means that one site's first replica and another's leader freeze too.

| index nodes lost | before | after | with frozen sites, before | after |
|---|---|---|---|---|
| one killed | 3.3, 3.3 s | 2.7, 2.5 s | 6.4, 6.2 s | 2.7, 2.5 s |
| one frozen | 3.3, 3.0 s | 2.8, 2.6 s | 6.2, 6.2 s | 2.8, 3.0 s |
| a region's two killed | 4.5, 4.0 s | 2.4, 2.7 s | 6.8, 7.2 s | 2.6, 2.5 s |
| a region's two frozen | 4.4, 4.1 s | 3.0, 2.9 s | 6.8, 7.0 s | 3.0, 3.1 s |
| two regions' four killed | never taken over | 3.4, 3.0 s | | |

With no fault, a simulated fleet of 300 sites sent the same frames before and after, and an idle site 5.7 kbit/s.

## What failed

- Far nodes first took a peer for lost after the same 1.6 s as near ones. On overloaded links (`catching_up none --sites 60 --launches 6
  --base 0.05 --loss 0.04`) they made 219 needless attempts in a minute. They now wait 6 s longer, unless the peer cannot be reached, and
  made none. In that overload, 1,215, 1,416 and 731 of 2,400 pages named a site with seeds 1 to 3, against 1,199, 1,328 and 630 before.
- A site's reply to a new subscription could offer its watermark, to start the pull a round sooner. It saved up to 0.7 s, but was a
  second path for freshness, and the bound is met without it.

## Found by review

- A cut site whose own index node was catching up answered 503 for its own servers. That node's refusal now counts as no answer.
- Kept renderings did not count their queries, or the size of the rows that they held on to. Either can be a hundred times a brief row.
