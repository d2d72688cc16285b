# A fleet that ran short of CPU stayed down

*Its rules for shedding are superseded by [later ones](short-of-cpu.md). Its runs had `--sites 70 --hosts 10 --load 0.3`.*

**Decision.** A slow link or handshake is kept and not thrown away, fallbacks are rationed, and a process whose timers
run late sheds requests.

**Result.** A starved fleet is normal again 8 to 10 s after it gets its CPU back, where it had stayed down. Goodput on
two cores of four is 66 to 70% of normal, short of the 80% that we wanted.

## The problem

Several large runs collapsed for minutes with no fault injected, and relays died with `Too many open files`
([final-check.md](final-check.md)). The logs of one such run, of 300 sites on one machine, had 370,000 handshakes that were
abandoned half way in two minutes, against about 1,000 lost leaders. A handshake costs its server 1.5 ms or more.

`benchmarks/collapse.py` reproduces it in two minutes. It runs 70 sites on four cores at 0.3 of the peak's rates, which takes
about three of them. The lab and its relays are then confined to fewer cores for 20 s, or stopped for 8 s.

## The loops

1. **A late link was closed and dialled again.** The new handshake had 3 s, like the probe that had just failed.
2. **Every listener took one connection a turn**: the nodes' own, the relay's, and libuv's for the API. With slow turns the queue
   grew until whatever reached its head had been abandoned. The node answered it anyway, and the caller was already back in line.
3. **A relay got one node's share of the CPU**, 0.01 cores of the 0.17 that it needed, so every link looked dead. It held each
   waiting connection's descriptors, and ended when it ran out. We found no leak.
4. **Fallbacks added load.** A slow hub was passed by new links, and a slow index was asked twice.
5. **Nothing was shed.** A starved node's queues are in the kernel, where admission cannot see them.

## The rules now

The rations below were later merged into [one budget](one-way-across.md), in `net/retries.py`.

| rule | where |
|---|---|
| A link that misses its probe is set aside for 30 s. Its calls end and new ones are refused, as before, but its next frame revives it. | `net/channel.py` |
| One slow handshake is left to finish, while fresh attempts of 3 s notice a heal. | `net/dialer.py` |
| Time that a process lost itself counts twice over in its peers' favour. Repeated stalls put off an election. | `net/dialer.py`, `store/election.py` |
| A listener takes its whole queue, skips callers that have left, and starts eight handshakes a turn. | `net/listener.py`, `net/tls.py` |
| A late process opens no link that it can do without. Hedges sooner than 1 s get a tenth of calls, plus one in 5 s. | `net/routes.py`, `net/group_call.py` |
| A process whose timers have run late for 2 s refuses a share of its clients' requests, also those that other nodes pass on. | `runtime/strain.py` |
| A relay has a session of its own, and refuses connections that it has no descriptors for. | `lab/wan/` |

## Figures

On five cores of a busy 32-core AMD EPYC; each row is one run. Goodput is calls served within 2 s, and was 1,630 to 1,700 a
second before the overload, except as marked. Service is normal when under 1% of calls are late, refused, failed or partial.
The release ran with its own load generator, and the later code also has cheaper calls.

| overload | code | seed | goodput during | normal after | a 429's p50 | handshakes abandoned | leaders given up |
|---|---|---|---|---|---|---|---|
| 2 cores | `3558bf8` | 52801 | 717, falling to 43 | not in 24 s | 3.4 s | 56,155 | 113 |
| 2 cores | now | 52801 | 1,177, level at 1,020 | 8 s | 0.46 s | 36 | 32 |
| 2 cores | now | 90164 | 1,089 | 8 s | 0.38 s | 72 | 43 |
| 1 core | now | 31958 | 234 | 10 s | 0.55 s | 79 | 135 |
| stopped | `3558bf8` | 77310 | | not in 24 s | 4.2 s | 54,308 | 47 |
| stopped | now | 77310 | | 10 s | 1.8 s | 20 | 26 |

The last run began at 2,250 calls a second, for a reason that we did not find. Both squeezed runs of the release, this one and
the one below, lost a relay. They also had 3 and 1 answers counted as wrong: each a resize that got 202 and did not finish in 30 s.

The steps, all with seed 1. Where a row names several changes, they were not measured apart.

| | 1 core: goodput; normal after | 2 cores: goodput; normal after; a 429's p50 |
|---|---|---|
| The release | 219; never | 816; never; none |
| Links and handshakes kept, and peers' and relays' queues taken whole | 269; never | |
| Also the API's queue, the relay's session and shared links | 146; 16 s | 1,212; 10 s; 6.2 s |
| Also shedding and rationed hedges | | 1,052; 8 s; 0.42 s |
| Also no optional links | | 1,224; 8 s; 0.33 s |
| The same without shedding | | 1,238; 8 s; none |
| Also shedding of forwarded writes | 212; 10 s | 1,304; 12 s; 0.44 s |

## Wrong guesses

- That keeping links would be enough. It was not, while the relay starved and the API's queue stood.
- That shedding would raise goodput. At two cores it does not, as a 429 costs much of what a status call does, and launches are
  sent again. It stays because at one core it turns waits of 10 s into refusals within a second.
- That elections drove it. They follow the overload, and stop with it.

## Not built

- **Session resumption and other key types.** With almost no handshake repeated, there is little left to resume.
- **Asking the kernel whether a probe was acknowledged**, to tell a slow peer from a cut. Any proxy answers for the peer, and so
  does the lab's relay.
- **Shedding until timers are on time.** If something else takes the CPU, that ends at refusing everything. The share is
  proportional to the lateness instead.

## One starved leader

The rules above are for a fleet that is slow everywhere. In a [later check](final-check.md) one machine of twenty was, and it held a
region's leader. That node shed requests for 15 s and kept its place, since its heartbeats still came in time. Every poll of a tight quota
passes through each region's leader, so 1,004 launches across the fleet got 503.

Routing notes around a slow region would have made it one more fallback that adds connections under load. Instead a leader that sheds
hands over, as one with a failing disk does, to a follower whose acknowledgements say that its timers are on time. If the work itself
is too much, the successor starves too, so it keeps its place for 30 s.

## What remains

Goodput at two cores is 66-70% of normal, short of the 80% that we wanted, and the slowest 1% of calls still take 10 s. Linux
gives each process an equal share, about 0.013 cores here. An index node or a hot site's leader needs five times that, so they are
far more overloaded than the fleet, and the light nodes are not late enough to yield. Recovery takes 8-10 s, on cores that the
usual load nearly fills. None of this has been run at 300 sites.

## A storm of clients' handshakes

The check at the full peak had 8,357 failed calls in its first 9 s, nearly all naming one site of ordinary size. To reproduce it, 70 sites on twelve
cores got the recorded load from nine processes with five pools of HTTPS connections each, from a standing start, for 22 s. A call is bad
if it failed, other than with 429, or named a site.

The sites that fell out were not the hottest. Their nodes gained over 100 connections in 5 s, against about 35 at the hottest site, and spent more time in
OpenSSL than in Python. A client that finds its connections busy opens another, and the API's listener answered every greeting in one turn. The
peers' listener had been paced for that very reason. Now they share the queue, and the API's begins two handshakes a turn.

| bad calls of about 160,000, run in turn | seed 7 | seed 12 | seed 13 |
|---|---|---|---|
| Before | 145 | 95 | 48 |
| The collector's change below, alone | 949 | 253 | 5 |
| That and pacing | 13 | 42 | 6 |
| Before, a quarter of an hour later | 984 | 3,253 | 11,936 |
| With pacing and a longer wait for the page's own site, in turn with that | 181 | 5,057 | 135 |

The changes together won five pairs of six, and pacing beat the collector's change alone in two of three. The host's speed drifted by more than any change gave, so only runs made in turn compare. Our first three runs with pacing
had 0 to 3 bad calls against thousands a few minutes before, and we nearly took that for the gain. Three more, of a version that fetched every slow
page twice, had 181 to 2,316. On nine cores, which the steady load exceeds, both versions had about 14,000: **pacing does not stand in for CPU.**

We first blamed the index's collector, which dropped a replica after 1.2 s of silence and then ignored its pushes. That was real but small. In the
simulator, with every replica's push delayed by 3 s, a site's age reached 4.4-5.5 s, and now 3.6-3.8. Starving a site there for 0.45 s at a time
never passed the bound, probably since the simulator charges nothing for a handshake.

With pacing, most bad calls were pages that gave up on their own site after 2 s, and came back in 2.2 to 5 s.

| option | |
|---|---|
| One handshake a turn, or four | 1 and 3 bad calls, and 0, in runs that do not compare. Two is a guess between them. |
| Wait 4 s for the page's own site, and no more | The index's answer ages meanwhile, and the page names other sites instead. |
| Also fetch every slow page again | It doubles the work of a node that is already slow. |
| Fetch again whenever a slow page names a site | A review showed that it repeats for a site that is really cut, and can trade a good answer for none. |
| **Fetch again only if the wait added names, and keep the better page** | Chosen. It is held by simulated tests, and was not timed under the storm. |

A handshake cost the server 1.4-1.5 ms with two session tickets or none. That machine's OpenSSL settings prefer P-384, and big-number arithmetic
leads the profile. We did not pin a cheaper group: the choice is the administrator's, and one fixed group would shut out some clients and later defaults.

## Second attempts

[Going around a silent carrier](forwarding.md#an-attempt-that-is-stuck-in-its-carrier) can double a call's attempts, so it is a fallback that adds load. A node has 16 permits
for it and earns one in 2 s. That alone does not bind below the peak, where a node forwards about as seldom, so a node whose timers run late gets none.

`benchmarks/collapse.py --seed 52801`, on a machine whose other work came and went:

| sites, load, cores left | runs | `4053bc7`: goodput before, during; normal after | with second attempts |
|---|---|---|---|
| 70, 0.3, 2; late nodes not exempt | in turn | 1,274, 339; never | 998, 259; never |
| 70, 0.15, 1; late nodes not exempt | in turn | 817, 102; 10 s | 834, 78; 22 s |
| 70, 0.15, 1 | in turn | 817, 126; 12 s | 864, 49; not in 24 s |
| 30, 0.2, 1 shared; `SMALL_FLEET_SITES = 0` | at once, on the same cores | 469, 63; 6 s | 486, 96; 2 s |

**The new code lost all three pairs that ran in turn.** Those compare badly: in the third, its site nodes took 3.1 cores in a 2 s step before the overload, against 1.9.
Run at once, the two versions' site nodes took 0.93 and 0.92 cores. The first row's new run had one resize that did not finish in time.

So we compared `4053bc7` with `c4a3c14`, which also overlaps quota polls, in twelve more pairs of 70 sites. In the first ten, four cores no longer held
the load even before the squeeze, as the machine was slower that day, and neither version was normal again within 24 or 30 s. Goodput during the squeeze:

| cores, load, cores left | runs | `4053bc7` | `c4a3c14` |
|---|---|---|---|
| 4, 0.3, 2 | four labs at once | 541, 391, 465, 498 | 431, 532, 409, 350 |
| 4, 0.15, 1 | six labs at once | 54, 61, 96 | 151, 74, 84 |
| 4, 0.3, 2 | in turn | 200, 258, 252 | 153, 178, 248 |
| 8, 0.3, 3 | two labs at once, swapping cores | 810, 752; normal after 6 s | 873, 771; normal after 8 s |

Only the last row began from a healthy fleet, at 1,675 calls a second, and it shows no loss of goodput. The new code lost seven of the other ten, so a cost in a fleet that is
saturated throughout is not ruled out. In those ten, resizes that got 202 and took over 30 s count as wrong answers: 13 in the old code's runs and 19 in the new.

## A site that stalled after losing a follower

One stall of 4 s [at the peak](final-check.md#the-earlier-runs) is still unexplained. We found no wait of seconds in the paths that a follower's death takes: a write asks every follower
after 5 ms, a read by the next heartbeat, and the dead node is dialled with a backoff.

To reproduce it, 40 sites with HTTPS ran on six cores under the recorded load at 0.25 and up to three busy loops. Followers were killed 34 times, and started again after 3.5 s with their disks.
At half of the kills, 120 new clients also called the leader at once. A probe read and wrote at the leader meanwhile.

| | kills | the probe's slowest call |
|---|---|---|
| The kill alone | 17 | 1.33 s |
| With 120 new clients | 16 | 1.23 s |
| The same, with no idle CPU while the whole fleet was shedding | 1 | 8.6 s, with 429s and 504s |

The 120 handshakes cost a leader about 0.3 s of CPU. In the last row it got 0.05 cores and gained 234 connections. So handshakes on a starved leader can stall a site for seconds, but
the machine at the peak was 11-22% idle, and we could not show it there. Nothing was changed.
