# The final check: faults under the full peak

One run, at `9c237d8`, with seed 662041, by a checker that wrote none of Skerry. **It failed: every promise of a right answer held,
and two promises of service did not.** In 12,246,008 calls and 1,035 faults, nothing was lost or exceeded, every history was
linearizable, and every listing was true as of its age. But 2,946 calls failed, came late or named a site with no fault to excuse
them, against 72 in [the run before](#the-earlier-runs). 2,921 came in three spells in which one machine was short of CPU.
Skerry did not route around it: a slow leader keeps its place. Another 23 are the system's alone, and two stand by themselves.

## The promises, and what checks each

From the README, the changelog and `docs/` at `9c237d8`. "None" means that this run does not cover it; a test may.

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
| A launch rides out its ledger's election | changelog | *a site with a majority keeps serving* |
| A launch waits 7.5 s at most for rights | quota | None; only the 10 s of every call |
| A 404 frees room and quota | guarantees | *nothing leaks* at the end, and the 403 check meanwhile. None for room at that moment |
| A cut site serves its own VMs; a lost minority gives no error elsewhere | guarantees | *a site with a majority keeps serving* |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, the quick 404 of a deleted VM too, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A listing is true as of its age, at most 5 s; late sites are named and stay listed; `complete=true` | guarantees, listings | *each listing is true as of its age* |
| A node lists its own site's VMs, and the writes that it forwarded, at once | listings | The same |
| An index over 10 s behind lists nothing, so a listed VM is missing elsewhere for about 25 s at worst | guarantees, listings | The same, which allows 30 s |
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
| A node keeps an idle connection for 300 s | api | None: the load drops its own at 276 s |
| A node refuses to run as root on another user's data; 0.1.0 upgrades one node at a time | changelog | None |
| Stock clients, the audit trail, metrics, and no secrets in logs | compatibility, monitoring, operations | None |
| Every figure of speed or cost | several | None |

## What was run

300 sites in 15 regions, with 1% loss, on 20 separate virtual machines (8 cores each), which also ran the relays and sent the load.
[`verification/peak/`](../verification/peak/README.md) has the commands, the schedule and the judge. The load was the peak plus the
checker's rivals: about 2,590 launches, 2,650 deletes, 22,500 shows and 2,480 listings a second, counting second tries at another node.

| fault | at sites | at regions |
|---|---|---|
| The leader killed; frozen | 189; 114 | 16; 9 |
| Any one replica killed; frozen | 96; 74 | 12; 5 |
| A replica back with an empty disk; one from 10 s before | 125; 93 | 10; 8 |
| An index node killed; frozen; both killed | | 11; 8; 7 |
| An agent killed; frozen | 123; 134 | |

15 sites were cut from 120 s to 180 s. One fault was skipped, at 61.6 s, as `site-002/node-1` knew no leader.

### The machines

Times are seconds into the load. Machines are numbered from 0. Ninety other virtual machines of the same cluster were up for other runs.

**No machine stalled, but machine 13 was short of CPU.** A probe on each machine slept for 50 ms at a time, synced a file five times
a second, and read `/proc/stat`. No sleep was 100 ms late and no sync took 100 ms, on any machine.

| | machine 13 | the other 19 |
|---|---|---|
| Idle, mean; in the worst 10 s | 14%; 7% | 23-42%; 15-36% |
| CPU taken by the host, in the worst 10 s | 3% | 0-1% |
| The relays' lateness at p99 | 4.2 ms | 1.1-2.1 ms |
| The load's lateness at p99; over 20 ms means too few cores | 104 ms | 10-54 ms, and over 20 on 12 |

Of 5,958 answers of 429, about two thirds came from its nodes. The promises of time are stated for machines with idle cores, so this
run does not show that they fail there. Nor does it show that they hold.

## What the judge found

| check | checked | broken |
|---|---|---|
| nothing acknowledged is lost | 3,506,249 | 0 |
| nothing refused appears | 100,143 | 0 |
| one key has one effect | 47,944 | 0 |
| no quota is exceeded | 4,459,441 | 0 |
| 403 only when the quota is used up | 95,897 | 0 |
| no host is exceeded | 3,370,792 | 0 |
| nothing leaks | 34,164 | 0 |
| each VM's history is linearizable | 1,395,435 | 0 |
| a VM's home never shows it with an age | 4,468,413 | 0 |
| each listing is true as of its age | 806,939 | 0 |
| a site with a majority keeps serving | 11,459,434 | **2,892** |
| writes resume within 1 s of a leader's death | 189 | 0 |
| every request gets a proper answer within 10 s | 12,246,008 | **54** |
| everything mends once the faults end | 13,721 | 0 |

- A site's writes resumed 0.15 s after its leader's death at the median, and 0.78 s at worst. After a freeze, which is not judged,
  they took 0.70 s, and 1.02 s at worst. Both include the wait for a client to write.
- The last listing to name a site was sent 6.6 s after the heal. None of the 49,278 from 10 to 30 s named any.
- The cut sites served 3,914 launches, 5,139 changes and 36,988 reads.
- In all, 42,456 calls got 503, mostly during the cut, and 2,759 got 504. Of the 9,920 calls that took over 10 s, all but 54 were at
  nodes that had been struck.

## The violations

| sent at | calls | cause |
|---|---|---|
| 0-7 s | 1,863 | Machine 13 had no idle CPU as the load began |
| 83-88 s | 23 | Two frozen leaders in one poll |
| 181 s | 1 | Not found |
| 247-261 s | 1,004 | `region-03`'s leader, on machine 13, was slow and stayed leader |
| 285 s | 1 | A hub on machine 13 shed a forwarded read |
| 330-363 s | 54 | Machine 13 again, in the closing deletes |

### 1,863 before the first fault: a saturated machine

The load starts at its full rate, and the first fault came at 10.2 s. From 1 to 10 s machine 13 was 0-2% idle, and its host took
6-8% of its CPU. Machine 12 was 1-8% idle for the first half of that.

- 1,665 name `site-172`, nearly all listings from across the fleet at 5 to 7 s. Its leader was on machine 13, and it held no election.
- **All 54 late answers** were at `site-158/node-3`, on machine 13, and took up to 11.6 s. It was shedding, but what it had let in
  overran the 10 s.
- 30 calls at `site-018`, `site-158` and `site-038` got 503 after 8.4 to 9.7 s, each at a follower on machine 13. The message was
  `has no working majority of its replicas`, though the other two replicas were up.
- 56 listings named their own site, 35 of them at nodes on machine 13. All but 2 of the 1,863 entered at, went to or named one of
  the 45 sites with a replica there.

### 1,004 behind one slow region leader: the machine, and the system

`region-03/node-4`, on machine 13, was both its region's leader and an index node. The other index node had been dead from 233.4 to
243.5 s. Between 250 and 265 s it refused 134 calls as `overloaded`, so its timers ran late; the machine was 4-13% idle, and its host took
up to 5%. It stayed leader until the schedule killed it at 262.3 s. `region-03/node-1` led from 262.6 s, and the last failure was answered at 265.2 s.

All but two were the rivals' calls, whose quota is always short.

| calls | answer |
|---|---|
| 571 | 503, `may be held by site-..., which cannot be reached`. Every one names a site of `region-03`, and those had their majorities. |
| 271 | 503, `its ledger in region-03 did not answer in time` |
| 69 | The same of another region's ledger, for a launch at one of `region-03`'s sites |
| 87 | The same, with neither end in `region-03`. Their polls probably waited for holders there; polls are not logged. |
| 6 | 504: four changes of limit that name sites of `region-03`, and two forwarded calls after 8 s |

The rest is read from the code. Quota notes pass through their region's leader, and `quota/courier.py` goes around a region only
when it is down, "not when it is just slow". So one slow process, of five replicas, refused tight tenants across the fleet for 15 s.
A leader that is shedding could hand over, as one with a failing disk does.

### 23 in a poll that lost two leaders: the system's fault

`region-10`'s leader was frozen at 86.4 s, and `region-10/node-2` led from 88.1 s. No machine of that region was short of CPU.

- 4 calls, sent from 83.2 to 84.2 s, got `its ledger in region-10 did not answer in time` from 90.3 to 91.2 s.
- 19, sent from 85.9 to 88.2 s, were told from 90.2 to 90.8 s that `site-191`, in that region, `cannot be reached`. Its leader was frozen at
  90.0 s, and it had a new one at 90.6 s. They were refused after 2.4 to 4.5 s, with 3 s or more of their 7.5 left. The likely cause is that the
  region's election used up most of the poll's 4 s (`POLL_PATIENCE_S`).

### The other 56

- 54 came after the last fault, while everything was being deleted and machine 13 was 3-10% idle, with up to 6% taken by its host.
  Most are listings with `complete=true` that missed `site-225` or `site-058`, whose leaders were there. Five involve no site
  with a replica there, and were not traced.
- A read at `site-049` of a VM at `site-220` got 503 after 0.4 s, as a node of `region-11` was `overloaded`. The shedding node there
  was `node-4`, on machine 13. The call ended with over 9 s left, though the region has four other nodes.
- A listing at `site-285/node-1`, sent 0.9 s after that site's heal, waited 2.2 s and named its own site. No replica there had been struck;
  they are on machines 12 to 14. This was not traced further.

### Did the earlier kinds recur?

| kind | before | now |
|---|---|---|
| A forwarded call waits for a frozen hub | 5 | None. One failed at a hub that was shedding. |
| A launch gives up on a ledger that changed its leader | 15 | **4**, and 19 more gave up on a holder in the same election |
| A listing names its own site before any fault | 45 | **56** |
| A delete meets a broken idle connection | 7 | None, as the load no longer reuses such connections |

## Not judged: listings that name healthy sites

Outside the cut and the 10 s after it, 6,014 listings named unavailable sites, against about 44,900 before, on another schedule. 1,684 came
before the first fault and are counted above. The checker excuses nearly all the rest, because some fault was in force somewhere. The
ages were true. **It is far rarer and shorter, but the hand-over is not always inside the bound**, as `docs/listings.md` says it is.

| fault | listings that named sites |
|---|---|
| Both of `region-05`'s index nodes dead, 11 to 25 s; both of `region-10`'s, 51 to 64 s | At most 3 each time |
| Both of `region-08`'s, 79 to 93 s | 232. 220 were at `region-01`'s sites, mostly in the first 2 s. |
| One of `region-10`'s dead from 213.5 s, one of `region-11`'s frozen from 214.1 s, and `site-183`'s leader dead from 211.9 s | 1,303, up to 19% of a second's, from 216 to 219 s. 911 named `site-183`. |
| None, while `region-03/node-4` was slow | 467, nearly all at `region-03`'s sites |
| Both of `region-03`'s, 262 to 273 s, and both of `region-04`'s, 268 to 282 s, while `region-11/node-4` was shedding | 2,123 up to 300 s, and up to 25% of a second's |

## Are the checks as strict as before?

Every change under `tests/`, `simulation/` and `src/skerry/lab/` from `b803695` to `9c237d8`, by reading. The simulator and the
rules in `lab/chaos/checks/` did not change.

| change | verdict |
|---|---|
| `d299636`: a late launch voids only its own project's and site's counts | Stricter than `b803695`, where it voided every tenant's. What it still voids is counted again in the next round. No test shows that another project's count stands. |
| `d299636`: the load drops a connection that has been idle for 276 s | The same rule, on a **gentler load**. A node still closes at 300 s without announcing it, so a client that keeps connections longer can still meet that race. `docs/api.md` now says so. |
| `13bc694`: a test waits 5 s before it uses a new account at a site that it then cuts | The same assertions, with **looser timing**. The old test asked for more than was promised: the 5 s and the feed's pause of 0.4 s are both in the release. A site that is cut within that pause may not know a new account. |
| `577653f`: the bench counts a resize that never ends as a failure | **Looser.** Such a run exited with 1, and now exits with 0 and "0 wrong answers". The label is right, as the 202 was true, and a launch that never ends counts the same way. So read `failed: never ...` beside any count of wrong answers. The chaos run still fails on a task that does not end. |
| `ff2df93`: more relays, which nap for at least 0.7 ms, not 0.2 | The same. A packet can be later, never earlier. It lowers the relays' CPU, so their cost does not compare across it. |
| `test_renderings.py` | Stricter: the exact size now includes the keys, and there is a new case. |
| `test_scenarios.py`, `test_detours.py` | The same: shared set-up, with the same values and assertions, and one new test. |
| `test_takeover.py`, `test_lagging.py`, `test_spending.py`, `test_gateway.py`, `rights_table.py` | Only additions. |

From the release, `3558bf8`, to `b803695`, two changes had been called looser. One was the voiding above. **The other was a wrong
verdict** at the default fullness: that a tenant sent by several processes does not have its quota refilled. Only a tenant alone in its share is sliced, and
the release refilled it only if its limit fitted a third of that share's cores. In this run's plan the three sliced tenants' limits
are 6.1 to 6.3 times that, and a tight one's would be 2.6 times. They fit only with `--fullness` under 0.11, or 0.27 for a tight one.
So the largest tenants' quotas were never refilled; their use is read as zero. The rest of that range was the same or stricter.

## Not covered

Power cuts, five-replica sites, the loss of a majority, refilling the hosts, the peak's full ten minutes, every "None" above, and any
commit after `9c237d8`. During the cut, any 503 or 504 of a launch or a forwarded call anywhere in the fleet is excused.

## The earlier runs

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
