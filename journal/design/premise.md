# What site homing buys

**Decision.** Each VM's records are homed at its site, and not in one central group.

**Result.** On 12 real sites, a launch's median was 10 to 11 ms against 63 to 153, but homing did not reliably win the
p99. A cut site served all of its reads and deletes, where the central design served none. One group carried 30 to 45
sites' load.

## The question

Skerry homes each VM's records at its site, and pays for that with quota escrow, a listing index and forwarding.
One central group would need none of them. So the same code ran both ways, with the same tenants, calls and WAN:
12 sites in 3 regions, 1% loss, and the peak's rates per site. The commands are in `experiments/central/`.

The central design gets the best site, and all the hosts on that site's LAN, so its agents cross no WAN. Against
that, it still runs the listing feed and the escrow, which a design of its own would drop. In the real lab its
ledgers stay in their usual regions; in the simulator they are all in the centre's.

## Connected

Real labs, 40 s, one run for each seed, on a 32-core AMD EPYC with a load average near 90. That load is most of
site homing's medians. Latencies are p50 / p95 / p99 in ms, for calls that enter at the site where the VM runs.

| | sites, seed 1 | central, seed 1 | sites, seed 2 | central, seed 2 |
|---|---|---|---|---|
| mean round trip to the centre | | 67 | | 95 |
| launch | 10 / 81 / 450 | 63 / 211 / 380 | 11 / 102 / 483 | 153 / 324 / 652 |
| waited for rights, or refused over quota | 6.2% | 2.3% | 6.3% | 2.6% |
| status | 4 / 11 / 19 | 56 / 140 / 262 | 4 / 14 / 25 | 117 / 247 / 354 |
| WAN kbit/s sent, a site | 285 | 609 | 321 | 629 |

Simulated, where CPU is free. Its losses are harsher than TCP's, since each holds up a link for a full timeout,
and that inflates the central design's p95.

| | sites, seed 1 | central, seed 1 | sites, seed 2 | central, seed 2 |
|---|---|---|---|---|
| launch | 1.9 / 42 / 437 | 68 / 344 / 459 | 1.8 / 6.6 / 464 | 156 / 488 / 735 |
| status | 0.2 / 0.2 / 0.2 | 63 / 302 / 441 | 0.2 / 0.2 / 0.2 | 155 / 464 / 561 |
| WAN kbit/s in and out, busiest site | 863 | 5,050 | 807 | 4,716 |

The launch p99 is the surprise: site homing does not reliably win it, and lost it in one real run. More than 1% of
launches waited for quota rights in these minute-old fleets, and such a wait can take more than one WAN round trip.
Homing wins the median; only the quota policy can win the tail.

## Cut

Simulated, for 20 s. The table counts calls that were served, of those sent at the VM's own site. A refusal for a
full quota counts as served, and a stale row from the index does not.

| | | launches | status calls | deletes |
|---|---|---|---|---|
| an edge site is cut; calls there | sites | 53 of 60 | 388 of 388 | 47 of 47 |
| | central | 0 of 60 | 0 of 61 | 0 of 13 |
| the centre is cut; calls elsewhere | sites | 1,354 of 1,355 | 12,014 of 12,014 | 1,335 of 1,335 |
| | central | 0 of 1,360 | 0 of 978 | 0 of 189 |

A cut site launches only within the rights that it holds, so it refuses some launches: 7 of 60 above, and 9 of 42
when the centre was the site cut. The central design refused 1 of 41 there, since the centre holds nearly all rights.

## The ceiling of one group

One real site under the peak's whole mix of calls, on the same busy machine, 15 s, one run each:

| launches/s offered, with 9 status calls and a listing for each | launch p99 | status calls shed | node cores |
|---|---|---|---|
| 200 | 118 ms | 0 | 1.8 |
| 300 | 1.4 s | 2% | 2.0 |
| 400 | 9 s | 38% | 2.0 |

So here one group carries 30 to 45 sites' load, of the 300 that the peak needs. A quiet machine would carry more,
but a group is three single-threaded processes and cannot grow. By the tables above, the centre's link would also
carry about 0.4 Mbit/s for each site: some 120 Mbit/s at 300 sites, extrapolated.
