# The final check: faults under the full peak

One run, at `4acd5b0`, with seed 662041, by a checker that wrote none of Skerry. The seed, load and schedule are those of
[the three runs before](#the-earlier-runs). **It failed, with 7 violations of service**, against 40 at `cd26069`. In 12,359,401 calls
and 1,036 faults, nothing was lost or exceeded, every VM's history was linearizable, no listing left out a row, and every healthy node
answered within 10 s. But:

- **6 calls of one tenant were refused because its ledger did not answer in time**, although the ledger's region had no fault.
- 1 forwarded show got 503 from a site that had its majority.

The machines had idle CPU both times. The only change to the code since `cd26069` concerns late writes, so the fall from 40 is almost surely variation between runs.
The review of that change found that **[an abandoned change can still undo a later one](#the-change-since-the-run-before)**, after any delay at the node that it enters.

## The promises, and what checks each

From the README, the changelog and `docs/` at `4acd5b0`. "None" means that the check does not cover it; a test may.

| promise | page | check |
|---|---|---|
| An acknowledged change survives the crash of a minority, and an old or empty disk | guarantees, store | *nothing acknowledged is lost* |
| It survives a power cut of all replicas | guarantees | The same, but only on [machines that lose power](separate-machines.md) |
| A refusal did nothing, and never will | guarantees, api | *nothing refused appears*; for a change, the VM's history |
| After a 504, it happens at most once; a key has one effect and one answer | guarantees, api | *one key has one effect*. None for the key's 10 minutes |
| A change that reaches its home over 15 s after it was sent is refused | guarantees, store, changelog | None: a change of limit gets 30 s to land, and any other for ever. [It holds only from the entry node on](#the-change-since-the-run-before) |
| A multiple create makes `min_count` or none, at one site | api | *nothing acknowledged is lost*, *one key has one effect* |
| No host is exceeded, no address is shared, and a moving VM runs once | guarantees, lifecycle | *no host is exceeded*. Addresses only in sampled pages |
| No quota is exceeded, and a lower limit binds from its 200 | guarantees, quota | *no quota is exceeded*, for instances and cores. Every flavor has the same RAM a core, so RAM never binds alone |
| A 403 means that the quota is used up, and counts no site for more than it used at once | guarantees, quota | *403 only when the quota is used up*, for the first half. The second is left to the simulator and the model |
| A launch's wait usually outlasts an election at its ledger | changelog | *a site with a majority keeps serving*. [Six calls ran out of time](#6-at-84-to-92-s-a-healthy-ledger-did-not-answer-in-time) with no election there |
| A stalled link between two regions' leaders refuses no launch | changelog | The same, but only if the 1% loss happens to stall one |
| A leader that is short of CPU hands over to a follower that is not | store, changelog | None. [Counted below](#hand-overs) |
| A launch waits 7.5 s at most for rights | quota | None; only the 10 s of every call |
| A 404 frees room and quota | guarantees | *nothing leaks* at the end, and the 403 check meanwhile. None for room at that moment |
| A cut site serves its own VMs, also after losing a node | guarantees | *a site with a majority keeps serving*. None for logins there, or for a restart of the whole site |
| A lost minority gives no error elsewhere | guarantees | The same. **Broken** in this run |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, the quick 404 of a deleted VM too, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A VM whose home is out of reach is shown from its last known row, if there is one | guarantees, api | The row's age and contents are checked. None for whether it is shown |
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
| A storm of HTTPS connections disturbs a node's other work less | changelog | None directly. The load's start is such a storm, and counts under *a site with a majority keeps serving* |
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
second, and read `/proc/stat`. No sleep was over 44 ms late and no sync took over 23 ms. Machine 0 was nearly saturated as the load began,
which cost three 429s and no violation.

| | this run | at `cd26069` |
|---|---|---|
| Idle, mean | 20-38% | 17-37% |
| Idle in the worst 10 s of the load | 7% on machine 0, 11-29% on the rest | 10-29% |
| Idle in the first 7 s | 4% on machine 0, 11-35% on the rest | 7% and 8% on two, 12-30% on the rest |
| Idle in the closing deletes | 1-3% on machine 16 for 12 s; 2-19% in the others' worst second | 0-1% on machine 16 for 13 s; 2-19% |
| CPU taken by the host, in the worst 10 s | Up to 5% | Up to 3% |
| The load's lateness at p99; over 20 ms means too few cores | 11-221 ms, and over 20 on 13 | 10-74 ms, and over 20 on 15 |

The promises of time are stated for machines with idle cores. This run does not show that they hold there.

## What the judge found

| check | checked | broken |
|---|---|---|
| nothing acknowledged is lost | 3,559,640 | 0 |
| nothing refused appears | 99,215 | 0 |
| one key has one effect | 47,281 | 0 |
| no quota is exceeded | 4,490,465 | 0 |
| 403 only when the quota is used up | 97,365 | 0 |
| no host is exceeded | 3,405,434 | 0 |
| nothing leaks | 34,164 | 0 |
| each VM's history is linearizable | 1,400,836 | 0 |
| a VM's home never shows it with an age | 4,512,297 | 0 |
| each listing is true as of its age | 807,917 | 0 |
| a site with a majority keeps serving | 11,560,410 | **7** |
| writes resume within 1 s of a leader's death | 189 | 0 |
| every request gets a proper answer within 10 s | 12,359,401 | 0 |
| everything mends once the faults end | 13,721 | 0 |

- A site's writes resumed 0.15 s after its leader's death at the median, and 0.52 s at worst. After a freeze, which is not judged,
  they took 0.70 s, and 0.87 s at worst. Both include the wait for a client to write.
- The last listing to name a site was sent 2.3 s after the heal. None of the 49,301 from 10 to 30 s named any.
- The cut sites served 3,913 launches, 5,160 changes and 37,478 reads.
- In all, 36 calls got 429, 40,021 got 503 and 2,733 got 504. The 8,314 that took over 10 s were all excused by faults.
- No answer or log line says that a request was too old. A refusal sent to a caller that has gone is not logged, so the new rule may have acted unseen.

## The violations

### 6 at 84 to 92 s: a healthy ledger did not answer in time

Five launches and a resize of one tenant at its limit were sent from 84.0 to 85.1 s, for six sites in five regions. After 7.0 to 7.5 s, all of their wait,
each got 503: its ledger in `region-12` did not answer in time. A seventh, sent at 87.0 s, got the same and was excused.

**No node of `region-12` was struck, and its leader did not change.** Its machines were 19-49% idle, no probe there was 4 ms late, and no sync took 4 ms.
But a refusal for quota needs a poll of every holder, and other leaders failed one after another:

| leader of | fault | successor |
|---|---|---|
| `region-04` | Killed at 84.1 s | 84.4 s |
| `region-10` | Frozen at 86.4 s | 88.4 s |
| 12 sites | 5 frozen and 7 killed, from 82.1 to 91.5 s | |

Quota was slow across the fleet. Of the 403s that were given at 89 s, 204 had taken over 2 s, against 7 to 20 a second at 84 to 86 s.
The likeliest cause is that these calls waited out one slow poll, and then needed a second that the frozen leader of `region-10` held up. That is inferred, as polls are not logged.
A lost packet on the ledger's links would fit too. `docs/guarantees.md` warns that a tenant at its limit sometimes gets 503 under many faults.
The judge does not accept that excuse.

### 1 at 294 s: a forwarded show

A show sent to `site-269/node-2` at 293.5 s got 503 after 4.0 s: `site-047/node-2` did not answer in time. **Both sites had their majorities.**

- The leader of `site-047` had been killed at 289.4 s, and `node-2` had led since 289.5 s. No other call for that site got a 503 or 504 then.
- `site-269/node-1` had frozen at 293.0 s, half a second before the call.
- The two sites' machines were 20-45% idle.

A site's nodes share their links to other sites. The likeliest cause is that the attempts went through the frozen neighbour, but routes are not logged.
No last known row was shown instead. The VM had been launched 0.17 s before its leader's death, and why no row was found was not traced.

### Did the earlier kinds recur?

| kind | at `4d52bb5` | at `cd26069` | now |
|---|---|---|---|
| Rows missing from a listing just after the heal | 9 | 0 | 0 |
| Saturated machines as the load begins | 8,357 | 0 | 0 |
| Refusals for quota that name sites with a majority | 93 | 25 | 0 |
| A call gives up on its ledger | 2, in elections there | 1, in an election there | **6**, with none |
| A forwarded call to a site with a majority fails | Not counted apart | 2 | **1** |
| Failures in the closing deletes | 2 | 12 | 0, and 33 excused 429s |

`site-137` did not stall, but the node that it lost was its leader this time. That stall remains unexplained, and nothing was changed for it.

### Hand-overs

A hand-over has no line in the log, so these are inferred. Of 482 changes of leader, 11 had no fault at the old leader. None caused a violation.

- 8 came in the closing deletes, from 333 to 342 s, and left the two busiest machines, 16 and 6. Half were regions' leaders. They look like hand-overs, and
  `site-073`, which kept its leader and failed 11 listings in the run before, was among them.
- 3 sites' leaders left machine 11 at 168.7 s, and learned of it 0.1 to 0.2 s after their followers. Those look like elections. The machine's probe was on time,
  so its network may have stalled.

## Not judged: listings that name healthy sites

Outside the cut and the 10 s after it, 715 listings named unavailable sites and were excused, because some fault was in force somewhere.
The run at `cd26069` had 422. The worst second had 110, about 4% of its listings. The larger spells were at 37, 76, 96 to 105 and 298 s, each within
10 s of a fault at an index node. One of 29 listings, at 59 s, followed no such fault.

## The change since the run before

`4acd5b0` is the only change to code or tests. A home now refuses a write that is stamped over 15 s behind its clock. No test or check became less strict,
and the new test fails without the rule.

**[The journal's account](store-request-ids.md#a-request-that-was-39-s-late) of chaos seed 55009 is right, and no other fits.** The region's own log has a change of the limit to 10 VMs,
stamped 119.95 s, committed after the change to 4 that was stamped 156.76 s. The audit trail dates it 159.30 s, and the first of the 14 violations is at 159.32 s.
With 38 s for a change to land, in place of 30, that history breaks no check. So the ledger's limit was never overspent. An acknowledged limit was undone.

**No way was found for the rule to lose a write, repeat one, or refuse one that landed.** A home looks for a request's outcome before it reads the stamp, and
a caller with an unanswered attempt reports any refusal as 504. In 60 simulated runs with freezes, cuts, and clocks that jumped by up to an hour, each of 12,000 writes
matched its answer, and every node could write afterwards.

**It does less than the manual and the changelog said at that commit.** They have since been corrected.

- **The 15 s begin when the entry node stamps the write, not when the client sends it.** On a three-site lab, a raise to 10 VMs was sent to a frozen node, and the client
  gave up and closed its connection. A limit of 4 was then acknowledged elsewhere. The node woke after 22 s, and the limit was 10 again. That happened in
  both tries, and in a third with the connection left open. A cut between a client and its node should do the same, and was not tried.
- A write that is under 15 s late still undoes a later one, as simulated cuts of 5 and 12 s showed.
- A caller whose clock was 30 s fast got a write through a cut of 40 s. `docs/store.md` allows that.

Wrong clocks now cost more than one round trip. When a frozen leader's successor was 60 s fast, a write got 504 that succeeded without the rule.
The 60 runs had 1,274 unknown outcomes, against 770 without it.

### Earlier reviews

A review of `4d52bb5..cd26069` found no way to a lost write or an exceeded limit, and no test or check that became less strict. Of 18 new cases, 15 failed on the
code before. Two listings that had become less useful at `03970b1` were mended by `cd26069`. These remained:

- A page that falls back on its first answer gives its own site's rows an age of 0, though it read them before it asked again. One row lacked a rename that was
  acknowledged 0.2 s before the reply. The read is linearizable, and the page's own `age_ms` covered it. The checker counts ages from the request, and the manual from the reply.
- [A launch's second chance](quota-escrow.md#an-ask-that-bounces-during-an-election) delays refusals at a cut site by up to 3.9 s. No test bounds that, but the limit of 7.5 s held.
- When a split fleet heals, a page can lack the other side's VMs without naming every other site. That lasted under 0.3 s in one simulated run, and `docs/listings.md` excepts it.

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
commit after `4acd5b0`. During the cut, any 503 or 504 of a launch or a forwarded call anywhere in the fleet is excused.

## The earlier runs

A run at `752b320` was begun and lost when its machine was shut down. One at `03970b1` never started, as the twenty machines could not be started.
Neither has a result.

**At `cd26069`, with seed 662041**, 12,323,737 calls and 1,036 faults gave no wrong answer and 40 violations of service. Writes resumed within 0.57 s
of a leader's death, and within 1.04 s of a freeze. Listings were whole 1.8 s after the heal.

- 28 came at 69-79 s. `site-137` lost a follower and stalled for about 4 s, and its leader held 109 calls and then shed them. The cause was not found. Likeliest, that leader fell
  behind as it took over the dead node's clients and links, on a machine that was 11-22% idle. Its region's leader froze as the stall ended. 25 launches were refused
  for quota and named the site, 1 gave up on its ledger in that election, and a forwarded show and a delete timed out.
- 12 came in the closing deletes, while one machine was 0-1% idle. 11 listings with `complete=true` named `site-073`, whose leader was there and did not hand over,
  probably because it shed nothing. One show that was forwarded from that machine timed out.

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
