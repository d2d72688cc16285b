# The final check: faults under the full peak

One run, at `d4693a7`, with seed 418903, by a checker that wrote none of Skerry. **Every promise of a right answer held,
and two promises of service did not.** In 12,421,399 calls and 1,043 faults, nothing was lost or exceeded, every history
was linearizable, and every listing was true as of its age. But 72 calls failed with no fault to excuse them, and 20 of
those are clearly the system's. Listings also name healthy sites when index nodes fail, which no check judges.

## The promises, and what checks each

From the design, the interface, the README and `docs/`. "None" means that this run does not cover it; a test may.

| promise | page | check |
|---|---|---|
| An acknowledged change survives the crash of a minority, and an old or empty disk | guarantees, store | *nothing acknowledged is lost* |
| It survives a power cut of all replicas | guarantees | The same, but only on [machines that lose power](separate-machines.md) |
| A refusal did nothing, and never will | guarantees, api | *nothing refused appears*; for a change, the VM's history |
| After a 504, it happens at most once; a key has one effect and one answer | guarantees, api | *one key has one effect*. None for the key's 10 minutes |
| A multiple create makes `min_count` or none, at one site | api | *nothing acknowledged is lost*, *one key has one effect* |
| No host is exceeded, no address is shared, and a moving VM runs once | guarantees, lifecycle | *no host is exceeded*. Addresses only in sampled pages |
| No quota is exceeded, and a lower limit binds from its 200 | guarantees, quota | *no quota is exceeded*, for instances and cores. Every flavor has the same RAM a core, so RAM never binds alone |
| A 403 means that the quota is used up | guarantees, quota | *403 only when the quota is used up* |
| A 404 frees room and quota | guarantees | *nothing leaks* at the end, and the 403 check meanwhile. None for room at that moment |
| A cut site serves its own VMs; a lost minority gives no error elsewhere | guarantees | *a site with a majority keeps serving* |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A listing is true as of its age, at most 5 s; late sites are named and stay listed; `complete=true` | guarantees, listings | *each listing is true as of its age* |
| A node lists the writes that it forwarded at once | listings | The same |
| A listing shows no other tenant's VM | api | The same. None for other refusals of access |
| Listings are fresh within 10 s of a heal | guarantees | *a site with a majority keeps serving*, in the 30 s without faults that follow the heal |
| An answer within 10 s, and never 500 | guarantees, api | *every request gets a proper answer within 10 s* |
| Writes resume within 1 s of a leader's death | guarantees | The check of that name |
| Replicas recover and tasks finish | guarantees | *everything mends once the faults end* |
| Sites send to and read from another region when their own index is down | listings | None: any fault in the fleet excuses a listing that names sites |
| Filters, other orders, and their markers | listings, api | None |
| Directory changes show within 5 s; tokens expire and are revoked; roles; what a stolen key allows | identity, repair | None |
| Affinity, aggregates, overcommit, retried boots, and an honest 409 for lack of room | lifecycle | None, but for the 409 in the refill of hosts |
| Drain, fence, evacuate, replace, back up, restore, retire, upgrade and rotate | repair | None in the command; tests run most of them under its recorded load |
| Backups are encrypted, and a release's data opens in later versions | repair | None |
| Limits on input, 429 under overload, and fairness between tenants | api | None |
| Stock clients, the audit trail, metrics, and no secrets in logs | compatibility, monitoring, operations | None |
| Every figure of speed or cost | several | None |

## What was run

300 sites in 15 regions, with 1% loss, on 20 separate virtual machines (8 cores each, AMD EPYC), which also ran the relays
and sent the load. [`verification/peak/`](../verification/peak/README.md) has the commands, the schedule and the judge.

The load was the peak plus the checker's rivals: about 2,570 launches, 2,650 deletes, 22,900 shows and 2,480 listings a second,
counting second tries at another node. The machines were 20-53% idle. At p99, on the worst machine, the relays were late by
1.3 ms and the load by 58 ms.

| fault | at sites | at regions |
|---|---|---|
| The leader killed; frozen | 207; 93 | 6; 10 |
| Any one replica killed; frozen | 99; 104 | 15; 9 |
| A replica back with an empty disk; one from 10 s before | 98; 94 | 9; 11 |
| An index node killed; frozen; both killed | | 11; 6; 9 |
| An agent killed; frozen | 132; 129 | |

15 sites were cut from 120 s to 180 s. No planned fault was skipped.

## What the judge found

| check | checked | broken |
|---|---|---|
| nothing acknowledged is lost | 3,569,721 | 0 |
| nothing refused appears | 99,276 | 0 |
| one key has one effect | 47,485 | 0 |
| no quota is exceeded | 4,480,278 | 0 |
| 403 only when the quota is used up | 98,403 | 0 |
| no host is exceeded | 3,419,477 | 0 |
| nothing leaks | 33,996 | 0 |
| each VM's history is linearizable | 1,396,399 | 0 |
| a VM's home never shows it with an age | 4,546,506 | 0 |
| each listing is true as of its age | 806,674 | 0 |
| a site with a majority keeps serving | 11,617,601 | **65** |
| writes resume within 1 s of a leader's death | 207 | 0 |
| every request gets a proper answer within 10 s | 12,421,399 | **7** |
| everything mends once the faults end | 13,679 | 0 |

- A site's writes resumed 0.13 s after its leader's death at the median, and 0.49 s at worst. After a freeze they took 0.68 s,
  and 0.86 s at worst. Both include the wait for a client to write.
- The last listing to name a cut site was sent 2.7 s after the heal. Listings in `region-02`, whose index nodes had just
  restarted, named five other sites until 9.4 s. None of the 49,377 from 10 to 30 s named any.
- The cut sites served 6,046 launches, 7,899 changes and 45,418 reads.
- In all, 44,097 calls got 503, 96% of them during the cut; 2,896 got 504; and 879 got 429, at two nodes that had
  been frozen. All 7,763 calls that took over 10 s were at nodes that had been struck.

## The violations

Times are seconds into the load. Machines are numbered from 0.

### 5 forwarded calls waited for one frozen region node: the system's fault

Each got 503 after 3.0 s, though its home had a majority. Within 30 ms of each, the entry node logged that a member of the
home's region was `unreachable (no answer)`, and that member was frozen:

| failed at | entry | home | frozen |
|---|---|---|---|
| 38.3 | `site-255/node-1` | `site-020` | `region-01/node-2` |
| 41.8 | `site-255/node-1` | `site-215` | `region-11/node-2` |
| 59.1 | `site-007/node-1` | `site-139` | `region-07/node-1` |
| 80.9 | `site-009/node-2` | `site-041` | `region-03/node-2` |
| 87.3 | `site-164/node-3` | `site-036` | `region-02/node-3` |

The rest is read from the code. With no link to any hub, `Detours.hub_for` dials the first that is not known to be down, and once
the budget for direct dials is spent it sends every attempt through that one. They all fail at `CONNECT_TIMEOUT_S`. A failure to
connect earns no further round in `call_any`, so the call ends with other hubs untried and 7 s left.

### 15 calls gave up on a ledger that had changed its leader: the system's fault

Each was a launch or resize by a rival, whose quota is always short. It got 503 after 5.8 to 7.3 s, with `its ledger in ... cannot
be reached`. In each case the ledger's region lost its leader during the wait, and had a new one before the refusal:

| region | calls | sent from | leader lost | new leader | refused from |
|---|---|---|---|---|---|
| `region-11` | 1 | 29.6 | 31.4, frozen | 33.2 | 35.5 |
| `region-07` | 4 | 48.7 | 50.8, frozen | 52.5 | 55.3 |
| `region-15` | 6 | 230.7 | 234.4, killed | 234.5 | 237.7 |
| `region-09` | 4 | 231.2 | 235.3, frozen | 236.9 | 237.7 |

A new leader has forgotten the wants, and must poll the holders again. The likely cause is that an election and a second poll do not
fit in the site's `GIVE_UP_S` of 6.5 s. Polls are not logged, so that is inferred. The message is also wrong: the ledger could be reached.

### 45 listings named their own site before any fault: probably the machines

41 were sent between 6.1 and 6.8 s, at 21 sites that all have a replica on machine 11. Replicas that had lost their leader heard it
again at 8.64 to 8.66 s, all at once, which looks like a stall of that machine's network or disk. It was not measured. At `site-131`
and `site-144` the leader was on that machine, only one follower logged its loss, and there was no election in those 2 s; `site-044`
elected at once. The other four were at `site-074` at 0.7 s, when machine 0 had 29 runnable processes and two other sites there
held elections.

### 7 deletes met a broken connection at a healthy node: not proved

They came at 335, 341 and 357 s, after all faults, at three nodes, and broke within 45 ms. The closing deletes reach far into the
client's pool of idle connections, and a node drops one after 300 s. That race is the likely cause. The client sets no idle limit
of its own, and the node does not announce its limit.

## Not judged: listings when index nodes fail

Outside the cut and the 10 s after it, about 44,900 listings named unavailable sites, and 1,377 with `complete=true` got 503. The ages
were true, and the checker excuses them all, because some fault was in force somewhere. But the named sites had their majorities.

| fault | what listings did |
|---|---|
| Both of `region-05`'s index nodes dead, 104.7 to 117.5 s | From 109 s until the cut, about 90% across the fleet named its sites. At first that was mostly `site-090`, whose leader had been frozen at 102.4 s. |
| Both of `region-15`'s too, 109.8 to 118.6 s | 1,659, nearly all at `region-05`'s sites, named almost every other site, with 13 regions' indexes up. `REGIONS_IN_LINE` is 2. |
| Both of `region-14`'s dead, 225.8 to 234.2 s | Up to 88% named some of its sites, from 230 to 238 s. |
| One of `region-09`'s frozen, 235.3 to 243.4 s | Up to 56% named some of its sites, from 239 to 243 s. |

So the hand-over to another index takes longer than the 5 s bound. This was not traced further.

## Are the checks as strict as at the release?

The changes from `3558bf8` to `b803695`, by reading.

| change | verdict |
|---|---|
| The listing check keeps live VMs by site | The same: it skips only VMs that were never due. |
| Several processes send one large tenant | The same for histories, which are merged. **Looser** at the end: such a tenant's quota is not refilled. |
| The ending runs again if a launch lands late | **Looser**: one late launch discards that round's counts of leaks and refills for every tenant of the part. A lasting leak is found again; a passing one is not. Stricter too: a VM that the census missed is now a violation. No round was repeated here. |
| A fault that cannot be undone | Stricter: it is a violation, and the record is still checked. |
| The simulator's client, its planted stale read, and a new failed seed | The same, on the new interfaces, and one seed more. |
| `test_races.py` ticks differently; `test_snapshots.py` resets held links | The same assertions. Both set-ups changed to suit the system, in a commit on another subject (`afead47`). |
| `test_stored_fleet.py` | Stricter: every record of every replica. Only the older data set still checks a stored token. |
| `test_detours.py`, `test_rpc.py`, `test_relay.py`, `test_under_load.py` and the rest | Adapted to new signatures, or added to. No assertion was dropped. |

## Not covered

Power cuts, five-replica sites, the loss of a majority, refilling the hosts, the peak's full ten minutes, every "None" above, and any
commit after `d4693a7`. During the cut, any 503 or 504 of a launch or a forwarded call anywhere in the fleet is excused.

## The earlier run

The first such check, at `dc9d204` with seed 770214, **failed**. In 8,979,905 calls and 612 faults nothing was lost or exceeded, but:

- One region never had a leader again. Two empty replicas asked for entries every heartbeat, and each answer's megabyte starved the
  snapshot on the same link. An answer now has at most 32 kB of entries, and none if a snapshot is needed.
- 30,537 rows were missing from listings, as indexes fell more than 30 s apart. Index nodes now keep level with their peers.
- The machines were saturated, 13 of 20 relays ran out of files, and about one call in five failed. That led to shared links between
  sites, shedding on a node that is short of CPU, and a load that slices its largest tenants.

Its schedule was never committed, and did not wait for a replica to recover. This one skips a fault that would leave no healthy majority.
