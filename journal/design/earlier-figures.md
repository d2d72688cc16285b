# Figures from earlier commits

**Decision.** Figures that no longer describe the product are kept here, and not in the manual.

The manual gives only figures that describe the present product. These stood in it until 0.4.0, and are kept as they were written.
Later work changed much of what they measure.

## The directory

One run each on an AMD EPYC machine that was running other work. The commands are in
[experiments/directory_feed](../../experiments/directory_feed/README.md).

| | |
|---|---|
| Checking a token: cached; after a directory change; at first sight | 0.5 µs; 11 µs; 144 µs |
| One password hash (scrypt, N = 2^14, r = 8) | 56 ms; about 11 more in a node, which maps its 16 MiB afresh |
| Simulated, 300 sites in 15 regions: one change reaches every site | median 0.43 s, worst of ten 0.80 s |
| The same fleet: 100 writers add 5,000 projects, users and grants | 56 s, and at every site 0.7 s later |

## The lab

On a 32-core AMD EPYC virtual machine that was busy with other work, with Python 3.11.

The same traffic through the relay and through Linux's CUBIC with real packets dropped, at 1% loss, in
one run of 40 s (`unshare -Urn python -m experiments.relay.against_tcp --round-trip-ms 30`, and `250`).
Delays are one way, in ms:

| traffic on a connection | | 30 ms: TCP | relay | 250 ms: TCP | relay |
|---|---|---|---|---|---|
| 300 bytes, once a second | mean / p99.5 | 18 / 250 | 18 / 245 | 133 / 636 | 131 / 575 |
| 300 bytes, 100 times a second | mean / p99.5 | 17 / 60 | 18 / 70 | 182 / 727 | 174 / 522 |
| 60 kB, every 3 s | p50 / p95 | 116 / 225 | 105 / 173 | 972 / 2,537 | 876 / 2,341 |
| flat out | kB/s | 469 | 607 | 80 | 67 |

So the relay is within 10% of TCP on means and medians, and up to 30% off, mostly too kind, on tails and
on bulk throughput.

| | | command |
|---|---|---|
| Nine relays, 21,000 connections, 33,000 messages/s | 0.86 cores. Late by 0.4 ms at p50 and 0.8 ms at p99, in one run; never early. | `python -m experiments.relay.load --relays 9 --rate 33000 --seconds 5` |
| Starting 300 sites on 10 cores, before commit `3558bf8` | 76 s and 86 s, in two runs | `skerry lab up --sites 300 --loss 1` |
| Memory of an empty site's node there | 17 MB of its own and its share of the rest (PSS); 53 MB resident | |
| The demo on 2 cores, from a fresh clone | 33 s, installation included, in one run | `make demo` |

A relay runs at ordinary priority, in a session of its own, so it can be late when the machine has no idle core.
`skerry lab status` shows by how much, since it started; 200 ms stands for anything longer. A link takes two of a
relay's descriptors. A relay that has none left resets new connections and keeps the rest, and `status` counts them.

## Repairs

One run each, before commit `3558bf8`, on an idle lab of 30 sites (100 nodes and 30 agents) on one machine that had other work.

| command | seconds |
|---|---|
| `skerry rotate certificates` | 3.0 |
| `skerry rotate token-keys` | 4.0 |
| `skerry rotate authority` | 5.3 |
| `skerry restart` | 83 |

`pytest -m slow tests/operations` does each repair on real processes, most of them under a recorded load
whose history is checked. It also [interrupts them](interrupted-repairs.md) at exact steps.

## The store

On a 32-core AMD EPYC virtual machine, with mutual TLS and synced writes. The first four rows are three runs at `4d52bb5`; the rest
are from before `3558bf8`, on a slower and busy one. The commands are in [experiments/etcd](../../experiments/etcd/README.md) and
[experiments/storage](../../experiments/storage/README.md). A range covers all the runs of that command.

| | |
|---|---|
| An idle site's three replicas | 0.4% of a core |
| A site at 27 writes and 67 reads a second, with its load generator | 0.06 cores |
| The same load on etcd 3.4.16, in the same runs, without its clients | 0.25-0.26 cores |
| Write p99, and etcd's | 1.7-1.8 ms, and 2.8-3.3 ms |
| One site offered 8,000 writes a second | held in four runs of five, p99 113-212 ms; with about three runnable processes for each core it shed 18% |
| Longest wait for a write when the leader is killed, 20 trials | median 130 ms, worst 190 ms |
| The same when it is paused | median 800 ms, worst 887 ms |

| keys of 190 bytes | memory | compaction | slowest write meanwhile | restart |
|---|---|---|---|---|
| 60,000 | 34-37 MB | 0.1 s | 3-7 ms | 0.1 s |
| 600,000 | 267-303 MB | 0.5-1.0 s | 15-83 ms | 1.2-1.7 s |

A follower that installs a snapshot sorts its keys on the event loop, so it pauses for up to about as long as a
restart takes.

## The simulator

One run each, while release 0.4.0 was being finished:

| Command | Result |
|---|---|
| `python -m simulation --seeds 54000000:54006000` | None of 4,740 `store`, 1,200 `failover` and 60 `fleet` seeds failed. |
| `python -m simulation --scenario fleet --seeds 55000000:55000300` | None of 300 failed. |
| `python -m simulation.planted` | All 45 planted bugs were caught. |
| `verification/recovery/run` | Nine searches, of 15 million states in all, found no violation. Each of the 16 variants that need no `--large` found one. |

At `5c452f6`:

| command | seeds | failed |
|---|---|---|
| `python -m simulation --seeds 10400000:10500000` | 79,000 `store`, 20,000 `failover`, 1,000 `fleet` | 0 |
| `python -m simulation --scenario fleet --seeds 9960000:9964000` | 4,000 `fleet` | 0 |

With repairs among the faults, `fleet` seeds 3000 to 3399 at `8b235bd` had two failures, and seeds 4000 to 4299 just before
`fc308bc` had none. Both failed with *no quota is exceeded*. A restored
site returns its quota rights before its agents have reported the guests that its backup does not know.

### Planted bugs

Each wraps one function from outside the product (`simulation/planted/`), and counts as caught only
by a promise that it should break. All 26 are caught; the seed is the first that did, at `0d40103`.

| bug | seed | broken promise |
|---|---|---|
| `acknowledge_before_the_sync` | 3 | a commit is synced on a majority |
| `commit_on_the_leaders_own_sync` | 3 | a commit is synced on a majority |
| `read_without_confirming_leadership` | 6 | reads are linearizable |
| `read_before_applying_the_read_index` | 0 | reads are linearizable |
| `vote_for_a_shorter_log` | 1 | nothing committed is lost |
| `vote_on_an_empty_disk` | 1 | nothing committed is lost |
| `trust_a_disk_after_a_reboot` | 165 | nothing committed is lost |
| `recover_without_copying_the_log` | 11 | nothing committed is lost |
| `count_what_an_earlier_incarnation_said` | 18 | a commit is synced on a majority |
| `keep_speculative_writes_after_stepping_down` | 6 | transactions are serial |
| `run_a_repeated_request_again` | 1 | one request has one effect |
| `run_a_request_older_than_the_remembered_ids` | 27 | one request has one effect |
| `refuse_a_write_that_may_still_land` | 1 | nothing refused appears |
| `merge_a_snapshot_into_the_old_state` | 5 | replicas are equal |
| `reclaim_rights_on_a_timer` | 0 | no quota is exceeded |
| `enforce_a_lowered_limit_before_the_recall` | 0 | no quota is exceeded |
| `answer_403_when_the_ledger_is_silent` | 3 | 403 means that the quota is used up |
| `keep_the_quota_that_a_resize_frees` | 11 | 403 means that the quota is used up |
| `release_a_claim_twice` | 1 | the books balance |
| `free_a_claim_before_its_guest_is_gone` | 0 | every guest has its claim |
| `place_a_server_as_if_it_had_one_core` | 0 | no host is exceeded |
| `ignore_the_idempotency_key` | 3 | one key has one effect |
| `answer_404_when_the_home_is_silent` | 2 | a 404 is never a guess |
| `understate_an_age` | 0 | ages are true |
| `leave_an_unavailable_site_unnamed` | 1 | ages are true |
| `forget_the_writes_that_an_endpoint_forwarded` | 4 | a client sees what it just did |

Three more let a call land after its 504, and are caught by *an abandoned call undoes nothing*;
[the journal](deadlines.md#what-catches-it-now) lists them.
`answer_409_when_a_site_is_silent` and `give_up_after_the_nearest_site` are caught by *409 means that no site has room*.
`bound_a_batch_only_by_its_count` is caught by a flood, and two bugs in restores by *server groups hold* and
*every guest has its claim* (`simulation/planted/in_repairs.py`).

`read_at_a_worker_without_a_quorum` is caught by *reads are linearizable*, and `keep_a_forwarded_write_to_one_worker`
by *a client sees what it just did*.

Four more are in the repairs. The seeds are those at `91d70fd`.

| bug | seed | broken promise |
|---|---|---|
| `vouch_without_leaping_to_a_new_term` | 7 | one leader a term |
| `keep_a_history_that_a_vouch_gave_up` | 80 | progress once faults stop |
| `vouch_for_less_than_the_others_hold` | 799 | nothing committed is lost |
| `keep_a_removed_voter_from_standing` | 14 | a live majority has a leader |

### The recovery model

`verification/recovery/recovery.pml` is Raft with the store's rules for a replica that comes back.
It checks that a term has one leader, that no committed entry is lost unless a forgetful replica was vouched for, and that
the others can elect a leader whichever machine fails during a change of members. `mark.pml` checks that a
disk which the boot mark vouches for has forgotten nothing. Any crash may empty the disk. Every
search below is exhaustive, with replicas folded by symmetry, and finds no violation.

| replicas | elections | entries | crashes | also | states |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 2 | restarts, reboots, old disks, lost replies | 1,933,636 |
| 3 | 3 | 2 | 1 | the same, snapshots, requests from dead senders | 608,192 |
| 3 | 2 | 1 | 2 | old disks, power cuts of the whole group | 2,287,621 |
| 3 | 3 | 1 | 2 | a vouch, which counts as an election | 271,371 |
| 3 | 4 | 2 | 1 | a vouch, restarts, reboots, old disks, snapshots | 1,676,115 |
| 3 to 4 | 2 | 3 | 1 | changes of members | 2,543,211 |
| 4 to 3 | 2 | 2 | 1 | changes of members, old disks, snapshots | 994,288 |
| 5 | 2 | 1 | 1 | restarts, reboots, old disks, lost replies, snapshots | 1,858,744 |
| 5 (`--large`) | 2 | 2 | 1 | the same | 23,161,496 |
| 5 (`--large`) | 2 | 1 | 2 | | 18,780,384 |
| 3 to 4 (`--large`) | 2 | 3 | 1 | changes of members, and all of the five-replica list | 35,413,325 |
| the mark | | 4 writes | 4 starts | two backups, swapped in at will | 3,135,068 |

The `--large` figures are from before vouching was modelled, when only voters stood for election.

Seventeen variants each take one rule away, and each ends in a violation.
[The journal](recovery-model.md) lists them.

## Listings

On real processes a page of the peak's mix costs 1.4 and 1.6 ms of CPU, endpoint and index together: two runs of
`python -m experiments.listing.on_and_off --seconds 50` in a lab of 20 sites with 1% loss, on the same machine.

What one index node spends on finding and packing a page of 100, without rendering it, from one run of
`python -m experiments.listing.page_cost`. The index takes 260 MB, and a rendered page about 9 kB on the wire.

| Page | First time | Afterwards |
|---|---|---|
| Project of 200 servers | 0.3 ms | 0.1 ms |
| Project of 44,000: first page, or a deep one | 0.2 ms | 0.1 ms |
| The same, sorted by name | 139 ms | 0.1 ms |
| The same, one name / a pattern / a rare status | 18 / 6 / 6 ms | 1 / 3 / 6 ms |
| The same, one host | 34 ms | 34 ms |
| Every project: first page / a deep one | 739 / 0.1 ms | 0.1 ms |
| Every project, one name | 129 ms | 6 ms |

An unfiltered page costs the same in any project. A filter that matches little reads the whole
project, in turns of a few milliseconds (3.5 ms at most here), so that the node's other work goes
on. The longest single stall is loading a whole site: 29 ms for 18,500 servers.

## The chaos runs of 0.5.0 and 0.6.0

Five runs of the campaign on 0.6.0, before its last fixes, had 1,598,399 calls and 160 faults, with no loss, passed limit or wrong answer. **None was clean.** Four had under 8% of their CPU idle,
and 3, 6, 42 and 440 calls that failed or named a site with no excuse. The fifth was 45% idle and had five, of which four had [a cause that is mended](../bugs/new-leader-blamed-a-healthy-site.md).
Of [six smaller runs](../bugs/late-launch-named-no-cause.md), also before the last fixes, one was clean and none had a wrong answer.

The rest is of 0.5.0, whose check excused more. Each is one run on new seeds, on 8-core virtual machines with 1% loss, with keys and polls. The campaign ran eight labs of six sites, one to a machine,
with five minutes of faults each. Four had a load of the family too, and six a cut site and an unbuilt one. The other lab had those two and 12 more sites over seven machines, and the stated load beside `tight`.
Six of its machines lost power, froze or were partitioned, alone and together.

| | The campaign | Power cuts |
|---|---|---|
| Calls; faults | 3,038,313; 296 | 512,374; 10 |
| Writes lost, limits exceeded, histories not linearizable, ages untrue, changes that a poller missed | 0 | 0 |
| Calls that failed or named a healthy site, with no fault to excuse them | 0 | Not judged |
| Writes resumed after a leader was killed, at worst | 0.33 s, of 80 | |
| After a leader was frozen | 1.17 s, of 47 | |

`verification/one_machine`, with 40 sites on 32 cores and 21% of the CPU idle, found no violation in 1,697,259 calls and 74 faults. It
[failed on this machine when that was busier](check-of-0.5.0.md#the-large-lab), with calls that were refused and none that was wrong.

## Listings in simulation

The table is simulated, with the product's listing and network code under the peak load, round trips of 20-250 ms and 1%
loss. Latency and age are the network's alone. CPU time is real, on an overloaded 32-core AMD EPYC, where the same work
varied by up to twice. Each column is one run of `python -m experiments.listing.compare full --no-probes`, with
`--base 0.1 --seconds 12 --seed 53` and with `--sites 1000 --base 0.01 --seconds 3 --seed 57`.

| | 300 sites | 1,000 sites |
|---|---|---|
| First page, p50 / p99 | 27 / 77 ms | 41 / 112 ms |
| Age, p50 / p99 / greatest | 807 / 1,375 / 1,989 ms | 955 / 1,388 / 1,585 ms |
| Cores: idle / changes alone / with the pages | 0.6 / 3.6 / 7.5 | 2.2 / 11.7 / 27.8 |
| WAN traffic for each site: changes alone / with the pages | 294 / 618 kbit/s | 278 / 567 kbit/s |

At 100 sites a full page of 100 takes 7.2 kB of the WAN, and one of 1,000 takes 62 kB and a median of 121 ms
(`python -m experiments.listing.page_wire --seed 62`).

| Case | Oldest rows | Command |
|---|---|---|
| One or both of a region's index nodes are killed or frozen, among 72 simulated sites | 3.0 s | `python -m experiments.listing.takeover 54` |
| A tenant launches 4,000 or 15,000 similar servers with 30 metadata keys, on six real sites with 1% loss, two runs | Its own 3.4 or 4.0 s; another tenant's 1.1 s | `python benchmarks/burst.py 4000 15000`, in the lab that it names |
| It launches 4,000 with no two values alike, simulated | Its own 10 s; another's 1.2 s | `python -m experiments.listing.burst 4000 --distinct --seed 72` |
| Every tenant launches at once, 93,000 servers in 7.3 s at 40 simulated sites | 3.9 s | `python -m experiments.listing.fill --seed 71` |

An unfiltered page costs an index node the same in any project. A filter that matches little reads the whole project, in
slices of a millisecond. A new order is built at its first use and brought up to date when it is read, and a node keeps
three for each project. `python -m experiments.listing.page_cost` measures each kind.

## The store beside etcd

These figures were measured with the store's tables in Python, and not repeated with the native module. They are from
32-core AMD EPYC virtual machines, with mutual TLS and synced writes. [experiments/etcd](../../experiments/etcd/README.md)
and [experiments/storage](../../experiments/storage/README.md) have the commands, and a range covers all runs.

| | Skerry | etcd 3.4.16 |
|---|---|---|
| Cores for a site at 27 writes and 67 reads a second, three runs | 0.06, with its load generator | 0.25-0.26 |
| Write p99 in those runs | 1.7-1.8 ms | 2.8-3.3 ms |
| Longest wait for a write when the leader is killed; paused (worst of 20) | 190 ms; 887 ms | |
| Memory and restart time with 600,000 keys of 190 bytes | 267-303 MB, 1.2-1.7 s | |
