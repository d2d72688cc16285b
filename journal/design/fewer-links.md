# Fewer links in a large fleet

**Decision.** From about 385 sites, a site keeps links only inside its region and to the index. Every other call passes a door of each of the two regions. This replaces the tiers of near sites and near regions.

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

## The scale check

It no longer caps a cost that misses its target, and holds links to the targets themselves. Generated peers could not show the directory's traffic, so it also runs whole fleets with one site in each region.
Those first counted messages between sites, and found none at a site after a list, as its region's nodes stood beside it. They now count messages between groups.
Before the directory's beat, a region's node had 38 WAN messages a second after a list among 15 regions, and 169 among 50. It now has 9 and 21 between groups.

The check had also been failing unseen. Generated nodes did not take notices, and had passed for nodes of 0.6.0 until that code was deleted.

## What is left

- An index node still has a link from each site's node that reads from it, which misses the target.
- A far call's round trip is not known to a node that has no link to that region. So it is hedged after a second, and not after a round trip and 0.25 s. The map's distance would serve.
- As a fleet grows past the step, nodes disagree for the seconds in which the map spreads, and some far calls must take a second way.
- Far status reads could go as datagrams, and spare both doors.
