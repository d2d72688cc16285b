# A hub's extra replica lives inside a node of its parent

**Decision.** A hub of one or two servers keeps one more ordinary Raft replica inside a node process of its parent. For one server it is a learner that every commit awaits, and for two it is the third voter.
A site of three nodes and few hosts seats its parent's nodes as witnesses. [The manual](../../docs/internals/hubs.md) has the rules, and [the guarantees](../../docs/guarantees.md#hubs) what each size survives.

**Result.** A launch at a hub of one costs one round trip to its parent and 5 or 6 ms. At the other sizes it costs what it does anywhere. A parent needs no new process.

## The problem

Of 5,000 sites, 2,350 have one server and 1,175 have two. The inventory refused both. Three nodes on one server only triple its memory, and two nodes with one stop when the wrong server dies.
A hub of five waited for a vouch after a power cut that killed a node, as hosts that run nodes are no witnesses.

## Options

| Option | For | Against |
|---|---|---|
| A process at the parent for each hub, enrolled as a member | The store needs almost no change. | 3,525 more processes of about 70 MB, certificates and ports. A new parent means enrolling about 12 machines, so no one command can do it. Every caller must learn to skip that member. |
| The parent as one more holder of the hub's encrypted archive | No state in the parent's memory, and a parent cannot read it. | An archive has only committed entries, so replies, reads, listings and payments would each need a gate. It cannot vote, so a hub of two needs a second mechanism. |
| **A replica inside the parent's node** | One mechanism for both sizes. The wait is in the commit, so nothing can leak past it. Recovery, snapshots and changes of members are the store's own. A new parent is a change of the map. | The parent stores the hub's whole state, with its copy of the directory, and can read it. |

Only the last was built.

## Costs

Two runs of `python -m benchmarks.hubs --launches 150 --seconds 15`, on eight cores of a machine that was busy with other work, with no loss and an empty directory. The second run is in brackets.
Each server of a hub has an agent, with the fake driver. A large site has one agent for all its hosts.

| Site | Idle CPU of its nodes, ms a second | Their MB | Of its agents | Their MB | Round trip to its parent, ms | Launch p50; p99, ms |
|---|---|---|---|---|---|---|
| A large site with no hub | 12.9 (15.1) | 212 | 2.3 (2.6) | 67 | | |
| The parent of 8 hubs of one, 4 of two, 2 of three and 2 of six | 27.4 (32.4) | 216 (219) | 2.5 (2.6) | 67 | | 2.7; 9.1 (3.3; 5.8) |
| One server | 5.6 (6.5) | 75 | 0.7 (0.8) | 66 | 25 | 29.7; 32.7 (30.7; 43.1) |
| One server, cut | | | | | | 2.0; 7.0 (2.2; 7.4) |
| Two servers | 10.0 (10.7) | 142 | 1.3 (1.5) | 132 | 37 | 3.2; 6.1 (2.6; 5.7) |
| Two servers, one dead | | | | | 37 | 41.9; 48.1 (41.6; 49.5) |
| Three servers | 13.9 (15.7) | 211 | 2.0 (2.4) | 199 | 35 | 5.3; 24.6 (3.2; 9.4) |
| Six servers | 14.4 (16.2) | 212 | 5.9 (6.6) | 398 | 31 | 4.5; 10.2 (3.5; 5.4) |

So a hub costs its parent 0.9 to 1.1 ms a second. A site that is no hub stayed under its counted ceilings.

## A far replica holds no keys

Each hub has the whole directory, and at first its far replica had all of that in memory. Now its state is its snapshot's file and the entries since, which it puts together only to compact or to serve a download.
`python -m benchmarks.far_replicas` has 12 hubs of 300,000 keys, about the directory of 50,000 projects. The two versions took turns, three times each, on one core.

| | MB more | Longest stall, ms | CPU seconds |
|---|---|---|---|
| Opening all 12, with tables | 1,055 | 494 to 738 | 5.1 to 6.5 |
| Without | 1 | 8 to 10 | 1.0 to 1.1 |
| Then writing each one's state in turn, with tables | 1 | 133 to 142 | 2.5 to 2.8 |
| Without | 76 to 84 | 17 to 19 | 3.2 to 3.5 |

Those logs were empty. A log is compacted at a quarter to three eighths of its snapshot's size, so a hub of that size adds up to 14 MB of entries, and writes its snapshot four times as often as before. Neither was measured.

| Not chosen | Why |
|---|---|
| Leave the directory out of far replicas | It would save the parent's disk and the WAN too. But a server that recovers from a far replica would then differ from its peer at the same index. |
| Download each new snapshot from the hub | It sends the whole state over the WAN again, and a restore still needs the entries applied to it. |

A snapshot that goes bad on the disk can no longer be written afresh from memory. The far replica then closes, finds the damage as it opens, and copies the hub's state.
Each change of the directory still crosses to the parent once for each hub, and a download is in memory until it is on disk.

## Quota after a restore from the parent

A restored site recounts its quota, and rebuilds no lost guest until every site has answered. Among thousands of sites that may be never. But a hub of one gives rights away only once its keeper has that entry,
so the servers in the keeper's log are still covered, first by what the ledger thinks that the hub holds and then by what the hub declares. The restore leaves a record that says so for one epoch, and the recount goes on behind it.

- A hub that was restored while its parent was down could have declared a smaller use, and the keeper's older copy would then be uncovered. So a restored hub gives no count while alone.
- A guest that was launched alone may have taken a deleted server's rights. So the rule holds only once every host is heard or fenced, and ends if such a guest is found.
- It is not used for a hub of two, whose far voter lags, nor when a node of the parent is given up.
- If the keeper's disk is lost or rolled back along with the hub's, the restore takes an older copy for whole, and a rebuild can exceed the quota until the recount.

Keeping the idle rights too, with no recount, would need a hub to make no statement at all while alone. Then it could fetch no rights from a ledger. This was argued and tested in the simulator, and is not in the quota's model.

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

A larger site [seats every live host](every-host-a-witness.md).

## Checks

`verification/record` ran twice with `--profile hubs` and twice with `hub_disks`, for 130,000 calls in all, on cores that were mostly too busy for it to judge timing. Its one violation was
[the known false alarm](../bugs/checker-misses-a-lists-silent-sites.md), as far as could be told, for a cut large site's aggregates. About 160 seeds of `hubs` found one bug of hubs.

Sixty later seeds found [two more](../bugs/image-left-behind-at-two-hubs.md). In a third, a large site's node on a starved core answered a listing 10.3 s late by the check's count. Its cause was not found, and later code takes that seed another way.
A short run of `hub_disks` with seed 6302, on two busy cores, drew only cuts and kills. In 15,414 calls it lost no write. It reported a quota of volumes passed three times, and one list of ports that was older than it said. Neither was explained at the time. The list was [probably a false alarm](check-of-0.9.0.md#silent-sites-ports-the-native-table-and-witnesses).

On real processes, a hub of one was put back on an old copy of its disks in a cut, and launched a server. It answered 404 for one that only its parent had. At the heal it refused for 0.1 s, began a new epoch, and kept its own history.
The parent kept the other in a file, which `skerry doctor` named. The design says that such a hub stops. It stops only for that moment, as the two histories cannot be merged, and a person would have nothing to decide.

The planted bug of a far voter that answers before its sync was once missed in 100 seeds, as a sync is quicker than the way back to the hub. The storm now stalls that disk while a server is dead.

## Wrong guesses

- I took the region's note of a site's revision for enough against a disk that went back after a payment. It lags by 2 s, and [quota was exceeded](../bugs/lone-hub-spent-what-it-had-paid.md).
- The first model had one keeper that never moved, and held. [Three losses](../bugs/hub-asked-too-few-for-its-log.md) lay in the moves.
- A server's own log and map seemed enough to know the far voter. [Both can be older than its move](../bugs/server-missed-the-far-voters-move.md).
- A new far replica must hear the old one to recover while a server is dead, so the two talk through the hub.

## What is left, in order

1. A hub of one that reboots while its whole parent is silent serves at once, also when its region then shows that it lost writes. It could wait for the parent in that case.
2. A hub of one cannot grow, and no site can become a hub or cease to be one.
3. A vouch that accepts a loss was once seen to wait for witnesses whose agents ran. A likely cause is that they had been told of a later set, and an unseated host polls only a leader.
4. The guests of a hub of two could start in a cut if both hosts' archives agree.
