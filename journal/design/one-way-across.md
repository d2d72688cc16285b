# One way across the WAN

*The delays of hedges, and what a burst costs, are superseded by [Quiet links](quiet-links.md).*

**Decision.** An urgent call is sent twice, over two links between the same two processes. Links follow from the fleet
map, and one hedge and one budget replace the other retries.

**Result.** On 100 real sites at 1% loss, a forwarded status call's p99 beyond its round trip fell from 284 ms to 5.6,
for twice the connections. The gain on a real WAN is not measured.

## The problem

At 1% loss, a forwarded call's p99 was 282 ms beyond its round trip. A call is two packets, so 2% of calls lose one, and a
lone lost packet waits for TCP's timer. Quota's new protocol made this the launch's tail too: a site that is short asks
another site directly, often one that it has never called.

The code had also grown a rule for each failed test. It had four rations, announcements of links between neighbours, a
special case for small fleets and another for quota. Links were opened by use, so their number grew with the fleet.

## Five ways to outrun a lost packet

Any repair that waits to notice the loss costs at least a round trip, and the allowance is 60 ms. So a second copy has to
leave with the first. The question was which way it should take.

`experiments/transports` ran each way between real processes, with 3,000 calls of a forwarded call's sizes, five a second.
It is one run, of all ten at once, on a busy 32-core AMD EPYC. Times are ms beyond the round trip. CPU and wake-ups are
for a call, summed over the caller, the server and the region's node, and include their idle timers.

| way | p99 at 30 ms | p99 at 150 ms | p99.9 at 150 ms | CPU ms | wake-ups |
|---|---|---|---|---|---|
| One copy over TCP | 189 | 301 | 657 | 0.83 | 3.8 |
| A second copy through the target's region | 34 | 32 | 185 | 1.65 | 8.1 |
| QUIC (aioquic 1.11), a stream for each call | 61 | 196 | 316 | 2.6 | 6.3 |
| QUIC datagrams, sent twice | 4.3 | 5.7 | 56 | 3.0 | 7.8 |
| **A second copy over a second link between the same two processes** | **2.8** | **2.2** | 176 | **0.93** | 4.1 |

We set out to build the second row, because it also passes a dead node. But its copy arrives some milliseconds after the
first, so it wakes both ends again, and a region's node twice. Twins arrive together and are read in one turn.

Datagrams have the best p99.9, since one loss holds up nothing behind it. They cost three times the CPU, need a UDP port, and
still need a handshake for each pair. aioquic also asks for a client's certificate only through a flag that it keeps for its tests.

Datagrams sealed for a peer's public key would need no links at all. We did not build that. Replay protection, forward
secrecy and the [conversion of deadlines](deadlines.md) all come from a handshake, and we would have had to design each again.

**We first believed that serving both copies was harmless**, as every such call is safe to repeat. It is not: a strained node
can shed the first copy, saying that nothing was done, and then serve the second. That happens once it has forgotten the first
among 1,024 others, and always at a node of 0.3.0. A floor under forgotten calls would have mended only the first case. So the
caller waits for the refusal of a write on both links, which costs a refusal, and no success, the time of a lost packet.

**The lab loses packets independently.** A real queue that overflows may take both twins, as they leave microseconds apart.
Such a call is no slower than before, but the gain on a real WAN is not measured.

## Links that follow from the map

A first call must not wait for a handshake, so pairs are joined before they talk. Once that is so, nobody needs to announce
links: each site's door to another is a function of the two sites' numbers. Each door dials the other, which makes the twins
with no rule of its own. A door now names the caller, so the target and its audit trail see the node that made the call.

No fleet of any size can join every pair at a flat cost. A site has a fixed allowance. Its links to regions come out of that
first, and the nearest regions' sites get the rest. These are counted from the map, with regions of 30 sites:

| sites | sites joined to one | its links to regions' members | connection ends for each site | with every pair joined |
|---|---|---|---|---|
| 100 | 99 | 21 | 282 | 282 |
| 300 | 299 | 42 | 766 | 766 |
| 1,000 | 161 | 111 | 766 | 2,442 |
| 3,000 | 29 | 312 | 1,306 | 7,246 |

Every link is counted with its twin. An end costs 26 kB, so 766 are 20 MB a site. The price at 1,000 sites is that five
calls in six between random sites go through a relay, for 20 to 30 ms and a second hop's bytes. Past about 1,800 sites the links to
regions alone exceed the allowance. At 300 sites there are twice as many links between sites as before.

## What replaced the rules

| now | before |
|---|---|
| One health for the way to a member: sound, unlinked, overdue or down | Separate tests for a hub, a neighbour, a member and a slow dial |
| One hedge, in `group_call.py` | Hedges, second attempts by another way, and quota's copies and bypasses |
| One budget, in `retries.py` | Rations for early hedges, second ways, urgent dials and background dials |
| One carrier at most, chosen in `routes.py` | Announced links, small fleets, methods kept direct, and quota's courier |

A post is a call with an empty answer, so it has no failure handling of its own.

**We expected `net/` to shrink, and it did not.** It has about 2,600 lines, against 2,137 in 0.3.0. Deadlines, posts, twins and the
map's links are new, and what keeps a slow link from being [thrown away](collapse.md) had to stay. Its named durations went
from 26 to 18, though several of the old ones live on as multiples of one, `PATIENCE_S`.

## Figures

These compare `22baa77` with `aab3066`, both with the old quota protocol, on a machine that was busy with other work. They are
real processes at 1% loss, one run each (`skerry bench --fullness 0.2 --seconds 40`).

| sites, load | code | status through another site, beyond its round trip, p50 / p99 / p99.9 ms | cores | WAN MB | WAN connections |
|---|---|---|---|---|---|
| 24, 0.6; at once, just before those commits | before | 2.4 / 235 / 242 | 2.11 | 43 | 1,646 |
| | after | 2.7 / **4.7** / 14 | 2.08 | 55 | 1,470 |
| 100, 0.12; in turn | before | 3.1 / 284 / 369 | 3.07 | 63 | 8,338 |
| | after | 2.5 / **5.6** / 15 | 2.76 | 69 | 17,194 |

The links that follow from the map, the one hedge and the one budget were not measured alone; only twins were, above.
The differences in CPU are within that machine's noise. Memory and WAN bytes at 1,000 sites were not measured.

`python -m tests.net.sweep 0 47` freezes or kills two or three nodes on a call's way. All 1,939 calls were served, and the slowest took
2.40 s. Its p99 of 1.9 to 2.2 s, for calls that go to a home, is above the 1.7 s [recorded earlier](forwarding.md#an-attempt-that-is-stuck-in-its-carrier) with other trials.

### Under overload

`benchmarks/collapse.py --sites 36 --load 0.2 --squeeze-to 1 --warmup-s 12` ran both versions at once, on the same cores. Each cell is before, then after.

| seed | goodput during the squeeze | normal after, s | leaders given up | connections opened |
|---|---|---|---|---|
| 52801 | 184, 190 | 4, 6 | 115, 138 | 1,199, 147 |
| 31958 | 87, 117 | 4, 8 | 80, 142 | 1,039, 109 |
| 777 | 173, 210 | 4, 6 | 92, 144 | 1,198, 140 |
| 52801, the new code started 5 s sooner | 183, 205 | 2, 4 | 86, 145 | 1,126, 133 |
| 777, the same | 137, 207 | 10, 4 | 109, 107 | 1,085, 137 |

Goodput was higher in all five. **In four, the new code recovered 2 to 4 s later and gave up more leaders.** The two squeezes did not begin
together, and in the last two rows the lab whose squeeze came later recovered later, whichever code it ran. So a cost is neither shown nor ruled out.

A new fleet now makes its handshakes at its start, and on cores that are already full it comes up more slowly. One attempt to compare three
larger labs at once saturated its machine. It ran past a limit of 170 s in all three runs of the new code and in one of the old, whose other
two took 158 s, and it gave no figure for the new code.
