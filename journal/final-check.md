# The final check: faults under the full peak

One run, at `cd26069`, with seed 662041, by a checker that wrote none of Skerry. The seed, load and schedule are those of
[the two runs before](#the-earlier-runs). **It failed, with 40 violations of service**, against 8,463 violations at `4d52bb5`. In 12,323,737 calls
and 1,036 faults, nothing was lost or exceeded, every VM's history was linearizable, no listing left out a row, and every healthy node
answered within 10 s. But:

- **28 calls failed around one site that stalled for about 4 s with two of its three replicas up.** 26 were launches refused for quota.
  Why it stalled was not found.
- 12 reads failed in the closing deletes, while one machine had no idle CPU. 11 of them named a site whose leader stayed on that machine.

## The promises, and what checks each

From the README, the changelog and `docs/` at `cd26069`. "None" means that the check does not cover it; a test may.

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
| A launch's wait usually outlasts an election at its ledger | changelog | *a site with a majority keeps serving*. [It did not, once](#28-at-69-to-79-s-a-site-stalled-with-two-of-its-three-replicas-up) |
| A stalled link between two regions' leaders refuses no launch | changelog | The same, but only if the 1% loss happens to stall one |
| A leader that is short of CPU hands over to a follower that is not | store, changelog | None. [Counted below](#hand-overs) |
| A launch waits 7.5 s at most for rights | quota | None; only the 10 s of every call |
| A 404 frees room and quota | guarantees | *nothing leaks* at the end, and the 403 check meanwhile. None for room at that moment |
| A cut site serves its own VMs, also after losing a node | guarantees | *a site with a majority keeps serving*. None for logins there, or for a restart of the whole site |
| A lost minority gives no error elsewhere | guarantees | The same. **Broken** in this run |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, the quick 404 of a deleted VM too, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A listing is true as of its age, at most 5 s; late sites are named and stay listed; `complete=true` | guarantees, listings | *each listing is true as of its age* |
| A node lists its own site's VMs, and the writes that it forwarded, at once | listings | The same |
| An index over 10 s behind lists nothing, so a listed VM is missing elsewhere for about 25 s at worst | guarantees, listings | The same, which allows 30 s |
| After a site's cut heals, a page lacks VMs launched elsewhere meanwhile only if it names every other site | changelog, listings | The same, for VMs that an index listed 30 s before. None for a split fleet, or an index frozen for that long |
| A listing at a site without quorum waits up to 4 s, and then names that site | listings | None: no site loses its majority |
| A restarted index refuses until it has every site; rows that it saved are ten years old | guarantees, listings | *each listing is true as of its age*, for the refusal. None for saved rows, as a peer is always in reach |
| A listing shows no other tenant's VM | api | *each listing is true as of its age*. None for other refusals of access |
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

300 sites in 15 regions, with 1% loss, on 20 separate virtual machines (8 cores each, AMD EPYC), which also ran the relays and sent the load.
[`verification/peak/`](../verification/peak/README.md) has the commands, the schedule and the judge. The load was the peak plus the
checker's rivals: about 2,600 launches, as many deletes, 22,500 shows and 2,500 listings a second, counting second tries at another node.

| fault | at sites | at regions |
|---|---|---|
| The leader killed; frozen | 189; 114 | 16; 9 |
| Any one replica killed; frozen | 97; 74 | 12; 5 |
| A replica back with an empty disk; one from 10 s before | 125; 93 | 10; 8 |
| An index node killed; frozen; both killed | | 11; 8; 7 |
| An agent killed; frozen | 123; 134 | |

15 sites were cut from 120 s to 180 s. No fault was skipped. The judge's total of 1,057 counts each cut site, and each index node of a pair.

### The machines

Times are seconds into the load. Machines are numbered from 0. A probe on each machine slept for 50 ms at a time, synced a file five times a
second, and read `/proc/stat`. No sleep was over 23 ms late and no sync took over 25 ms. **No machine saturated as the load began, unlike in the
two runs before.** One run cannot tell whether paced handshakes or other machines made that difference, so the two totals do not measure the changes.

| | this run | at `4d52bb5` |
|---|---|---|
| Idle, mean | 17% on machine 9, 26-37% on the rest | 19-39% |
| Idle in the worst 10 s of the load | 10-29% | 4% and 7% on two, 10-30% on the rest |
| Idle in the first 7 s | 7% and 8% on two, 12-30% on the rest | 2% on two, and 8-10% on five more |
| Idle in the closing deletes | 0-1% on machine 16 for 13 s; 2-19% in the others' worst second | Down to 5% on two |
| CPU taken by the host, in the worst 10 s | Up to 3% | Up to 5% |
| The load's lateness at p99; over 20 ms means too few cores | 10-74 ms, and over 20 on 15 | 10-72 ms, and over 20 on 14 |

The promises of time are stated for machines with idle cores. This run does not show that they hold there.

## What the judge found

| check | checked | broken |
|---|---|---|
| nothing acknowledged is lost | 3,537,436 | 0 |
| nothing refused appears | 99,333 | 0 |
| one key has one effect | 47,993 | 0 |
| no quota is exceeded | 4,473,289 | 0 |
| 403 only when the quota is used up | 98,009 | 0 |
| no host is exceeded | 3,389,175 | 0 |
| nothing leaks | 34,164 | 0 |
| each VM's history is linearizable | 1,397,314 | 0 |
| a VM's home never shows it with an age | 4,505,111 | 0 |
| each listing is true as of its age | 808,117 | 0 |
| a site with a majority keeps serving | 11,525,295 | **40** |
| writes resume within 1 s of a leader's death | 189 | 0 |
| every request gets a proper answer within 10 s | 12,323,737 | 0 |
| everything mends once the faults end | 13,721 | 0 |

- A site's writes resumed 0.14 s after its leader's death at the median, and 0.57 s at worst. After a freeze, which is not judged,
  they took 0.70 s, and **1.04 s** at worst. Both include the wait for a client to write.
- The last listing to name a site was sent 1.8 s after the heal. None of the 49,125 from 10 to 30 s named any.
- The cut sites served 3,911 launches, 5,096 changes and 37,526 reads.
- In all, 175 calls got 429, 38,555 got 503 and 2,694 got 504. The 8,200 that took over 10 s were all excused by faults.

## The violations

### 28 at 69 to 79 s: a site stalled with two of its three replicas up

`site-137/node-1`, a follower, was killed at 68.8 s. It returned with an empty disk at 72.6 s and had recovered at 74.0 s. The leader, `node-2`,
kept its place throughout, and no other process of the site was struck.

| calls | sent at | answered at | answer |
|---|---|---|---|
| 25 launches of two tenants at their limits, at 25 sites | 68.8-72.9 s | 75.2-75.5 s | 503: the rest of the quota may be held by `site-137` |
| 1 launch at `site-142` | 70.2 s | 77.5 s | 503: its ledger in `region-07` did not answer |
| 1 show, forwarded from `site-102` | 71.7 s | 75.8 s | 503: `site-137/node-3` did not answer in time |
| 1 delete, forwarded from `site-199` | 71.1 s | 79.1 s | 504: `site-137/node-3` fell silent |

**The site was slow, which the loss of a follower should not cause.** Both live replicas finished calls that had taken over 2 s, between 71 and
74 s. The leader held 109 calls that were sent from 70.1 to 73.5 s, and answered them with 429 at 73.3 to 73.8 s. The judge excuses those.
Its process was not frozen, as it wrote to its log at 71.2, 71.8 and 72.1 s.

The cause is not known. The leader was on machine 9, the busiest, which was 11-22% idle in those seconds; the probe there was never 4 ms late and no
sync took over 6 ms. The other replica's machine was 20-30% idle. Some 50 links from other sites and regions ended with `node-1`. The likeliest
cause is that the leader fell behind on that machine as it took over the dead node's clients and links, but no process's CPU was recorded.

A second fault overlapped. The leader of `region-07`, the site's region, froze at 73.4 s, as the stall ended, and had a successor at 75.0 s.
A poll passes through that leader. So the 25 probably needed both faults, and polls are not logged to confirm it. The launch at `site-142` met the same
election at its ledger, and its own site's leader was killed at 75.0 s. It was refused after 7.3 s, so it had used up its wait.
`docs/guarantees.md` warns that a tenant at its limit sometimes gets 503 under many faults. That does not cover the show or the delete.

### 12 in the closing deletes: a saturated machine

The last fault ended at 313.5 s. Machine 16 was 0-1% idle from 330 to 343 s, and its nodes gave all 66 of the run's other 429s.

- 11 listings with `complete=true`, sent from 338.9 to 341.8 s, got 503 and named `site-073`. Its leader was on machine 16, and its followers'
  machines were 10-25% idle. All three replicas finished calls that had taken over 2 s. **The leader did not hand over.** No client got a 429
  from it, and only a leader that sheds hands over, which is the likely reason.
- One show at `site-186/node-2`, also on machine 16, was sent at 333.5 s and got 503 after 5 s: `site-285/node-3` did not answer in time.
  That site's machines were at least 14% idle, so the delay was probably at the node that asked.

### Did the earlier kinds recur?

| kind | at `4d52bb5` | now |
|---|---|---|
| Rows missing from a listing just after the heal | 9, in one page | None. The run at `9c237d8` had the defect and none either, so the new tests are the better evidence. |
| Saturated machines as the load begins | 8,357 | None, and no call failed in the first 10 s |
| Refusals for quota that name healthy sites, at 215-236 s | 93 | None then. **25** at 69-75 s, naming a site that was slow. |
| A launch gives up in an election at its ledger | 2 | None at those times. **1** at 70-78 s. |
| A forwarded call to a site with a majority fails | Not counted apart | **2** at 71-79 s |
| Failures in the closing deletes | 2 | **12** |

### Hand-overs

A hand-over has no line in the log, so these are inferred. Of 482 changes of leader, 4 had no fault at the old leader. Two left machine 16 in the
closing deletes, at 337.8 and 342.5 s, from nodes that answered 429 around then. The other two look like elections, as the old leader learned of them
0.4 to 0.6 s after its followers: `site-126` at 2.0 s, on machine 16, and `site-110` at 263.5 s, on machine 9. Neither caused a violation.

## Not judged: listings that name healthy sites

Outside the cut and the 10 s after it, 422 listings named unavailable sites and were excused, because some fault was in force somewhere.
The run at `4d52bb5` had 1,394. The worst second had 116, about 5% of its listings. The spells were at 39, 79, 106, 287 and 300 s, each within
7 s of a fault at an index node.

## The changes since the run before

A review of `4d52bb5..cd26069`, in two parts, found no way to a lost write or an exceeded limit. **No test or check became less strict.** `simulation/`,
`verification/` and the chaos checker are unchanged. `tests/` has only additions, but for one test that keeps its case and gains another.

| changes | new cases | fail on the code before | pass there too |
|---|---|---|---|
| `4d52bb5..03970b1` | 12 | 10 | The slow site at 2.5 s; the index that does not wait for a site that no peer has heard from |
| `03970b1..cd26069` | 6 | 5 | The election that is held up for 3 s |

The first part found two listings that had become less useful. Both are mended, as the same simulated cases show:

| case | at `03970b1` | at `cd26069` |
|---|---|---|
| Of two sites, one has no quorum, and a client lists there | Also names the healthy site | Names only that site |
| A page waits 1.3 s for its own site while another is cut, and then its own link is cut | Has only its own rows and names all five others, after 4.9 s | Has the other sites' rows and names one site, after 1.3 s |

The second part found two things, both reproduced in the simulator:

- **A page that falls back on its first answer gives its own site's rows an age of 0, though it read them before it asked again.** In one case a
  row lacked a rename that was acknowledged 0.2 s before the reply, which `03970b1` showed. The rename came after the request was sent, so the read is
  linearizable, and the page's own `age_ms` of 3,605 covered it. The checker counts ages from the request, and the manual from the reply.
- **A launch's second chance costs more than [its journal](quota-escrow.md#an-ask-that-bounces-during-an-election) says**, which is 2.5 s on a cut's
  first refusals. With one launch a second at a cut site, refusals came up to 3.9 s later than at `03970b1`. Some 20 s into the cut, two more took
  5.1 and 4.6 s, against 2.6 and 1.6 s. The limit of 7.5 s held. No new test bounds the time of these refusals.

When a split fleet heals, a page can still lack the other side's VMs without naming every other site. That lasted under 0.3 s in one
simulated run, and `docs/listings.md` excepts it.

### Earlier reviews

**The hand-over is safe.** It only adds a reason to use the one that a failing disk uses. The leader stops taking writes, waits until the
successor has its whole committed log, and the successor then wins an ordinary election. In 80 simulated runs of a starved leader, 20 with a kill
during the hand-over, no increment was lost or repeated. With no kill, the leader moved after 3.3 to 4.8 s. Its limits:

- A failed attempt also starts the 30 s pause. In 5 of the 10 region runs with a kill, no follower led within the 15 s of the run.
- A follower of the release sends no `is_late`, so during an upgrade it counts as on time.
- The random fault scenarios never aim to starve a leader.

From the release, `3558bf8`, to `4d52bb5`, these became gentler. The load drops a connection that has been idle for 276 s. One test waits
5 s, as promised, before it uses a new account at a site that it then cuts. A late launch voids its own project's and site's counts until the next round.
`benchmarks/races.py` leaves handshakes out of its times. The 20 cases that came with a poll's extra second also passed without it.

## Not covered

Power cuts, five-replica sites, the loss of a majority, refilling the hosts, the peak's full ten minutes, every "None" above, and any
commit after `cd26069`. During the cut, any 503 or 504 of a launch or a forwarded call anywhere in the fleet is excused.

## The earlier runs

A run at `752b320` was begun and lost when its machine was shut down. One at `03970b1` never started, as the twenty machines could not be started.
Neither has a result.

**At `4d52bb5`, with seed 662041**, 12,298,119 calls and 1,036 faults gave 8,463 violations: 9 rows missing from a listing, and 8,454 of service.
Nothing was lost or exceeded. Writes resumed within 0.66 s of a leader's death, and within 0.93 s of a freeze.

- One page at `site-098`, 0.6 s after its heal, left out 9 VMs that were launched elsewhere during the cut. It named 289 sites, theirs among them.
  Almost surely the index node at that site had heard from ten sites again, and lacked the last minute of the rest.
- 8,357 came in the first 9 s, before any fault, while two machines were 1-3% idle and a third 4-17%. 8,251 of them named `site-016`, whose three
  replicas were on those machines. 25 named a site whose leader was moving, and 81 were not traced.
- 93 launches were refused for quota, 38 at 215-225 s and 55 at 228-236 s. 86 named sites that had their majorities, in two regions whose machines
  were 16-46% idle. That check found no cause. [A stalled link between two regions' leaders](quota-escrow.md#one-stalled-connection-between-two-leaders) was inferred later.
- 2 launches gave up on their ledger after 3.9 and 7.4 s, each across one freeze of its leader.
- 2 listings with `complete=true` got 503 in the closing deletes, when two machines fell to 5% idle.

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
