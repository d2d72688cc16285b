# A family of loads, and what 0.3.0 does on it

**Decision.** Quota is judged on eight kinds of load beside the stated one. Seeds 1 to 9 are for tuning, and 201 and up
for reporting.

**Result.** The policy of 0.3.0 had a p99 of 33 ms on the load that it was tuned on, and a mean of about 450 on the
eight.

## The problem

The benchmark had one load, and the quota policy of 0.3.0 was tuned on it until just under 1% of launches went to a far ledger. That put the p99 at 33 ms
in the event model. On eight other kinds of load, the same policy has a mean p99 of about 450 ms. One load could not show that.

## What was chosen

- **A kind pushes one axis, and the seed draws the rest.** Seeds 1 to 9 are for tuning, and 201 and up for reporting.
- **Each tenant has its own random stream,** so worker processes can split the tenants. A whole kind takes one or two seconds to draw.
- **Limits follow from each tenant's peak over ten minutes.** No launch of the eight kinds passes one, and a short run is the start of the same load.
- **The fill is single launches in a shuffled order.** Batches would be quicker, but a policy that learns would take them for the tenant's bursts.
- **Each round has a new lab, with two kinds side by side.** One kind at a time would nearly double the run. Two took 19.6 cores at 100 sites, so three would leave
  a 32-core machine little room for the load itself. The stated load and `full` run alone.
- **The family runs on very large hosts.** On seed 201 at 100 sites, `large` starts with 26,826 cores at one site, and a usual site has 5,760.

## 0.3.0 in its event model

These are simulated waits for rights at `d613cf1`, in milliseconds, for seeds 201, 202 and 203. `experiments/family/first_policy.py`, as of `e3a4fda`, made them, with 60 s of warm-up and
180 s timed. A site's commit takes 2 ms. Timing 540 s instead, on seed 201 at 300 sites, gave p99s of 393 on `roomy`, 503 on `mixed`, 479 on `tight`, 493 on `bursty` and 32 on
the stated load. "Fits four" is the share of launches whose site held the idle rights for four of that size.

| 300 sites | over 50 ms, % | p99 | p99.9 | notes a launch | a cut site fits four, % |
|---|---|---|---|---|---|
| roomy | 2.2, 1.6, 1.2 | 389, 332, 259 | 551, 567, 513 | 5.2, 4.4, 3.3 | 67, 72, 83 |
| mixed | 7.3, 3.3, 5.4 | 495, 417, 454 | 778, 638, 710 | 9.3, 6.9, 4.2 | 46, 52, 64 |
| tight | 5.7, 5.8, 14.1 | 470, 465, 545 | 681, 717, 762 | 7.5, 8.3, 15.4 | 47, 49, 19 |
| bursty | 6.1, 15.2, 5.0 | 470, 519, 465 | 828, 648, 684 | 5.0, 5.8, 5.3 | 63, 49, 62 |
| drift | 5.4, 6.1, 5.0 | 467, 451, 480 | 689, 657, 726 | 7.7, 8.2, 8.6 | 57, 47, 55 |
| clustered | 1.5, 3.7, 3.2 | 310, 486, 428 | 569, 738, 960 | 6.9, 4.6, 7.7 | 53, 60, 47 |
| wide | 10.5, 12.3, 11.2 | 533, 536, 521 | 780, 848, 854 | 11.8, 12.1, 10.4 | 35, 43, 48 |
| large | 5.0, 8.0, 5.8 | 453, 462, 470 | 645, 651, 731 | 5.3, 6.2, 4.9 | 56, 48, 57 |
| **mean of the eight** | 5.5, 7.0, 6.4 | 449, 459, 453 | 690, 683, 743 | 7.3, 7.0, 7.5 | 53, 52, 54 |
| stated | 0.9, 0.9, 0.9 | 33, 34, 33 | 512, 481, 500 | 0.8, 0.9, 0.8 | 84, 82, 84 |

On `full` at 300 sites, the p99 of a refusal was 1366, 1301, 1471.

| 100 sites | over 50 ms, % | p99 | p99.9 | notes a launch | a cut site fits four, % |
|---|---|---|---|---|---|
| roomy | 1.3, 1.2, 0.5 | 233, 245, 31 | 475, 488, 425 | 3.6, 2.8, 1.7 | 76, 79, 89 |
| mixed | 6.2, 2.8, 3.1 | 429, 382, 345 | 670, 650, 513 | 8.3, 5.3, 3.3 | 58, 69, 73 |
| tight | 5.3, 5.7, 12.3 | 389, 438, 471 | 581, 651, 682 | 7.3, 8.1, 18.6 | 55, 50, 24 |
| bursty | 7.6, 8.6, 6.2 | 402, 645, 426 | 588, 1386, 662 | 4.5, 4.6, 3.6 | 65, 64, 70 |
| drift | 4.5, 3.7, 4.3 | 382, 426, 391 | 601, 608, 621 | 5.5, 6.8, 8.7 | 65, 69, 59 |
| clustered | 2.3, 4.5, 3.0 | 337, 417, 355 | 725, 605, 603 | 5.4, 4.2, 6.6 | 62, 63, 59 |
| wide | 6.3, 12.9, 7.2 | 429, 573, 425 | 651, 1158, 658 | 12.8, 16.7, 9.0 | 54, 43, 60 |
| large | 4.5, 6.1, 6.2 | 372, 460, 430 | 534, 703, 646 | 3.7, 3.8, 4.5 | 62, 66, 64 |
| **mean of the eight** | 4.7, 5.7, 5.4 | 372, 448, 359 | 603, 781, 601 | 6.4, 6.5, 7.0 | 62, 63, 62 |
| stated | 0.6, 0.7, 0.7 | 32, 31, 33 | 402, 445, 421 | 0.6, 0.7, 0.6 | 89, 87, 88 |

On `full` at 100 sites, the p99 of a refusal was 1275, 1319, 1349.

## 0.3.0 on real processes

This is one run of `benchmarks/family.py` on `d613cf1`, at 100 sites with seed 201, on 32 AMD EPYC cores of family 25. No answer was wrong. **It has valid figures for only two of the eight kinds.**

| | launches | p50 | p99 | p99.9 | waited, % | p99 with rights in hand | one-site tenants that waited, % | p99 of a 403 | cores |
|---|---|---|---|---|---|---|---|---|---|
| wide | 6,053 | 6.6 | 503 | 781 | 22.0 | 20.5 | 0 of 14 launches | | 19.6 with `large` |
| large | 8,802 | 6.1 | 473 | 804 | 11.0 | 22.9 | 3.2 | | |
| stated | 16,998 | 4.8 | 52.5 | 493 | 3.4 | 19.7 | | 829, of 10 | 14.6 |
| full | 6,298 | 5.2 | 1,541 | 2,143 | 19.1 | 12.8 | 2.3 | 2,101, of 770 | 10.4 |

The machine's CPUs waited 2,216 s in all for their host during that run. In the round of `roomy` and `mixed`, the load itself ran 161 ms late at p99 and launches took 10 s, so it
does not count. The rounds of `tight` and `bursty`, and of `drift` and `clustered`, could not be filled: one launch got 503 from five attempts of 10 s each. Whether the host or the
fill's 2,400 calls in flight caused that is not known. Kinds now share 1,200 calls and make twelve attempts, which has not been tried at 100 sites.

On the same machine, `benchmarks/races.py` granted exactly 500 cores in 2.0 s, and then all 500 at one site.

`benchmarks/cuts.py` ran once on 20 sites in three regions. Of 80 tenants that had never launched, 12 got 503 for their whole quota while another site was cut. None of 80 tenants
was refused a launch of under half its spare quota. After losing its only site, a tenant with a limit of 500 cores could launch 203 elsewhere if it had used one, and 201 if it had used 100.
