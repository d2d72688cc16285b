# A tenant's network at many sites

Sites no longer copy every far port, nor ask the region about each peer. [They learn a port when a guest sends to it](far-ports-on-demand.md), and `pages-by-count.patch` applies only to 0.8.0.

**Decision.** A project's region grants sites disjoint blocks of each subnet, in the row that already records a site's join. Sites that share a network or a router read each other's ports
directly. Each host gets a second VXLAN link for such a network, with a fixed entry for every far port. This replaces the rule that [a network has one site](tenant-networks.md#one-site-for-a-network).

**Result.** Real guests of two tenants with the same subnet each reach their own at another site, by a remote-group rule, and `openstack` launches on one network at two sites. A launch within a site's blocks
makes no WAN round trip, and a plain launch reads and writes nothing more. A site's first launch on a network with no hint still waits for the region.

## The problem

Tools name a site for a server, but none for a network. So a cluster over two zones got 400 at its second. And since the first request chose the network's site, even a refused one changed what the API showed.

## Blocks

Only the last of these was built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| The region gives out each address | Every launch would cross the WAN, and a cut site could launch nothing. |
| A fixed slice for each site | A /24 has fewer addresses than the fleet has sites, and a `fixed_ip` would choose the site. |
| Blocks as items of the plan | Each grant would write to the directory at every site of the fleet, and send the whole plan to each joined one. |
| Blocks in the site's join | Deposits and recovery already cover that row, and a grant concerns one site. |

Allowances are totals that only rise, which makes repeats harmless. Sets of addresses have no such order, as one address can leave a site and return. A list of returns would be replayed from a backup, and free
an address that the site had got back and used. So the region numbers each state of a site's blocks, and takes a return only against the state that it was made from. A restored site's first message has a later turn than any
that it has forgotten, which fences those that are still on their way.

A restore can bring back a deleted port whose address has since gone to another site. The site drops such a port when it first hears from the region, and gives it to no server before that. If a region loses its deposits, each site's word replaces its records.
A site that was restored too is believed only about the addresses that its ports have, and only where no sound site claims them.

### The size of a first block

The first guess was generous, so that a cut site would last longer. But the first fifteen sites then held nearly all of a /24, and each later one asked all of them at once. The table has the slowest of 40 launches, sent at once at 40 simulated sites of four regions, in
three waves 3 s apart. It is one run of each, in simulated seconds, and the changes were not measured apart.

| Spare addresses, and whom a search asks | /16 | /24 | /25, which the third wave nearly fills |
|---|---|---|---|
| 16, or a quarter of what is free; every holder | 0.58, 0, 0 | 4.1, 4.8, 3.0 | 3.9, 3.7, and 7.0 with two 503s |
| 4, or an eighth; two large holders, then all. Chosen. | 0.65, 0, 0 | 0.37, 0, 0 | 4.2, 3.8, 2.9 |

A subnet is called full only when each holder has twice shown the same blocks, no idle address and the same newest port. One reading would not do, as an address can be freed at a site that has answered and another taken at one that has yet to.
At first that was the newest port of the whole network, so a site that was busy with other addresses kept a request waiting for its 409. Now only the addresses that would do count, and one reading is enough for a named address.

### Many named addresses at once

Terraform makes ten ports at a time, often with fixed addresses. Each took several exchanges with the region, and a site made those one after another. Each grant also voided the site's other wants,
undid any return that it had yet to report, and made it keep all its idle addresses for 0.4 s. Now all who wait share one exchange, a want for a named address outlasts other grants, returns stay, and a site keeps only what it sought.

The table has ports whose addresses a hinted site held idle, asked for at once at a near site and then at a far one. It is one run of each in a sound fleet of six simulated sites, and the changes were not measured apart.

| Ports at each site | Made before | Made now |
|---|---|---|
| 10 | 10 in 4.2 s, and 3 | All, in 0.7 and 1.7 s |
| 60 | 3, and none | All, in 1.3 and 2.7 s |

A request that lost its address to another paused longer at each try, so newer ones kept winning. With 34 clients on a /27, 16 of 600 ports got 503. A fixed pause made that 4, and seeking enough for all who wait then made it 1.
Six clients that kept overfilling a /28 or a quota of six, half with named addresses, still got 503 for 2 to 3% of their ports. [Later changes](../bugs/overfilled-subnet.md) mended most of that for subnets.

## Between hosts

| Option | Why not, or why |
|---|---|
| Gateway hosts that route whole blocks, with proxy ARP | Hosts would hold a route for each block, and not for each port. But a gateway's death cuts a site's tenants off until something fails over, a network with no router would need a hidden one, and remote groups need every far port anyway. |
| Far hosts as more peers of the site's VXLAN link | Every broadcast would cross the WAN once for each host. VXLAN ids would also have to be the same at all sites, which takes a central allocator. |
| A second link with fixed entries | An entry names the far host and the id that the network has there, and the kernel answers ARP from it. It works while the guard is down. The cost is state on each host for every far port of its networks. Chosen. |

The link has its own UDP port, as two links on one port cannot share an id. The firewall takes a packet there only for a listed pair of source address and id. Encryption was left to the operator's WAN, as the test
machine's kernel has no WireGuard, and keys for every pair of hosts would be a mechanism of their own.

The first test across sites failed for routed packets only. The rule that rewrites a router's MAC address named just the site's own link.

With 10,000 scattered far members, one more took the guard 8.6 s. Of that, 7 s went on replacing a set of intervals, and a plain hash set for single addresses brought the whole to 1.6 s. No longer decoding every link's entries with pyroute2 brought it to 0.5 s.
Each change still sends a host all its filters, which is 1 MB at that size.

## Far ports and members

The listing index already carries each server's ports. But its rows lack hosts' tunnel addresses, and two sites that reach each other would stop learning when their index nodes were lost. So sites read each other, in pages with a digest each.
A lossy hint makes that prompt, and a reading every 5 to 10 s renews it. One reading covers all that two sites share, so an idle site makes at most one for each other site in that time.

A stale way is harmless, as a VXLAN id never passes to another project at its site. A stale membership admits too much. So ways last through any silence, and memberships lapse after 30 s.
Two sites' pages can then show one address. At first, of two silent sites the one with the lower name won, so a cut turned a working way back into a dead one. Now the page that was stored later wins.

At first a lapse was only a write. But a site whose disks were full went on answering its hosts from its old rows, and so admitted a former member for ever. Its leader now renews one row every 8 s, and a replica that sees no renewal names no far member.

Members on sites' own networks still count at their own site only. Across a routed WAN nothing but the IP address identifies them, and that can pass to another project's server at once. Resting each freed address
for longer than the lapse would mend that, but would add a row to every plain delete.

## Many first uses at once

The tools' load [stalled in its fill at 100 sites](fleets-of-0.7.0.md#100-sites-beside-060), with 503s from the regions. A site that joined a network made the region log the project's names again, only so that
the other sites would learn of their new peer. Every site of the fleet stored that record. Each of the network's k sites then made a write at the region, which read all k joins and sent the whole plan.
So one project could cost k writes at every site, and k² at its region, ahead of launches.

| Option | Why not, or why |
|---|---|
| Log the names at most once a second for each project | Most projects are small and join their sites seconds apart, so the fleet would store nearly as much. |
| A peer takes the newcomer's word | Any site could then read a network's ports and send into it. |
| The region calls each peer | It would have to remember whom it has yet to tell, through cuts and restores. |
| The newcomer tells its peers, and they check with the region. Chosen. | Two sites that disagree keep finding that out, so nothing is stored. The check is a read of two rows, and one call carries all of a site's doubts. But two sites now exchange ports only once each has reached the region after they met. |

Far ports had costs of the same kind. One new port made every peer read all the projects that the two shared, check a whole /24 again, and commit by itself. Now a hint names its projects,
a page has 32 addresses, only new ports are checked, and readings within 0.2 s are stored together. Projects with over eight peers share 16 hints a second at each site.

Before these changes, the tools' load on 12 sites of 20 hosts filled four cores, with a launch p99 of 1,652 ms and some 429s. `tests/networks/test_first_uses.py` counts the work. The changes were not timed apart.
A random storm of joins, leaves, routers, cuts, crashes and restores then left every route right in 156 seeds. But in ten of them a site held blocks that it did not know of, as it had missed the region's answer or been restored.
Its peers asked it and the region every few seconds for ever, and a directed test showed that they could keep a way to a deleted port. Such a site now asks the region too, and joins again. Seventy seeds then left no such pair.
Two runs on six real sites had cuts and leaders' deaths, and one also restored a site and the region. All 91 and 213 routes were right at their ends.

Ports get random addresses, so in a large subnet nearly each has a page of its own, and every full reading listed every page in both directions. Working out those lists was 7% of a site leader's samples on only ten sites.
A reading with no hint now sends one digest for each project, and asks again at once for those that differ.

Each site still holds every far port of its networks, so that state grows with a network's ports times its sites.

### The tools' load on 10 and 30 sites

Each row is one run of `skerry bench --tools` on a new lab with 1% loss. Other work shared the machine, and at times the lab's own cores. No answer was wrong.

| Sites | Version | Cores allowed; used by nodes and agents | Fill, s | Launch p50; p99, ms | WAN MB | Failed calls |
|---|---|---|---|---|---|---|
| 10 | With summaries | 3; 2.5 | 50 | 80; 2,345 | 57 | 742 got 429 |
| 30 | With summaries | 11; 6.5 | 112 | 1,339; 14,618 | 271 | Over 46,000 got 429, and 11 got 503 |
| 30 | Also one exchange for a first use | 16; 10.1 | 38 | 18; 265 | 344 | None |
| 30 | Also pages by count | 16; 9.8 | 48 | 28; 493 | 301 | None |
| 10 | One exchange for a first use | 8; 2.8 | 13 | 3.7; 48 | 59 | None |
| 10 | Also pages by count | 8; 2.9 | 15 | 4.0; 53 | 53 | None |

The first two lacked CPU, so they do not show what the next change gained. In the simulator, a first use made two exchanges with the region, as the background copier queued its own behind the request's.
It now waits, and looks again. A site's first port then took 205 and 222 ms, where it had taken 262 and 281. That port still asks twice, for its quota and then for addresses.
The summaries were not timed alone. Listing known pages was 3% of the leaders' samples at 30 sites with them.

We expected fewer pages to save CPU too. `experiments/pages-by-count.patch` splits a network's ports by their count, in place of 32 addresses a page. It saved about an eighth of the WAN's bytes, but no CPU or time that we could see, so it was left out.
It may yet pay at 100 sites, where each site holds several times as many far ports.

## What it cost

A cut site used to list a network's ports, as it had them all. It now cannot tell whether another site has made one, so that list gets 503 unless the caller sends `freshness=true`.

## Ports that are made first

At first a port stayed at the site that made it. [It now follows its server](ports-that-follow.md).

## A frozen region

A site's door used to name its leader for `PREPARE` and `RECALL`, and a far caller reaches that leader through a node of the site's region. With that region frozen, a port at the site got 503 through each of three endpoints, though the project's
own region was sound. The door now passes all such calls on.
