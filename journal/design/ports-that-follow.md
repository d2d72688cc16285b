# A port follows its server

**Partly superseded:** [a launch now pulls its port, and moves have left the plan](moved-ports.md).

**Decision.** A free port moves to the site that needs it. Its site freezes it, and the project's region passes on its address and its allowance in one transaction, and writes the port into the project's plan.
The plan then says where the port is.

**Result.** A plan that makes its ports before it names their servers' zones applies. A port that does not move costs a tenant no further round trip. Floating addresses still cannot move.

## The problem

Neutron's ports have no site, so tools name none. kubespray makes each node's port first, and names the zone only in the launch, which got 400 at every site but one.

## Where a moved port is recorded

A port's id names its first site, and cannot change. Only the last option was built. The others were weighed on paper.

| Option | Why not, or why |
|---|---|
| The first site lends the port, and keeps its address and quota | A restore of that site forgets the loan, and gives the address out again. |
| A port stays at the region until its first server | A cut site could make no port, every first launch would cross the WAN, and a second server in another zone would still need a move. |
| The first site keeps a pointer | Its cut, restore or retirement hides a port that is in use elsewhere. |
| A directory record for each port | Every site of the fleet would hold every moved port. |
| A table at the region | It has no bound on its size, but needs its own feed to sites, and its own recovery. |
| An entry in the plan | Deposits, recovery, copies at sites and the signal of a change all exist. A site takes the plan and its blocks in one transaction, so a port and its address never part. The cost is that each move sends the whole plan to the project's sites, which bounds the moved ports to 256 kB. |

The entry keeps the whole port, and not only its site. A site can then compare its old copy of the plan with the new one, and store what is new. That one rule covers a lost answer, a new leader and a restore, with no receipts.

## Races that shaped it

| Race | Rule |
|---|---|
| A late copy of an offer arrives after the port was thawed and given to a server. | The region decides only against the site's present blocks, and numbers them anew even when it refuses. |
| A group's deletion asks the new site before the port arrives, and the old one after it has left. | No port moves while something that it uses is closing. |
| A list does the same. | A site's answer names the version of the plan that took a port away, and the new site is asked again unless it had that version. |
| A backup has a frozen port that was later thawed and used. | A restore voids every freeze. |
| A key with no zone is repeated after its port has moved. | Such a launch always goes to the site in the port's id. |

## What was wrong at first

The first version let a restore bring back a deleted port, as it does for any other. The network scenario failed 3 of its first 38 seeds. In the two that were traced, the port was listed, but its entry had left the plan, so
its id led nowhere and nobody could delete it. A port away from its first site now exists only while the plan has it.

It also gave up a port that was on its way when the region lost its deposits, on the guess that this was too rare to matter. The next dozen seeds met it. No site vouched for the address, so the new site
refused the port. Such an address now goes to the site that the recovered plan names, or else back to the site that froze the port.

Three wrong answers were found later by reading the code, and then shown in the simulator. Random load on real processes had met none of them.

| Wrong answer | Cause | Rule |
|---|---|---|
| A list had a port whose deletion had been confirmed. | Its old site could not hear the region, and still listed the frozen row. | The endpoint asks that site again, and it answers once those ports are settled. To wait for every frozen port would starve lists while others keep moving. |
| A region that lost its deposits brought a deleted port back. | It kept every move that its backup or any copy had. | It takes the moves of the latest copy alone, and only to sites that the directory still names. A mark for each port would have sent up to 4.5 kB to every site at every move. |
| A quota's details counted one port as 0, 1 or 2. | They added up counts from different moments. | Ports are counted by id, as a list finds them, and at a list's cost. Doing so only if the plan has moves failed, as an endpoint's copy of the plan lags. |

## What a move costs

This is one run in a lab of four sites with fake hosts, on two shared cores. Each port had a name and one group.

| Launch on a port | Median | Slowest |
|---|---|---|
| At the port's own site, 9 in turn | 0.01 s | 0.11 s |
| At another site, 9 in turn | 0.44 s | 0.46 s |
| The same, ten at once, the first 99 | 0.80 s | 1.17 s |
| The same, after 400 ports had moved | 1.46 s | 2.64 s |

The plan was full at 570 moved ports. Of the 33 launches past that, 32 got 409, and one that raced for the last room got 503.

## A move that the directory forgot

The simulator found a port that was deleted under its server. Sites hear of a move once the trustees have it, which may be before any copy of the directory does.
A region that then lost its deposits believed only plans that the directory knew, and the new site took the missing entry for a deletion. The region now takes each
site's word for the ports that have moved to it, unless that site has gone back too. Merely keeping the port there would not do, as nobody could find it by its id.

That rule, and the two above for a region that lost its deposits, have since been [replaced by one](../bugs/forgotten-moves.md).

## Floating addresses

kubespray makes its floating addresses with no site too, and the tool has seen each address before any zone is named. An address belongs to one site's own network, so it cannot move. Carrying its packets
to another site would make that guest depend on two sites. So a free port moves to its floating address, and a tenant makes the address at the right site.
