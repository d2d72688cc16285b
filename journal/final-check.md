# The final check: faults under the full peak

One run, at `4d52bb5`, with seed 662041, by a checker that wrote none of Skerry. The seed, load and schedule are those of
[the run before](#the-earlier-runs). **It failed, with 8,463 violations against 2,946.** In 12,298,119 calls and 1,036 faults, nothing
was lost or exceeded, every VM's history was linearizable, and every healthy node answered within 10 s. But:

- **One listing left out 9 VMs** that it owed, just after its site's cut healed. It did name their sites as unavailable.
- 8,357 calls failed or named a site in the first 9 s, before any fault, while three neighbouring machines were short of CPU.
- 97 failed later. 93 of them were refusals for quota in two spells when the region's machines had CPU to spare. Their cause was not found.

**No later commit has a result**, so nothing here shows that the changes since then mend these failures at the peak. A run at `752b320` was
begun and lost when its machine was shut down, with no result. For `03970b1` the twenty machines could not be started, and it has only
[a review](#the-changes-since-this-run).

## The promises, and what checks each

From the README, the changelog and `docs/` at `03970b1`. "None" means that the check does not cover it; a test may.

| promise | page | check |
|---|---|---|
| An acknowledged change survives the crash of a minority, and an old or empty disk | guarantees, store | *nothing acknowledged is lost* |
| It survives a power cut of all replicas | guarantees | The same, but only on [machines that lose power](separate-machines.md) |
| A refusal did nothing, and never will | guarantees, api | *nothing refused appears*; for a change, the VM's history |
| After a 504, it happens at most once; a key has one effect and one answer | guarantees, api | *one key has one effect*. None for the key's 10 minutes |
| A multiple create makes `min_count` or none, at one site | api | *nothing acknowledged is lost*, *one key has one effect* |
| No host is exceeded, no address is shared, and a moving VM runs once | guarantees, lifecycle | *no host is exceeded*. Addresses only in sampled pages |
| No quota is exceeded, and a lower limit binds from its 200 | guarantees, quota | *no quota is exceeded*, for instances and cores. Every flavor has the same RAM a core, so RAM never binds alone |
| A 403 means that the quota is used up, and counts no site for more than it used at once | guarantees, quota | *403 only when the quota is used up*, for the first half. The second is left to the simulator and the model |
| A launch's wait usually outlasts an election at its ledger | changelog | *a site with a majority keeps serving* |
| A stalled link between two regions' leaders refuses no launch | changelog | The same, but only if the 1% loss happens to stall one |
| A leader that is short of CPU hands over to a follower that is not | store, changelog | None. [Counted below](#hand-overs) |
| A launch waits 7.5 s at most for rights | quota | None; only the 10 s of every call |
| A 404 frees room and quota | guarantees | *nothing leaks* at the end, and the 403 check meanwhile. None for room at that moment |
| A cut site serves its own VMs; a lost minority gives no error elsewhere | guarantees | *a site with a majority keeps serving* |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, the quick 404 of a deleted VM too, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A listing is true as of its age, at most 5 s; late sites are named and stay listed; `complete=true` | guarantees, listings | *each listing is true as of its age* |
| A node lists its own site's VMs, and the writes that it forwarded, at once | listings | The same |
| An index over 10 s behind lists nothing, so a listed VM is missing elsewhere for about 25 s at worst | guarantees, listings | The same, which allows 30 s. **Broken once** at `4d52bb5` |
| After a heal, a page lacks VMs launched elsewhere during the cut only if it names every other site | changelog, listings | The same, for VMs that an index listed 30 s before. None for a split fleet, or an index frozen for that long |
| A listing at a site without quorum waits up to 4 s, and then names that site | listings | None: no site loses its majority |
| A listing shows no other tenant's VM | api | The same. None for other refusals of access |
| Listings are fresh within 10 s of a heal | guarantees | *a site with a majority keeps serving*, in the 30 s without faults that follow the heal |
| An answer within 10 s, and never 500 | guarantees, api | *every request gets a proper answer within 10 s* |
| Writes resume within 1 s of a leader's death | guarantees | The check of that name |
| Replicas recover and tasks finish | guarantees | *everything mends once the faults end* |
| Listings stay inside the bound when a region loses one index node or both; far regions take over next | listings | None: any fault in the fleet excuses a listing that names sites. [Counted below](#not-judged-listings-that-name-healthy-sites) |
| Filters, other orders, and their markers | listings, api | None |
| Directory changes show within 5 s; tokens expire and are revoked; roles; what a stolen key allows | identity, repair | None |
| Affinity, aggregates, overcommit, retried boots, and an honest 409 for lack of room | lifecycle | None, but for the 409 in the refill of hosts |
| Drain, fence, evacuate, replace, back up, restore, retire, upgrade and rotate | repair | None in the command; tests run most of them under its recorded load |
| Backups are encrypted, and a release's data opens in later versions | repair | None |
| Limits on input and pipelining; a flooding project is paced; a node short of CPU sheds with 429 and recovers | api | None: every 429 is excused |
| A storm of HTTPS connections does not stall a node's other work | changelog | None directly. The load's start is such a storm, and counts under *a site with a majority keeps serving* |
| A node keeps an idle connection for 300 s | api | None: the load drops its own at 276 s |
| A node refuses to run as root on another user's data; 0.1.0 upgrades one node at a time | changelog | None |
| Stock clients, the audit trail, metrics, and no secrets in logs | compatibility, monitoring, operations | None |
| Every figure of speed or cost | several | None |

## What was run

300 sites in 15 regions, with 1% loss, on 20 separate virtual machines (8 cores each), which also ran the relays and sent the load.
[`verification/peak/`](../verification/peak/README.md) has the commands, the schedule and the judge. The load was the peak plus the
checker's rivals: about 2,600 launches, as many deletes, 22,000 shows and 2,500 listings a second, counting second tries at another node.

| fault | at sites | at regions |
|---|---|---|
| The leader killed; frozen | 189; 114 | 16; 9 |
| Any one replica killed; frozen | 97; 74 | 12; 5 |
| A replica back with an empty disk; one from 10 s before | 125; 93 | 10; 8 |
| An index node killed; frozen; both killed | | 11; 8; 7 |
| An agent killed; frozen | 123; 134 | |

15 sites were cut from 120 s to 180 s. No fault was skipped.

### The machines

Times are seconds into the load. Machines are numbered from 0. Seventy other virtual machines of the same cluster were up for other runs.
A probe on each machine slept for 50 ms at a time, synced a file five times a second, and read `/proc/stat`. No sleep was 100 ms late
and no sync took 100 ms. **The machines were short of CPU again, at other times and places**, so the two totals do not measure the changes.

| | this run | the run before |
|---|---|---|
| Idle, mean | 19-39% | 14% on one, 23-42% on the rest |
| Idle in the worst 10 s of the load | 4% on machine 5, 7% on machine 7, 10-30% on the rest | 7% on one, 15-36% on the rest |
| Idle in the first 7 s | 2% on machines 5 and 7, and 8-10% on five more | 0-2% on one |
| CPU taken by the host, in the worst 10 s | Up to 5% | Up to 3% |
| The load's lateness at p99; over 20 ms means too few cores | 10-72 ms, and over 20 on 14 | 10-104 ms, and over 20 on 13 |

The promises of time are stated for machines with idle cores. This run does not show that they hold there.

## What the judge found

| check | checked | broken |
|---|---|---|
| nothing acknowledged is lost | 3,526,605 | 0 |
| nothing refused appears | 99,621 | 0 |
| one key has one effect | 47,927 | 0 |
| no quota is exceeded | 4,463,674 | 0 |
| 403 only when the quota is used up | 96,913 | 0 |
| no host is exceeded | 3,379,634 | 0 |
| nothing leaks | 34,164 | 0 |
| each VM's history is linearizable | 1,393,958 | 0 |
| a VM's home never shows it with an age | 4,489,080 | 0 |
| each listing is true as of its age | 806,789 | **9** |
| a site with a majority keeps serving | 11,511,359 | **8,454** |
| writes resume within 1 s of a leader's death | 189 | 0 |
| every request gets a proper answer within 10 s | 12,298,119 | 0 |
| everything mends once the faults end | 13,721 | 0 |

- A site's writes resumed 0.15 s after its leader's death at the median, and 0.66 s at worst. After a freeze, which is not judged,
  they took 0.71 s, and 0.93 s at worst. Both include the wait for a client to write.
- The last listing to name a site was sent 2.4 s after the heal. None of the 48,958 from 10 to 30 s named any.
- The cut sites served 3,905 launches, 5,138 changes and 37,019 reads.
- In all, 5,496 calls got 429, 39,345 got 503 and 2,740 got 504. All 11,026 that took over 10 s were at nodes that had been struck.

## The violations

### 9 rows missing from one listing: the system's fault

`site-098` was cut from 120 to 180 s, and the index node `region-05/node-5` stands there. At 180.577 s, `site-098/node-2` answered a
listing with 200, 100 rows and 289 sites named as unavailable. It left out 9 live VMs at 8 of the named sites. They were launched during
the cut, and another index had listed them 36 to 53 s earlier. Another node's listing at 179.8 s had all nine.

The page's age was true, but `docs/listings.md` says that such a VM is missing for "about 25 s at worst", and the check allows 30 s.
The answering index is not recorded. Almost surely it was the one at that site, which had heard from ten other sites again and lacked the
last minute of the rest. `listing/arrears.py` lets a node be behind for 10 s before it refuses, counted from when it learns so.
The manual does add that a node that reaches no peer cannot know that it is behind, and that a cut site lists what its index last knew. The check
excuses that only while all 299 other sites are named. So the 25 s do not hold for an index that was cut, and
a client that reads absence as deletion, ignoring the named sites, is misled. No listing code changed since the run before.

### 8,357 before the first fault: saturated machines

The load starts at its full rate, and the first fault came at 10.2 s. For about 7 s, machines 5 and 7 were 1-3% idle, and machine 6 was 4-17% idle.

- 8,251 name `site-016`, nearly all listings from across the fleet at 5 to 9 s. Its three replicas are on those three machines, and all three
  answered 429. It kept its leader, probably because no follower was on time. The hand-over cannot help there.
- 25 more name `site-202`, whose leader moved off machine 5 at 6.2 s. Listings stopped naming it within a second.
- The other 81 were not traced one by one. Two are a 503 and a 504 after 8 s at `site-082/node-3`, on machine 5.

### 93 refusals for quota in two spells: cause not found

| sent at | answered at | calls | 503 says | meanwhile |
|---|---|---|---|---|
| 215-221 s | 222-225 s | 38 | 33: rights may be held by `site-202`, `-204` or `-209`, in `region-11`. 5: a ledger did not answer a site, between that region and `region-02` | `region-11/node-4`, not the leader, was frozen from 214.1 to 221.9 s. `site-209/node-1` froze at 220.2 s |
| 228-234 s | 235-236 s | 55 | 53: the same of `site-101`, `-112`, `-114`, `-119` or `-120`, in `region-06`. 2: a ledger did not answer a site, between that region and `region-15` | No node of that region was struck. Nodes of regions 7, 8, 9, 12 and 3 were |

The named sites had their majorities, and no call was refused as overloaded by a region's node. The four machines read in each region,
its leader's among them, were 16-46% idle in every second. **So a shortage of CPU does not explain these.** Notes that wait on a path through a
struck hub would fit the first spell, but polls are not logged. The run before had no violation in either spell.

### The other 4

- Two launches were told that their ledger in `region-15` did not answer. They were sent at 50.3 and 243.8 s, and refused after 3.9 and 7.4 s.
  That region's leader froze at 51.6 and 245.6 s. **Each is one election, which the changelog says that the wait outlasts.**
- Two listings with `complete=true` got 503 at 331 and 333 s, in the closing deletes, when machines 7 and 9 fell to 5% idle.

### Did the earlier kinds recur?

| kind | at `9c237d8` | now |
|---|---|---|
| Saturated machines as the load begins | 1,863 | **8,357** |
| Of those, a listing that names its own site | 56 | **144** |
| Of those, an answer later than 10 s | 54 | None |
| A slow region leader keeps its place | 1,004 | None. But that machine was never under 14% idle for 10 s, so this does not credit the hand-over. |
| A poll loses two leaders, at 83-88 s | 23 | None then. **2** launches gave up in other elections, and 93 in the spells above. |
| A hub sheds a forwarded read | 1 | None |
| A listing names its own site just after the heal | 1 | None |
| Failures in the closing deletes | 54 | **2** |
| Rows missing from a listing | None | **9**, in one page |

### Hand-overs

A hand-over has no line in the log, so these are inferred. Of 497 changes of leader, 19 had no fault at the old leader: 13 at sites from 2 to 8 s,
and 6 in the closing deletes, three of them at regions. 17 left machine 5 or 7, and in 12 the old leader had just answered 429.
None came between 8 and 332 s, and no group moved twice within 30 s.

## Not judged: listings that name healthy sites

Outside the cut and the 10 s after it, 1,394 listings named unavailable sites and were excused, because some fault was in force somewhere.
The run before had about 4,300. The worst second had 182, about 7% of its listings. The spells were at 37, 79, 85-87, 104, 216-218 and 298 s.

## The changes since the run before

**The hand-over is safe.** It only adds a reason to use the one that a failing disk uses. The leader stops taking writes, waits until the
successor has its whole committed log, and the successor then wins an ordinary election. Lateness decides when, never what is committed.

In the simulator, a leader ran once every 0.3 s, in 80 runs of a site or a region with up to 200 increments a second. In 20, it or its successor was
killed during the hand-over. No increment was lost or repeated. With no kill, the leader moved after 3.3 to 4.8 s. At 20 a second at a site,
16 of 2,958 writes were shed, against 358 with the hand-over removed. Its limits:

- A failed attempt also starts the 30 s pause. In 5 of the 10 region runs with a kill, no follower led within the 15 s of the run.
- A follower of the release sends no `is_late`, so during an upgrade it counts as on time.
- The random fault scenarios never aim to starve a leader.

| change | as strict as at the release, `3558bf8`? |
|---|---|
| The bench's resize that is accepted and never ends | Yes. It is a wrong answer again, after the same 30 s; `577653f` had loosened it. |
| `test_replication.py` | Only additions. They fail if the hand-over, the test of lateness or the 30 s pause is removed. |
| `test_spending.py` | The old cases keep their values and assertions. **The 20 new ones also pass with the old patience**, so no test holds the extra second. |
| `benchmarks/races.py` connects before its clock starts | The same assertions. Its times now leave out the handshakes, so they do not compare with earlier ones. |

Earlier reviews, from the release to `9c237d8`, found these gentler. The load drops a connection that has been idle for 276 s. One test waits
5 s, as promised, before it uses a new account at a site that it then cuts. A late launch voids its own project's and site's counts until the next round.

## The changes since this run

A review of `4d52bb5..03970b1` found no way to a lost write or a wrong answer. **No test or check became less strict:** `tests/` has only
additions, and `simulation/`, `verification/` and the chaos checker are unchanged. Of the 12 new cases that were tried on the code of `4d52bb5`,
10 fail there. The other two are the slow site at 2.5 s, and the index that does not wait for a site that no peer has heard from.

Two listings became less useful, though both still name what they lack. Each was reproduced in the simulator:

| case | at `4d52bb5` | at `03970b1` |
|---|---|---|
| Of two sites, one has no quorum, and a client lists there | Names only that site | Also names the healthy site, and shows its VMs as `UNKNOWN`. An index that lacks all sites but one takes itself for cut off. |
| A page waits 1.3 s for its own site while another is cut, and then its own link is cut | Has the other sites' rows and names one site, after 1.3 s | Has only its own rows and names all five others, after 4.9 s. It asks again and discards the first answer. |

When a split fleet heals, a page can still lack the other side's VMs without naming every other site. That lasted under 0.3 s in one
simulated run. `docs/listings.md` excepts a split, but the changelog does not.

## Not covered

Power cuts, five-replica sites, the loss of a majority, refilling the hosts, the peak's full ten minutes, every "None" above, and any
commit after `4d52bb5`. During the cut, any 503 or 504 of a launch or a forwarded call anywhere in the fleet is excused.

## The earlier runs

**At `9c237d8`, with seed 662041**, 12,246,008 calls and 1,035 faults gave no wrong answer and 2,946 violations of service.

- 2,921 came in three spells in which one machine was short of CPU: 1,863 as the load began, 54 in the closing deletes, and 1,004 behind a
  region's leader that shed for 15 s and kept its place. That led to [the hand-over](collapse.md#one-starved-leader).
- 23 came in a poll that lost a region's leader and then a site's. [Polls now wait a second longer](quota-escrow.md#a-poll-that-loses-two-leaders).
- A hub shed one forwarded read, and one listing named its own site just after the heal.

**At `d4693a7`, with seed 418903**, 12,421,399 calls and 1,043 faults gave no wrong answer and 72 violations of service. The machines were
20-53% idle.

- 5 forwarded calls sent every attempt through one frozen hub, and got 503 after 3 s. A node now dials another.
- 15 launches gave up on a ledger that had a new leader. [The quota's journal](quota-escrow.md#a-ledger-that-loses-its-leader-in-a-slow-poll) has the changes.
- 45 listings named their own site before any fault, probably in a stall of one machine, which was not measured.
- 7 closing deletes met a broken connection, probably one that the node was dropping as idle.
- Unjudged, up to 90% of listings named healthy sites for 4 to 11 s when index nodes failed. That led to [quicker takeovers](listing-takeover.md).

**At `dc9d204`, with seed 770214**, nothing was lost or exceeded in 8,979,905 calls and 612 faults, but:

- One region never had a leader again. Two empty replicas asked for entries every heartbeat, and each answer's megabyte starved the
  snapshot on the same link. An answer now has at most 32 kB of entries, and none if a snapshot is needed.
- 30,537 rows were missing from listings, as indexes fell more than 30 s apart. Index nodes now keep level with their peers.
- The machines were saturated, 13 of 20 relays ran out of files, and about one call in five failed. That led to shared links between
  sites, shedding on a node that is short of CPU, and a load that slices its largest tenants.

Its schedule was never committed, and did not wait for a replica to recover. This one skips a fault that would leave no healthy majority.
