# Forwarding between sites

## The problem

15% of calls enter at a site other than the VM's home. The target is the pair's round trip plus 10 ms at p50 and
plus 50 ms at p95. At 300 sites a node forwards under 4 calls a second, spread over 299 sites, so most pairs are
too quiet to keep a connection. A new one takes two round trips before its first call can leave.

One connection costs each end 26 kB outside the kernel, and under 1 µs of CPU a second while idle. Opening it costs
both ends together about 10 ms of CPU on a busy machine, some 70% of it inside OpenSSL 3.0's handshake. So keeping
connections is cheap, and opening many at once is not.

## Options

- **direct** dials on demand, and the call waits.
- **region** always goes through a member of the target's region.
- **busy** goes through the region until a pair makes 4 calls in 5 s.
- **budget** is busy, but also dials while the node has fewer than 64 links to sites.
- **hub at the site** is busy, with the region member that gives the shortest path.
- **shipped** is busy, but a fleet of up to 64 sites dials at the first call, which goes through the region meanwhile.

The commands are in `experiments/forwarding/`. Times are beyond the pair's round trip, with 1% loss.

A real lab of 12 sites in 2 regions, one run each on a busy 32-core AMD EPYC. The calls are status reads, 396 cold
and 792 warm, too seldom for any pair to be busy. Cold includes a node's first call to a region.

| policy | cold p50 / p95 ms | warm p50 / p95 ms | own site p50 / p95 ms | connections added, per site node | handshakes |
|---|---|---|---|---|---|
| direct | 85.6 / 357.8 | 2.7 / 6.2 | 1.4 / 4.2 | 7.1 | 257 |
| region | 30.0 / 340.4 | 27.1 / 49.4 | 1.2 / 4.0 | 2.0 | 71 |
| busy | 30.3 / 330.3 | 27.1 / 50.9 | 1.2 / 4.1 | 1.9 | 67 |
| shipped | 27.7 / 337.0 | 2.5 / 7.0 | 1.3 / 4.8 | 8.2 | 297 |

A **model** of the bench's calls, with no CPU cost, and with the links to regions already open. Cold is the first
30 s, and warm is after 330 s. The links counted are those between sites.

| sites | policy | cold p50 / p95 ms | warm p50 / p95 / p99 ms | direct | site links a node, mean / most | handshakes/s |
|---|---|---|---|---|---|---|
| 30 | direct | 0 / 305 | 0 / 0 / 340 | 100% | 35 / 41 | 0.0 |
| 30 | region | 23 / 33 | 22 / 32 / 347 | 0% | 0 / 0 | 0.0 |
| 30 | busy | 21 / 32 | 0 / 30 / 344 | 59% | 11 / 34 | 0.5 |
| 30 | shipped | 0 / 26 | 0 / 0 / 237 | 100% | 35 / 41 | 0.0 |
| 100 | direct | 0 / 302 | 0 / 0 / 276 | 100% | 123 / 147 | 0.0 |
| 100 | region | 23 / 36 | 23 / 36 / 293 | 0% | 0 / 0 | 0.0 |
| 100 | busy | 23 / 36 | 22 / 35 / 296 | 13% | 5 / 103 | 1.0 |
| 100 | budget | 0 / 34 | 0 / 33 / 281 | 68% | 68 / 111 | 0.1 |
| 100 | hub at the site | 21 / 34 | 20 / 34 / 290 | 13% | 5 / 103 | 1.0 |
| 100 | shipped | 23 / 36 | 22 / 35 / 296 | 13% | 5 / 103 | 1.0 |
| 300 | direct | 162 / 399 | 0 / 0 / 334 | 100% | 368 / 423 | 36.2 |
| 300 | region | 23 / 39 | 23 / 39 / 337 | 0% | 0 / 0 | 0.0 |
| 300 | busy | 23 / 39 | 23 / 39 / 337 | 0% | 0 / 31 | 0.4 |
| 300 | budget | 22 / 38 | 21 / 37 / 334 | 25% | 70 / 196 | 1.0 |
| 300 | hub at the site | 21 / 34 | 21 / 34 / 330 | 0% | 0 / 31 | 0.4 |
| 300 | shipped | 23 / 39 | 23 / 39 / 337 | 0% | 0 / 31 | 0.4 |

## The choice

A detour costs one more access link, which is 20 ms in the lab's geography. No choice of hub removes that: only a
quarter of the sites hold a region member, so the best hub saves 2 ms at the median.

Only a direct link meets the p50 target. At 300 sites that means 368 links a node, which is about 10 MB. It also
means 166,000 handshakes after a cold start, and 36 a second for good as idle links close. All three grow with the
fleet, and the first minutes are far worse than the detour. A budget wins the median at 100 sites, but at 300 it
opens 31,000 connections to gain 2 ms.

So a small fleet goes direct, and meets both targets for reads. **Past 64 sites the p50 target is missed**, by about
13 ms in the model, and the p95 target is met there. The model is a floor: the real lab's detour costs 4 ms more.

## A wrong guess

A hub counted as sound until its link was probed, which can be 2 s after it froze. Calls are hedged after 1 s, so a
hedge followed the first attempt into the same frozen node. This was found while explaining a needless 503 in a
fault run. A hub is now passed over after 0.8 s of silence.
