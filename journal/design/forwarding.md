# Forwarding between sites

*Superseded by [One way across the WAN](one-way-across.md). This is how release 0.3.0 forwarded calls.*

**Decision.** Each pair of sites that talks shares one link, and a site's other nodes pass their calls through the one
that has it.

**Result.** On 100 real sites, a forwarded launch's median beyond its round trip fell from 27.4 ms to 3.0. It saved no
CPU.

## The problem

15% of calls enter at a site other than the VM's home. The target is the pair's round trip plus 10 ms at p50 and
plus 50 ms at p95. At 300 sites a node forwards under 4 calls a second, spread over 299 sites, so most pairs are
too quiet to keep a connection. A new one takes two round trips before its first call can leave.

One connection costs each end 26 kB outside the kernel, and under 1 µs of CPU a second while idle. Opening it costs
both ends together 4 to 10 ms of CPU, as the machine is more or less busy, most of it inside OpenSSL 3.0. So keeping
connections is cheap, and opening many at once is not.

## Options

- **direct** dials on demand, and the call waits.
- **region** always goes through a member of the target's region.
- **busy** goes through the region until a pair makes 4 calls in 5 s.
- **budget** is busy, but also dials while the node has fewer than 64 links to sites.
- **hub at the site** is busy, with the region member that gives the shortest path.
- **slow mesh** is busy, but each node also dials the sites that it calls, 0.3 a second.
- **shared**, which is shipped, dials at that pace only if no node of its site has a link to the target. The others pass
  their calls through that node. A fleet of up to 64 sites dials at the first call instead, from every node.

The commands are in `experiments/forwarding/`. Times are beyond the pair's round trip, with 1% loss.

A real lab of 12 sites in 2 regions, one run each on a busy 32-core AMD EPYC. The calls are status reads, 396 cold
and 792 warm, too seldom for any pair to be busy. Cold includes a node's first call to a region.

| policy | cold p50 / p95 ms | warm p50 / p95 ms | own site p50 / p95 ms | connections added, per site node | handshakes |
|---|---|---|---|---|---|
| direct | 85.6 / 357.8 | 2.7 / 6.2 | 1.4 / 4.2 | 7.1 | 257 |
| region | 30.0 / 340.4 | 27.1 / 49.4 | 1.2 / 4.0 | 2.0 | 71 |
| busy | 30.3 / 330.3 | 27.1 / 50.9 | 1.2 / 4.1 | 1.9 | 67 |
| shared | 27.7 / 337.0 | 2.5 / 7.0 | 1.3 / 4.8 | 8.2 | 297 |

A **model** of the bench's calls, with no CPU cost, and with the links to regions already open. Cold is the first
30 s, and warm is after 330 s. The links counted are those between sites.

| sites | policy | cold p50 / p95 ms | warm p50 / p95 / p99 ms | direct | site links a node, mean / most | handshakes/s |
|---|---|---|---|---|---|---|
| 30 | direct | 0 / 305 | 0 / 0 / 340 | 100% | 35 / 41 | 0.0 |
| 30 | region | 23 / 33 | 22 / 32 / 347 | 0% | 0 / 0 | 0.0 |
| 30 | busy | 21 / 32 | 0 / 30 / 344 | 59% | 11 / 34 | 0.5 |
| 30 | shared | 0 / 26 | 0 / 0 / 237 | 100% | 35 / 41 | 0.0 |
| 100 | direct | 0 / 302 | 0 / 0 / 276 | 100% | 123 / 147 | 0.0 |
| 100 | region | 23 / 36 | 23 / 36 / 293 | 0% | 0 / 0 | 0.0 |
| 100 | busy | 23 / 36 | 22 / 35 / 296 | 13% | 5 / 103 | 1.0 |
| 100 | budget | 0 / 34 | 0 / 33 / 281 | 68% | 68 / 111 | 0.1 |
| 100 | hub at the site | 21 / 34 | 20 / 34 / 290 | 13% | 5 / 103 | 1.0 |
| 100 | slow mesh | 21 / 35 | 0 / 0 / 270 | 100% | 126 / 148 | 0.5 |
| 100 | shared | 0 / 33 | 0 / 0 / 270 | 100% | 36 / 103 | 0.6 |
| 300 | direct | 162 / 399 | 0 / 0 / 334 | 100% | 368 / 423 | 36.2 |
| 300 | region | 23 / 39 | 23 / 39 / 337 | 0% | 0 / 0 | 0.0 |
| 300 | busy | 23 / 39 | 23 / 39 / 337 | 0% | 0 / 31 | 0.4 |
| 300 | budget | 22 / 38 | 21 / 37 / 334 | 25% | 70 / 196 | 1.0 |
| 300 | hub at the site | 21 / 34 | 21 / 34 / 330 | 0% | 0 / 31 | 0.4 |
| 300 | slow mesh | 23 / 38 | 0 / 32 / 317 | 71% | 260 / 387 | 268.4 |
| 300 | shared | 22 / 38 | 0 / 0 / 317 | 100% | 100 / 129 | 0.3 |

## The choice

A detour costs one more access link, which is 20 ms in the lab's geography. No choice of hub removes that: only a
quarter of the sites hold a region member, so the best hub saves 2 ms at the median.

Only a direct link meets the p50 target. From every node, that is 368 links a node at 300 sites and 166,000 handshakes,
and at a safe pace it is still being built after six minutes. One link for each pair of sites is 100 a node, or 3 MB, and
45,000 handshakes. The price is a hop inside the calling site for two calls in three. An unused link sends nothing,
and closes after five minutes.

A real lab of 100 sites on 5 cores of a busy machine, one run each with seed 40417
(`skerry bench --load 0.15 --fullness 0.2 --warmup 50 --seconds 40`; `MAX_SITE_LINKS = 0` gives busy):

| policy | launch, less its round trip, p50 / p95 ms | status through another site, p50 ms | cores: site / region nodes | WAN connections | WAN messages |
|---|---|---|---|---|---|
| busy | 27.4 / 276 | 97.5 | 1.53 / 0.39 | 5,634 | 96,535 |
| shared | 3.0 / 262 | 77.5 | 1.60 / 0.35 | 10,112 | 90,695 |

The median is met. The p95 is not about the path there: 9% of launches waited for rights, and those sent to their own
site had a p95 of 200 ms. **It saves no CPU**, as the hub's work moves to a neighbour. While links are being opened it costs
about 0.4% of a core a site, which at 300 sites lasts about three minutes. A node keeps at most 400 links to sites, so
past 1,200 sites the rest go through regions. The lab needs twice the relays at 300 sites, for their descriptors.

Linking to the target's leader was not built. A read costs one exchange inside the site wherever it arrives, so only
writes would gain, and every election would move hundreds of links.

## A second segment, to expose a loss

A lone lost segment waits for TCP's timeout. If another follows it, the acknowledgement of that one starts the repair. With
one byte sent 3 ms after each message, at 30 ms and 1% loss (`experiments.relay.against_tcp`, 6,000 messages each):

| one way, p99.5 ms | Linux's CUBIC | the relay |
|---|---|---|
| alone | 251 | 245 |
| chased | 59 | 53 |

So it works, and the relay agrees. It is not shipped. A loss still costs 1.25 round trips, which takes a launch past 50 ms
inside a region and past its allowance between regions, so only p99.9 would gain. And each chaser wakes both ends again.

## A wrong guess

A hub counted as sound until its link was probed, which can be 2 s after it froze. Calls are hedged after 1 s, so a
hedge followed the first attempt into the same frozen node. This was found while explaining a needless 503 in a
fault run. A hub is now passed over after 0.8 s of silence.

## News that is a moment old

A node tells its neighbours of a lost link within 0.1 s. During a rotation of certificates, which closes every link, one call fell into that gap:
all its attempts went to the neighbour, were refused at once, and ended in a 503 after 2 ms. That refusal now earns the call another round.

## An attempt that is stuck in its carrier

In [the check at the peak](final-check.md), a forwarded show got 503 half a second after a neighbour of its node froze. That run logged no routes,
so the cause stays inferred, but the simulator gives the same failure. A silent neighbour counted as sound for up to 2 s, so a hedge followed the first
attempt into it. And a member was never tried again while its attempt ran, although the attempt had not reached it.

`python -m tests.net.sweep 0 149` makes 5,940 calls in 3,000 trials, with 1% loss. Each trial freezes or kills two or three of: the caller's neighbour, a replica
of the home, hubs, and an index node. A call counts as failed also if an index's rows stood in for the home, which gives a 200. The last columns include a later change to the listing feed.

| call | deadline s | failed before | p99 / slowest s before | failed now | p99 / slowest s now |
|---|---|---|---|---|---|
| show | 4 | 10 of 1,507 | 2.46 / 4.20 | 0 | 1.66 / 2.22 |
| rename | 8 | 0 of 1,479 | 4.86 / 6.39 | 0 | 1.69 / 2.33 |
| list one site | 3 | 10 of 1,493 | 2.42 / 3.10 | 0 | 1.76 / 2.30 |
| list | | 0 of 1,461 | 0.57 / 1.87 | 0 | 0.57 / 1.65 |

Seeds 1000 to 1449, run before late nodes were exempted, had no failure in 17,938 calls. Their slowest show took 2.38 s, and their slowest listing of one site 2.73 s.

| option | |
|---|---|
| Pass a neighbour over for every call after 0.8 s of silence, like a hub | Built, and taken out. An announcement of links gets no reply, so by the code a healthy neighbour would look silent for up to 1.2 s after each. |
| Hedge after 0.5 s, or probe the neighbour with each call | Not built. Both cost a healthy fleet messages or dials. |
| Count a carrier as alive if it has spoken since the attempt left | One that froze just afterwards cost another second, and the slowest listing of one site took 2.53 s. |
| **At a hedge, avoid a carrier that has been silent for 0.4 s, try its member once more, and halve the later waits** | Chosen. Nothing changes in a call's first 0.4 s. |

Overloaded carriers are silent too, so second attempts and shorter waits are [rationed](collapse.md#second-attempts).

## A 403 that was not the client's

One run of the test that grows a site to five replicas and rotates its certificates had a forwarded read answered 403: a region may only pass on a call from a node of another site.
The same refusal covered an origin that the target's map does not admit, and that is the only part of it which an honest region can meet. Probably the two maps differed for a moment
in the rotation. Such a call is still not run, but is now turned away as at a node that cannot serve it, so the caller tries again. The race itself was not reproduced.
