# Sites as a region's witnesses: built, and left out

**Decision.** Regions have no witnesses. The design below works, but one stolen site can make it resume without a write, and its stronger form lets one cut stop a region.
Its code and tests are in `experiments/witnesses-of-regions.patch`, which applies to commit `e7b19dfd`.

## The problem and the design

If one of a region's three nodes is away and another reboots, [the region waits for a vouch](../bugs/region-that-went-back-still-waits.md).
The patch gives it [a site's rule](witnesses.md), with the sites where its nodes stand in place of hosts. It awaits its replicas only while
they are a bare majority, when every commit needs them all anyway. A reboot before the leader has noted the first loss still needs a vouch.

These variants were not built, so the reasons are arguments and not measurements.

| Variant | Why not |
|---|---|
| Replace a silent witness, or go on with one, as a site does | With one witness, a cut that moved to its site would stop the region. |
| Believe a site after its own power cut | Its disks may have gone back with the node's. The model finds a violation after 24,691 states. |
| Marks of clean stops | A marked replica must recover, and a region takes two recoveries at once for a loss. |

## Why it was first left out

**A replica believed any term and any incarnation that a witness stated.** We had taken this to mean only that a stolen site could force
elections. But one node of such a site can get a question by polling with a new token, even if it does not lead its site. In the simulator, one answer with
the term 2^63 - 1 took all three replicas to 2^63. An answer with 2^64 - 1 ended the run with an `OverflowError`, as the next term cannot be encoded.
Terms are stored, so revoking the site would not take one back. Today a site's certificate gives no control of a region's replicas.

A fix must let a replica check what a witness says. [Seals](../bugs/false-witness.md) have since done that.

The design also adds a wait. A region with one node left out stops if it then loses an awaited node and most of its witnesses at once.
With one site dead, a second region node killed and then started, and the leader's site cut meanwhile, a simulated region had no leader after 60 s. Without witnesses it had one.
And where the region used to go on at once, it must first leave a replica out, as the table below shows.

## The second try, with seals

A site can no longer make a number up, but it can still hide one. A region has only three witnesses, so one that missed a note and one that hides it are a majority.
In the simulator, such a pair let a region resume on an old disk, without what its dead node had committed. The patch has that test as an expected failure.

We also tried awaiting every replica (`awaits_all=True` in `store/timing.py`), which alone covers a cut and a reboot at once. These are simulated times of a write at the leader of a region of five sites.
Each cell has three seeds with their own geographies, and each latency is of 400 writes.

| | No witnesses | Awaiting a bare majority | Awaiting every replica |
|---|---|---|---|
| Median, ms | 27, 30, 27 | 27, 30, 28 | 35, 32, 33 |
| p99 with 1% of frames sent again, ms | 34, 34, 35 | 35, 33, 36 | 263, 261, 263 |
| The leader's site is cut, s | 1.5, 1.7, 1.9 | 1.5, 1.7, 1.9 | 2.0, 2.3, 2.5 |
| A follower's site is cut, s | under 0.1 | under 0.1 | 0.6, 0.6, 0.6 |
| One site is cut as the region reboots, s | none in 60 | none in 60 | 4.0, 7.7, 4.9 |
| One site's own nodes are down, and 2 s later another site is cut, s | under 0.1 | under 0.1 | none in 60 |

So the form that ends the known wait makes a new one of the same order, and multiplies the tail by seven. Six witness sites would stop the hiding.
They were not built, as the other three would have to be chosen among sites that no region trusts today.

## What held in the first try

The model holds in 1.9 million states with one witness, one replica left out, old disks and power cuts. The search with three witnesses was
stopped unfinished after 400 s. Seeds 0 to 399 of the patch's `region_resumption` passed, and so did both tests of an upgrade from 0.6.0 under load.

In one run on a lab of four sites, a client made users and projects and set limits through the faults below. All 223 acknowledged writes
were read back at the end. Ten other calls got 503, and two got 504.

| Fault | Time until three more writes were acknowledged |
|---|---|
| One site is cut. Both other nodes reboot, one on an old disk. | 3.5 s from their start |
| One node is dead. Both others reboot on old disks. | 5.3 s from their start |
| One node is behind, one reboots on an old disk, and the third is dead. | It rightly waited, and served 2.3 s after the third returned. |

We also ran 18 sequences of cuts, kills and sites' power cuts in the simulator, on one seed, with witnesses and without. In 17 the region took a change
within 3 s either way. In the last, with one of four sites dead and another cut, it took none in 60 s either way. These are some of the times.

| Fault | Without witnesses | With them |
|---|---|---|
| The leader's site is cut, or loses power. | 2.1 s | 2.1 s |
| A follower's site loses power. | 0.3 s | 0.3 s |
| A cut moves from one follower's site to the other's. | 0.3 s | 1.5 s |
| The leader dies 0.5 s after a dead follower has returned. | 0.6 s | 1.2 s |

The slow tests in `tests/waits` passed. Most other slow tests and planted bugs were not run with the patch.
