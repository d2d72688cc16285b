# A site learns a far port when a guest first sends to it

**Decision.** A host reports the far addresses that its guests send to. Its site then *ties* it to that port's host, in one round trip to the other site. Two tied hosts know all of each other's
ports of that project, and no others. A site finds the other in a map of blocks, which it reads from the project's region now and then.

**Result.** In a simulated fleet, the tools' launch fell from 86 ms of CPU to 26, and from 24 kB on the WAN to 12, with the other changes below. A site had the way 80 ms after its host asked, and
380 ms at p99. Real guests at two sites reach each other, and no others (`tests/lab/test_tenant_networks.py`).

## The problem

Every site copied every port of its networks, polled every peer, and sent all of it to each host, whether or not any guests talked. The work followed the square of a network's sites.
The bench hid most of it: its fake hosts fetched no filters, its ports named their site, its subnets were /12, and it had one user.

## Each change by itself

A simulated fleet of 16 sites in four regions, with 12 hosts each and 60 tenants, took the tools' launches and deletes for 12 s, with 1% loss. It sent no status calls. Each row is one run of one seed, and
all figures are for each launch. Counts repeat to within a few percent. CPU is the processes' real time on a shared machine, and is good to about a fifth. The driver was a throwaway script.

| | CPU, ms | WAN kB | WAN frames | Commits at sites | Exchanges | p99 from the tool's first call, ms |
|---|---|---|---|---|---|---|
| A plain launch | 7.7 | 3.4 | 6.9 | 4.1 | 0 | 36 |
| *While hosts fetch no filters* | | | | | | |
| Before | 28 | 24 | 39 | 10.4 | 1.11 | 1,014 |
| A first block brings an allowance of ports | 27 | 23 | 36 | 9.6 | 1.00 | 398 |
| And a move wakes only its port's sites | 23 | 18 | 28 | 8.8 | 0.38 | 383 |
| *While they fetch them* | | | | | | |
| Before; on a second seed | 86; 89 | 24; 24 | 39; 40 | 10.3; 10.8 | 1.09; 1.09 | 778; 1,073 |
| The allowance, and far ports on demand | 44 | 15 | 23 | 7.1 | 1.01 | 506 |
| And the quiet moves | 38 | 12 | 18 | 6.5 | 0.39 | 397 |
| And a host's filters are worked out by project | 26 | 12 | 18 | 6.6 | 0.38 | 458 |
| The same, while three in ten new guests on a network send to a far one | 33 | 12 | 20 | 7.2 | 0.38 | 385 |

In the other rows no guest sends anything. The directory's beat arrived between the second and third rows, and saved two frames of its own.

On real processes, `skerry bench --tools --load 0.4` ran once each on six sites of eight hosts, with 1% loss. It had four cores of a machine that was busy with other work, so only the counts are sure.

| | Cores | WAN messages | p99 of a launch that moves no port, ms | A new port, p50; p99 | A launch that moves its port, p50 |
|---|---|---|---|---|---|
| Before | 2.85 | 20,473 | 469 | 187; 1,367 | 1,636 |
| After, with late addresses and that hour's changes to other parts | 1.38 | 14,667 | 143 | 12; 424 | 1,086 |

## What a tie joins

Only the last was built.

| option | verdict |
|---|---|
| Two sites | It changes least. But a wide tenant's sites would soon all be tied again. |
| Two ports | A host answers ARP for all its guests. So a second guest would send with no miss, and the far host would drop a sender that it does not know. |
| **Two hosts** | Chosen. It is what the far host's firewall admits anyway. A page of ports is now one host's, so the digests, hints and lapses of members stayed as they were. |

Ties and their pages are rows of the site's store, and not a cache in memory. So a way outlasts a dead leader and a silent peer, as it did.

**Finding a miss.** VXLAN's own `l2miss` and `l3miss` come too late. An egress rule that names a group drops the packet first, since the far address is not yet a known member, and a router's misses are in its own namespace.
So the bridge table logs a frame for an address that lies outside the site's blocks and has no way. A set with a timeout lets each address through once in 0.7 s, so a stream to a dead address starves no other.

**Ending a tie.** Ending it with the port that began it would stall other guests' connections, and could not be mended in a cut. So the guard names the far hosts that its tunnels have lately used.
A tie ends 15 minutes after it was last renewed, or when either host has no port left, and only on a whole reading of the other site. Each reading carries the other's ties, so a restored site gets its own back.

**The map.** We first meant to store one with each exchange. But of any two sites one joined later, and the earlier one's map lacks it. So with the region down, nearly every first packet would have failed.
A signed grant would mend only one direction. Each site now reads its maps every 30 s, or once a second for each site of a wider network, in one call to each region. It reads one at once if it proves wrong.

**Beside 0.8.0.** A tie between `*` and `*` stands for the old behaviour. Sites keep such ties until the upgrade has ended, and a host whose guard cannot report renews them. They then lapse like any other, by when the ties in use have been made.

**Isolation** rests on what it did. A host takes a tunnel's packets only from hosts that it has ways to, and a far member counts only while its site is heard. A miss only asks, and a site answers only one that the region names.

## What failed

- Asking for addresses before the allowance let a hinted site's first request overtake its share of the subnet. It then had two addresses in a cut. Its first request now brings that share.
- An address can have two meanings for a guest, if its network has an unrouted subnet that overlaps a routed one. We first sought only the unrouted one, and now seek both. The simulator's check had the opposite fault, and demanded ways to unrouted ports.
- We expected far ports to be nearly all the cost of filters. Half of what remained was hosts working out unchanged projects again.

## What stands in the way

Most of what this entry left has since been built: [cheaper moves](moved-ports.md), and [edits that sites only read, and filters by project](tools-cost.md), which says what is left now.
The guard answers a guest's first ARP request 50 ms after the way has come, by when the far host should have the way back.
That gain has not been timed with real guests.
