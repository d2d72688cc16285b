# A hub's extra replica lives inside a node of its parent

**Decision.** A hub of one or two servers keeps one more ordinary Raft replica inside a node process of its parent. For one server it is a learner that every commit awaits, and for two it is the third voter.
A site of three nodes and few hosts seats its parent's nodes as witnesses. [The manual](../../docs/internals/hubs.md) has the rules, and [the guarantees](../../docs/guarantees.md#hubs) what each size survives.

**Result.** A launch at a hub of one costs one round trip to its parent and 5 to 9 ms. At the other sizes it costs what it does anywhere. A parent needs no new process.

## The problem

Of 5,000 sites, 2,350 have one server and 1,175 have two. The inventory refused both. Three nodes on one server only triple its memory, and two nodes with one stop when the wrong server dies.
A hub of five waited for a vouch after a power cut that killed a node, as hosts that run nodes are no witnesses.

## Options

| Option | For | Against |
|---|---|---|
| A process at the parent for each hub, enrolled as a member | The store needs almost no change. | 3,525 more processes of about 70 MB, certificates and ports. A new parent means enrolling about 12 machines, so no one command can do it. Every caller must learn to skip that member. |
| The parent as one more holder of the hub's encrypted archive | No state in the parent's memory, and a parent cannot read it. | An archive has only committed entries, so replies, reads, listings and payments would each need a gate. It cannot vote, so a hub of two needs a second mechanism. |
| **A replica inside the parent's node** | One mechanism for both sizes. The wait is in the commit, so nothing can leak past it. Recovery, snapshots and changes of members are the store's own. A new parent is a change of the map. | The parent holds the hub's state in memory, with its copy of the directory, and can read it. |

Only the last was built.

## Costs

Two runs of `python -m benchmarks.hubs --launches 120 --seconds 15`, on three cores of a machine that was busy with other work, with no loss and an empty directory. It counts no agents. The second run, in brackets, shared its cores.

| Site | Idle CPU of its nodes, ms a second | MB | Round trip to its parent, ms | Launch p50; p99, ms |
|---|---|---|---|---|
| A large site, before and after the hubs were added elsewhere | 10.8; 10.2 (9.5; 9.4) | 211; 212 | | |
| The parent of 8 hubs of one, 4 of two and 4 of three | 24.8 (21.7) | 215 | | 3.0; 4.2 (5.7; 12.9) |
| One server | 4.9 (4.7) | 73 | 25 | 29.7; 58.7 (33.6; 41.8) |
| One server, cut | | | | 2.3; 4.4 (4.2; 10.0) |
| Two servers | 8.3 (7.3) | 143 | 37 | 2.9; 3.9 (4.2; 11.3) |
| Two servers, one dead | | | 37 | 40.8; 41.9 (43.5; 48.4) |
| Three servers | 11.0 (9.9) | 212 | 31 | 2.8; 4.2 (3.8; 10.6) |

So a hub costs its parent about 0.9 ms a second, and 5,000 idle sites of that mix would use about 42 cores in their nodes, before what a large fleet adds. A site that is no hub stayed under its counted ceilings.

**A large directory is the real cost.** A far replica is a whole copy of its hub. One of 300,000 keys, about as large as the directory of 50,000 projects, took 102 MB, and 0.48 to 0.60 s to load in three tries.
That is 1.2 GB at a parent of 12 such hubs, and the load stops that node's event loop for nearly an election's timeout. It happens when a far replica opens or takes a snapshot. Each change of the directory also crosses to the parent once for each hub.

## What a hub of two cannot do

The plan had a rebooted server rejoin in a cut if the other had kept running. It cannot, as the two servers see the same in both of these histories:

1. The hub is cut, and A loses power and returns.
2. B loses its links, and A commits with the far voter. Then the hub is cut, and A returns on a disk from before that.

Taking the far voter's vote away for the length of each cut would allow it. But then a server that died in a cut would keep the hub down after the heal, so that was not built. Guests stay off while the hub waits.

For the same reason a power cut that kills one server needs a vouch. The far voter lacks the last quarter second, and the survivor's disk cannot prove itself. Awaiting the far voter would mend that for a round trip on every write.

Two servers are never all the voters, even at the founding. One could add the far voter without the other's knowing, commit with it, and then recover from the other alone. This is argued, not checked: `recovery.pml` cannot begin with two founders.

## Witnesses

| Site | Seats | Why |
|---|---|---|
| A hub of three nodes | Three nodes of its parent, and its other hosts if it has two | With those hosts, a death just after a cut holds nothing up. Without them it does, for a death within about 2 s. |
| A hub of two | The same nodes, only from 10 s after a server's death | Seated all the time, one slow sync would make the far voter awaited, and a cut would then stop two live servers. |
| No parent | Three nodes of its region, only beside two hosts | At first it needed no hosts. A test then showed a site that stopped when a node died with its region. |

Seating every live host of a large site was not built. Each seat is 1.4 polls a second, so 40 seats would add about 95 messages a second to each idle site. It should ride on the agents' sessions first.

## Checks

`verification/record` ran twice with `--profile hubs` and twice with `hub_disks`, for 130,000 calls in all, on cores that were mostly too busy for it to judge timing. Its one violation was
[the known false alarm](../bugs/checker-misses-a-lists-silent-sites.md), as far as could be told, for a cut large site's aggregates. About 160 seeds of `hubs` found one bug of hubs.

## Wrong guesses

- I took the region's note of a site's revision for enough against a disk that went back after a payment. It lags by 2 s, and [quota was exceeded](../bugs/lone-hub-spent-what-it-had-paid.md).
- The first model had one keeper that never moved, and held. [Three losses](../bugs/hub-asked-too-few-for-its-log.md) lay in the moves.
- A server's own log and map seemed enough to know the far voter. [Both can be older than its move](../bugs/server-missed-the-far-voters-move.md).
- A new far replica must hear the old one to recover while a server is dead, so the two talk through the hub.

## What is left, in order

1. **Lists of ports and floating addresses** still get 503 while a site that stores some is silent, hub or not. They need rows in the index. Reading a dead hub's far replica would cover only hubs of one and two.
2. **A restore from the parent recounts quota,** so its servers cannot be rebuilt until every site has answered. The parent's copy now has every payment, so the rights could be kept. That also needs the hub to send no
   statement while alone, and no note at all until its keeper has its present epoch. Then a record in the restored state would tell `quota/rights.py` to keep the incarnation. Check it in `verification/escrow` first.
3. **Keep the directory out of far replicas,** or load them in slices. A keeper needs no tables at all: it could store the hub's snapshots and entries unread.
4. A hub of one that reboots while its whole parent is silent serves at once, also when its region then shows that it lost writes. It could wait for the parent in that case.
5. A hub of one cannot grow, and no site can become a hub or cease to be one.
6. A vouch that accepts a loss was once seen to wait for witnesses whose agents ran. A likely cause is that they had been told of a later set, and an unseated host polls only a leader.
7. The guests of a hub of two could start in a cut if both hosts' archives agree.
