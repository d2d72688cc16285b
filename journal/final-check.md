# The final check: faults under the full peak

One run, at `dc9d204`, with seed 770214. **It failed.** In 8,979,905 calls and 612 faults, no acknowledged
write was lost, no quota or host was exceeded, and every VM's history was linearizable. But one region never
got a leader again, 30,537 rows were missing from listings, and the machines were so overloaded that about one
call in five failed. The run says nothing good about service at the peak under faults.

## The promises, and what checks each

Listed afresh from the README and `docs/`, by a model that wrote none of Skerry and read only its manuals,
its commands and its lab. "None" means that no chaos check covers it; a test may.

| promise | page | chaos check |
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
| A cut site serves its own VMs; a lost minority gives no error elsewhere | guarantees | *a site with a majority keeps serving*; not with `--watch` |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A listing is true as of its age, at most 5 s; late sites are named and stay listed; `complete=true` | guarantees, listings | *each listing is true as of its age* |
| A node lists the writes that it forwarded at once | listings | The same; not with `--watch` |
| A listing shows no other tenant's VM | api | The same. None for other refusals of access |
| Listings are fresh within 10 s of a heal | guarantees | *a site with a majority keeps serving*, but any other fault in the fleet excuses it |
| An answer within 10 s, and never 500 | guarantees, api | *every request gets a proper answer within 10 s*; with `--watch`, only the status |
| Writes resume within 1 s of a leader's death | guarantees | The check of that name; not with `--watch` |
| Replicas recover and tasks finish | guarantees | *everything mends once the faults end* |
| Filters, other orders, and their markers | listings, api | None |
| Directory changes show within 5 s; tokens expire and are revoked; roles; what a stolen key allows | identity, repair | None |
| Affinity, aggregates, overcommit, retried boots, and an honest 409 for lack of room | lifecycle | None, but for the 409 in the refill of hosts |
| Drain, fence, evacuate, replace, back up, restore, retire, upgrade and rotate | repair | None in the command; tests run most of them under its recorded load |
| Limits on input, 429 under overload, and fairness between tenants | api | None |
| Stock clients, the audit trail, metrics, and no secrets in logs | compatibility, monitoring, operations | None |
| Every figure of speed or cost | several | None |

## What was run

300 sites in 15 regions, with 1% loss, on 20 separate virtual machines (8 cores each, AMD EPYC), which also
ran the relays and sent the load:

```sh
skerry lab create --sites 300 --loss 1 --machines ...
skerry lab up --machine K
skerry lab chaos --watch --parts 20 --part K --seed 770214 --start-at T --seconds 300 --processes 2
```

That is the peak plus the checker's own rivals. It sent 25,050 calls a second, counting second tries at
another node: 2,637 launches, 1,494 deletes, 18,046 shows and 2,466 listings among them. Deletes fell short
of the peak's 2,000.

A seeded schedule, which is not in the repository, worked the lab's controls on each machine. A fault lasted
2 to 15 s, and a group's faults were planned at least 25 s apart. It did not wait for a replica to recover.

| fault | at sites | at regions |
|---|---|---|
| The leader killed; frozen | 66; 53 | 13; 4 |
| Any one replica killed; frozen | 81; 63 | 8; 4 |
| A replica back with an empty disk; one from 10 s before | 72; 69 | 4; 6 |
| An index node killed alone; killed with the other; frozen | | 7; 22; 8 |
| An agent killed; frozen | 70; 62 | |

196 of the restarts counted as reboots. 15 sites were cut from 120 s to 180 s. About 235 more faults of
leaders were planned and skipped, as no leader could be identified in time.

## What the checker found

The sum of the 20 parts:

| check | checked | broken |
|---|---|---|
| nothing acknowledged is lost | 1,730,553 | 0 |
| nothing refused appears | 163,881 | 0 |
| one key has one effect | 51,186 | 0 |
| no quota is exceeded | 844,713 | 0 |
| 403 only when the quota is used up | 109 | 0 |
| no host is exceeded | 1,816,125 | 0 |
| nothing leaks (cut short) | 14,406 | 0 |
| each VM's history is linearizable | 834,293 | 0 |
| a VM's home never shows it with an age | 2,731,733 | 0 |
| each listing is true as of its age | 572,633 | **30,537** |
| every request gets a proper answer (its status only) | 8,979,905 | 0 |
| everything mends once the faults end | 10,300 | **20** |

The hypervisors' records of all 300 sites were then replayed together, against all parts' launches: 1,812,008
events of 834,293 VMs. No host or project was exceeded, no VM ran twice, every guest had a launch, and none
outlived its VM. The sums by project trust the machines' clocks, and compare with each project's highest limit.

| counted | |
|---|---|
| Answered 429; 503; 504 | 55,349; 644,482; 76,668 |
| Could not connect; no answer | 1,082,599; 20,476 |
| Took over 10 s, failures to connect included | 1,123,064 |
| Listings that named unavailable sites | 505,756 |
| At a cut site, for its own VMs: launches made; 503 | 3,959; 980 |
| The same: deletes done; shows answered; shows that got 503 | 4,188; 40,863; 329 |

## The violations

### A region's replica could not catch up: the system's fault

All 20 failures to mend are one thing, seen once by each part. Two of `region-01`'s five replicas came back
with empty disks, 138 s apart, and a third rebooted. The two never fetched the 8.9 MB snapshot. Five minutes
after the WAN was back, with the fleet idle by then, both still said `copying the log ...: at 0 of 9690`, and
had logged 25 and 27 times:

```
a snapshot failed and will be tried again: region-01/node-3 did not answer in time.
```

The tries were about 11.5 s apart. The likely cause is a deadline shorter than the transfer takes at 1% loss;
that is inferred from the log, not from the code. The third replica stayed at 9642 of 9690, the other two
stayed candidates, and reads of the region's quotas got 503. [The store](../docs/store.md) says that such a
replica recovers without an operator. Every other node was healthy at the end.

### Rows missing from listings: the check asks more than the manual states

All 30,537 break one rule: a row that some index showed 30 s earlier must be listed, even if its site is named
as unavailable. In each case the reply did name the site. Checked again against the ages of that site's other
rows on the page:

| the missing VM was launched | rows |
|---|---|
| Before the moment that the stated age vouches for | 0 |
| After it | 19,952 |
| Unknown: the page had no row of that site | 10,585 |

So no stated age was shown to be false. But some indexes were more than 30 s behind others for a site, from 40 s
into the load, before any cut, and a client could see a VM in one listing and not in a later one. The 30 s is
the checker's assumption; the lag is the system's, under overload. "Their VMs stay listed" holds only for rows
that the answering index already had. The check was not changed.

### Service collapsed, and 13 relays died

A minute in, the machines were 1-22% idle. Later the load average was near 45 on most, and the relays were late
by 200 ms or more at p99 on most of those that could report it.

- From 138 s, 13 of the 20 relays ended with `Too many open files`, at a limit of 20,000. That is a bug of the
  lab. It took down those machines' outgoing WAN traffic until they were started again, at 372 s. No node or
  agent crashed. The relays that lived held 9,000 to 16,000 files afterwards, and the restarted ones about
  4,300. Whether nodes dial too eagerly or relays keep dead connections was not traced.
- 1,064,435 of the failures to connect came from the three parts with the largest tenants. A tenant's load is
  sent by one process, which fell behind, and those parts logged thousands of errors from TLS connections that
  had closed. That is mostly the load generator's failure.
- `--watch` does not judge service, so its rules were applied afterwards, with the schedule's log. They excuse
  neither overload nor dead relays, and found 509,391 failures of service and 1,055,570 calls with no timely
  answer at a healthy node.
- From a site leader's death to the site's next acknowledged write took a median of 0.61 s, and over 1 s in 33
  of 101 cases, at worst 55 s. After a freeze it took 0.95 s, and over 1 s in 26 of 61, at worst 4.7 s. These
  are upper bounds, as they include the wait for a client to write.

## Not covered

- Service and time at the peak on machines with idle cores, and freshness after a heal. This load needs more
  than these 160 cores.
- Refilling quotas and hosts. Every part stopped at the dead region, after deleting its VMs and before it had
  read all its quotas back. Only the hypervisors' records speak for leaks across the whole fleet.
- Power cuts, five-replica sites, the peak's full ten minutes, and every "None" in the first table.
- Any commit after `dc9d204`. Changes to the store, the quota and the lab followed it. There was no second run.

## What followed

**The stuck region is fixed, and its cause was not the deadline.** Pieces of a snapshot are only 128 kB. With no leader, a
recovering replica asks its source for entries every heartbeat, and each answer carried a megabyte that it could not use yet. That
is about 3 MB/s on a link that carries 0.6, so each piece queued behind it for more than 10 s. Two attempts to reproduce it failed,
because a leader was still known when the download began. The third, on seven sites with the leader gone first, stayed stuck for
the 60 s that we watched, with the same log line; with the fix it recovered in 34 s. An answer now has at most 32 kB of entries, and
none if a snapshot is needed. The simulator could not have found this: its links have no bandwidth.

The collapse under overload, the relays' deaths and the lag between indexes are **not fixed**, and this check was not run again at
300 sites.
