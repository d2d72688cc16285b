# Quiet links: bursts, hedges, and the gap to the model

**Decision.** A burst's frames share compressed packets. A hedge waits for its link's measured round trip, and gives its
permit back if it is answered promptly. A link that carries urgent calls never goes without its twin. Sites that are not
joined still talk through a relay.

**Result.** A burst of 24 through another site has a p99 of 82 ms beyond its round trip when the pair first talks, and 21 to
24 later. It had 249 and 173 to 199. **The launch's p99 did not move.** It is 21 to 47 ms above the event model at 300
sites, and 57 to 83 at 1,000, where the targets are 15 and 30.

All figures are from virtual machines of 8 cores (AMD EPYC) at 1% loss, unless they say otherwise. The CPU time of the
same load differed by a fifth between runs, and in about half of the large runs one machine stalled for over half a second.

## Where real processes lose time

An outside load had a p99 of 166 ms on 300 real sites and 122 in the model, and 410 and 198 on 1,000. We sent one trace
through both (`mixed` and `bursty`, 400 to 500 launches a second), with each site whole on one of 16 or 32 machines. Every node
logged when a launch was parked and resumed, and when an urgent note left, by which way, and when it reached the leader.
The machines' clocks were aligned by the medians of the notes each way.

| p99 of a launch, ms | model | before | after |
|---|---|---|---|
| 300 sites, seed 1, on the same machines in turn | 100 | 141 | 147 |
| The same, an earlier run on quicker machines | 100 | 121 | |
| 1,000 sites, seed 2 | 126 | 183 | 208 |

Each cell is one run of 35 or 40 s. In the last one the fill ended up to 23 s late on some machines. The runs of 1,000 checked each answer, but left out the final audit.
The first version of the packs gave 130 and 255, and a run at 300 sites whose fill ended 11 s late gave 159.

| an ask or a payment, beyond half its round trip, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Between joined sites, at 300 sites on the quicker machines | 1.9 | 7.5 | 34 |
| Through a relay, at 1,000 sites, before | 17 | 31 | 330 |
| The same, after | 18 | 35 | 92 |

- **At 300 sites the network is not the cause.** Links were open, and twins hid the losses. A launch that waits for nothing took 6 to 8 ms on these
  machines, and 28 to 66 at its p99. The model counts none of that, nor the 2 ms by which each note is late.
- **At 1,000 sites it is the relay.** Nearly half of the urgent notes took one, and a slow launch waits for two or three in a row. That is 35 to 50 ms.
- **A census is the worst single case.** Its notes were 20 to 60% of the urgent ones. One that asks 1,000 sites keeps its centre busy, so its notes
  leave about 100 ms late. Such censuses came in some runs and not in others, and we did not rule out that our changes made them likelier at 1,000 sites. At 300 they did not.
- The first run of 1,000 sites, with an unpaced fill on 24 machines, saturated them, and the listing index did not recover. It gave no figure.

| way around the relay | why not |
|---|---|
| Join every pair | 2,442 connection ends a site in place of 766, and more with each new site. Not run. |
| Dial a site at its first note | About half of the relayed asks and payments were a pair's first in the run. A census would have hundreds of sites dial one node. Not built. |
| QUIC | It needs a handshake for each pair too. |
| Datagrams sealed for a peer's public key | It would remove the relay, and notes need neither replay protection nor deadlines. But it needs a UDP port, new keys in the fleet map, and datagrams in the lab. Not built, and the best next step. |

## A burst through another site

TCP counts packets, and a quiet link may have ten on their way. Of 24 launches, the last 14 waited for the first
acknowledgement, and their answers could wait again.

`benchmarks/far_burst.py` ran on 12 sites, with 132 bursts a round. These are medians of eight labs with different seeds, in ms.

| | round 1, p50 / p90 / p99 | round 2, p99 | round 3, p99 |
|---|---|---|---|
| Before | 12 / 122 / 249 | 199 | 173 |
| Packs alone | 17 / 22 / 50 | 129 | 113 |
| Packs, and a busy pair's two links dialled together | 17 / 25 / 82 | **24** | **21** |

The last row ran with 32 permits, which were not shipped. Round 1 hardly meets its change, and the p99 there ranged from 34 to 169, as it rests on one or two bursts. Packs cost a burst's median 2 to 5 ms.

We had not expected the third row. One burst makes a pair busy, so each node dials a link of its own. That lone link then took the calls from a door that had twins.

Our first packs also held requests for rights. Those were then 22 to 38 ms late at p97, against 10 to 16 on other machines, so they now wait only when six packets are on their way.

**What is left.** The family's bursts run to 250 launches, which no packing fits into ten packets. At 300 sites their p95 fell only from 358 ms to 198, and through a relay the
largest still took over a second. A link's window also shrinks with each loss, and grows only under use, so links that have been open for hours will do worse than a lab's.

## Twins to a relay

A relay dials nobody outside its region, so a link to it got its twin only after its first urgent call. With both opened at the start, and the other changes, a status call's p99 through another
site fell from 293 ms beyond its round trip to 83, in one run each at 1,000 sites. That lab held 485,000 connections in place of 348,000.

## A frozen machine

`benchmarks/lost_machine.py` freezes one replica of every group for 20 s, on 12 sites at the peak. Clients call the survivors. No call failed in any run, before or after. Times are in ms.

| | runs | launch p99.9: median, worst | status through another site, p99 beyond its round trip | page p99.9 |
|---|---|---|---|---|
| Hedges after 1 s, and 0.5 s for notes | 16 | 650 to 700, 1,224 | 1,440 to 1,530 | 610 to 630 |
| Hedges by measured round trips | 16 | 690 to 750, 935 | 940 to 1,010 | **1,030 to 1,040** |
| And 32 permits in place of 16 | 8 | 692, 1,043 | 659 | 576 |
| **Or permits that come back** | 2, on a shared machine | 270 and 420 | 503 and 620 | 361 and 473 |

Ranges are the medians of two sets of eight. A launch at its own site waits for the election, which no hedge shortens.

Early hedges alone made pages worse, because all calls now drew on the four permits that are not kept for faults. More permits mended that, but with every
answer slow, 100 calls then made 105 extra attempts, where a test allows 33. A hedge that is answered promptly shows that there is no overload, so it can have its permit back.
