# Fewer links in a large fleet

**Decision.** From about 385 sites, a site keeps links only inside its region and to the index. Every other call passes a door of each of the two regions. This replaces the tiers of near sites and near regions. No amount of calls adds a link there.

**Result.** At 1,000 sites, a site's node keeps 31 links in place of 171, and a region's other node 151 in place of 1,894. In the simulator, the p99 of a launch at its own site did not move. One through another site took 40 ms longer.

## The problem

The map of 1,000 sites kept 419,000 links, and that of 5,000 nearly two million. An idle link is cheap, but each must be opened at every start and after every long cut.
[The earlier design](flat-costs.md) kept them for fear of the launch's tail, which it had not measured.

## The detour

`python -m experiments.far_detour --sites 30 --regions 10 --seconds 60 --settle 15` makes a small simulated fleet link as a large one does, with 1% loss on the WAN. It is one seed, and times are in ms.
Quotas are tight, so one launch in twenty waits for rights. The p99s rest on 12 launches or fewer, so only the middles can be compared closely.

| Launches | Count | Every pair joined: p50; p90; p99 | Doors | Doors, with UDP blocked |
|---|---|---|---|---|
| At their own site | 1,253 | 2; 2; 73 | 2; 2; 68 | 2; 2; 131 |
| Those that waited for rights | 60, or 76 without UDP | 48; 92; 203 | 52; 95; 164 | 42; 136; 337 |
| Through another site | 534 | 124; 183; 221 | 160; 229; 268 | 162; 247; 312 |

Asks and payments go straight, as [datagrams](quota-datagrams.md), so they pass no door. A large fleet that blocks UDP pays for that in its tail.
Computing is free there. The doors' own work and queues were not measured on real processes.

## The options

| Option | Verdict |
|---|---|
| Near sites and 50 near regions, as before | It missed the targets of 35 and 200 links by five and nine times. |
| A few near regions | Not built. At 1,000 sites each is a fiftieth of the far calls, and costs a site's node two links. |
| None, from 330 sites | A fleet of 300 would soon grow into the longer way. So the step is at 500 peers. |

The first version sent every far call through the doors. At 5,000 simulated sites, an index node then lacked 37 sites for over 10 s. We traced that to calls with a single attempt, which a door refuses until its own link is open, and for as long as the far door is dead.
Such calls now dial. Their links are not in the counts above, which are of the links that the map keeps.

A 0.8.0 node refuses a call through the doors from a region that it takes for near. So until the whole fleet runs 0.9.0, a node uses no region's door, and dials the far region instead.

## Links under load

On [1,000 real sites](time-at-full-size.md), the map kept about 80,000 links. The empty fleet had 180,000, and the loaded one 610,000.
We traced every dial to its caller in a simulated fleet of 36 sites in 12 regions, which linked as a large one does. The load was 590 launches and 400 lists in 10 s. It is one seed.

| Dials | Before | After | Their cause before |
|---|---|---|---|
| In the first 25 s | 3,149 | 1,699 | About 1,200 were sites' first reads from far regions, and their twins. |
| Under the load | 293 | 0 | Nine in ten were for a busy pair, and the rest for an urgent call's twin. Four in five carried quota posts. |

Three changes made the difference. They were not run one by one, but each has its own rows in the trace.

1. **No link is added for speed,** except a site's twin to the index. A burst's posts were counted twice, so four made a pair busy. They had gone ahead as datagrams anyway.
2. **A new node uses the doors.** It had shunned them until its copy of the directory showed that no node runs 0.8.0. Now it shuns them only once the copy shows that one may.
   In its first minute it also waits for a door's link that is not open yet. Later it does not, since a door that is cut off would then hold calls for 3 s in every 20.
3. **A link that goes around a fault closes after 20 idle seconds,** in place of 300, and only the member is dialled, not a relay too. The links of the start had outlived the whole set-up.

The doors were then measured on real processes: 15 sites in five regions that linked as a large fleet does, at half of the peak's rates with 1% loss, on three cores of a shared machine.
The variants took turns on seeds 41 to 43, for 40 s each. No call failed. Each run has only about 1,650 launches at their own site and 300 through another.

| | Busy pairs get links | None does |
|---|---|---|
| WAN links at the end | 888; 800; 909 | 324; 327; 330 |
| A launch at its own site, p50 ms | 6.2; 6.5; 8.3 | 5.7; 5.8; 5.1 |
| Its p99 | 74; 65; 113 | 97; 76; 86 |
| A launch through another site, beyond its round trip: p50 | 38; 45; 41 | 55; 59; 43 |
| Its p95 | 89; 97; 146 | 221; 94; 260 |
| A status call through another site, beyond its round trip: p50 | 31; 40; 29 | 41; 45; 32 |
| Cores: the doors; site nodes | 0.10, 0.10, 0.09; 1.31, 1.31, 1.36 | 0.13, 0.12, 0.12; 1.24, 1.25, 1.22 |

So the doors gain less work than the sites lose, and the tail at a launch's own site shows no clear change. Far launches pay, and their p95 was much worse in two runs of three.
One burst would explain that, but we did not trace it. A small fleet flatters the links, since its pairs recur.

A second lab had 25 sites, most of them hubs. Its links stayed near 500 from the empty fleet to the peak, rose to 750 under faults, and fell to 570 within 45 s.

The first version also took away the links of the directory's beat, which had counted as busy. The scale check caught that: a region's node had 32 messages a second in place of 23.
So a method may say that it is steady, and only the beat does.

We did not build a few spare links for each node. The callers of a hot site would still give it thousands, unless both ends agreed first, and that is one more protocol.

A hub of one node would be its site's door to all 19 others of its region, and so keep about 50 links. Sites of under three nodes therefore call through their region. That is from the map, and was not timed.

The links were not what the empty fleet's 23 cores paid for. Site nodes took 21 of them, which is 21 ms a second for each site, on machines that lost up to half of their CPU.

## A cut

We traced each dial to its caller while a tenth of 100 simulated sites in 10 regions were cut for 30 s, under 60 launches a second. It is one seed.

| In those 30 s | Before | After | The change |
|---|---|---|---|
| Dials between nodes that were not cut | 362 | 96 | Another member stands in for a silent door. It dials in the background, so no call waits for it. |
| Dials towards the cut sites | 5,901 | 2,855 | A member outside the map is dialled again only within 2 s of a call that wanted it, and not 20. |
| Dials by the cut sites | 3,966 | 3,913 | None |
| Looks at cut sites that passed two doors, a second | 76 | 42 | Every 3.2 s, and not 0.8. The first change alone had raised them to 129, as more calls keep to the doors. |
| A launch elsewhere, p99 ms: in the first 10 s; later | 56; 69 | 67; 70 | |

So 96% of the storm's dials never became a handshake. On a real network those are lone packets, but the lab's relay accepts each one.
With computing free, the cut did not slow launches elsewhere, so the simulator does not explain the 1,636 ms of the real run. Most dials that are left are for links that the map keeps.

## The scale check

It no longer caps a cost that misses its target, and holds links to the targets themselves. Generated peers could not show the directory's traffic, so it also runs whole fleets with one site in each region.
Those first counted messages between sites, and found none at a site after a list, as its region's nodes stood beside it. They now count messages between groups.
Before the directory's beat, a region's node had 38 WAN messages a second after a list among 15 regions, and 169 among 50. It now has 9 and 21 between groups.

The check had also been failing unseen. Generated nodes did not take notices, and had passed for nodes of 0.6.0 until that code was deleted.

It now also counts the links that bursts through far sites open, which must be none. Without the first change, 15 regions opened 43.

## What is left

- In one later run of 1,000 real sites, 700 of them hubs, links stayed near 60,000 and dials near 100 a second through the fill. Machines were then starved of CPU, and dials rose to 3,000 a second, or 7,500 with a tenth of the sites cut.
  So lateness still makes dials, and a starved node still pays for each handshake that it accepts. A carried call that failed shunned its door even if only the target was at fault, which the simulator confirmed.
  The far door now marks such an error, and a node goes past a sound door only once in 20 s. That has yet to run on many machines.
- The median site's node had 42 connections at the end of that run's timing, counting those inside its site, which misses the target of 35. A region's other node had 124, and an index node 367.
- Faults still add links with no cap but the dial budget: one for each far member that was called in the last 20 s. A door that sheds calls counts as a fault. So does an upgrade from 0.8.0, for as long as it lasts.
- One busy pair of far sites loads a single door of each region.
- An index node still has a link from each site's node that reads from it, which misses the target.
- A far call's round trip is not known to a node that has no link to that region. So it is hedged after a second, and not after a round trip and 0.25 s. The map's distance would serve.
- As a fleet grows past the step, nodes disagree for the seconds in which the map spreads, and some far calls must take a second way.
- Far status reads could go as datagrams, and spare both doors.
