# The check of 0.7.0

**Decision.** Clients of real processes are recorded while nodes fail under load. A checker that shares no code with Skerry then judges the
record against the promises. The check runs again after the fixes.

**Result.** No run of five checks is known to have lost a change that Skerry promises to keep, or passed a host's room or a quota. The first check found wrong rows in a restored site's listing,
[the second](#the-second-check) found refusals, [the third](#the-third-check) found a revoked token that still worked, and [the fourth](#the-fourth-check) found a stale read after a region's death. All are mended but the cases that the README lists as known issues.
[The fifth](#the-fifth-check) found a crash, stale reads of the directory and of a restored site's server, and servers that showed their power on a silent host. Its table has the state of each.
The runs were small and short, so rarer faults may remain.

## The first check

Twelve runs had 479,225 calls and 191 faults. None lost an acknowledged change that it promised to keep, or exceeded a host or a quota.
One run gave wrong answers, in a restored site's listing, and tracing them showed a second fault in the same lines. Both are mended. **The last run was not clean:** it had 12 refusals that came late. `skerry lab chaos` found
no violation in 165,891 more calls and 14 faults. The runs were short and had little idle CPU, and they restored only 13 groups, so rarer faults may remain.

### The problem

Restores, keys with no site, the confirmation of directory changes and lists at a cut site were all rebuilt, and their tests were written with them.
`skerry lab chaos` restores nothing. The outside checker did, but it skipped every server that a restore had touched, and it always sent
`freshness=true`, so it never saw what a stock client sees.

### The method

Each run is a lab of six sites and two regions on four cores, with fake hosts and no packet loss. About 200 clients in nine projects launch, change,
list, poll and delete, and up to two faults are in force at once. The checker searches for an order that explains each server's history, and
compares quota answers with what was certainly or possibly in use. Every refusal needs a fault that explains it. The checker is not part of this repository.

| New promise | What the clients do | What must hold | Checked |
|---|---|---|---|
| A restore adopts running servers and their keys. | They go on reading and editing, and repeat the keys of living servers. | A server that ran before the restore never gets 404, keeps each edit that is 3 s older than the restore, and its key gives the same id. | 75 servers, of which the backup lacked at least 10; 131 repeats |
| No partial list passes for whole. | They list with no `freshness`, mostly at a cut site. | A 200 has every server that is 5 s older than its site's silence. | 8,153 lists, 795 with a silent site; 484 more were refused |
| A key with no site makes one server. | They race and repeat it through any site. | There is one id. | 1,548 keys |
| A confirmed directory change survives a restore. | They make, edit and delete users and projects. | A connected site shows each confirmed change after 5 s, whatever was restored. The same now goes for reserves. | 6,878 reads; 21 changes between a region's backup and its restore |
| A dead host's servers show what is not known. | They read while an agent is dead or frozen for 32 s. | From 22 s on, the power state is 0 and `host_status` is `UNKNOWN`. A live host's never is. | 153 reads of dead hosts' servers |

To show that these checks can fail, we spoiled real records in nine ways, at least one for each promise. The checker found all nine.
It also found all 20 older ways, after all but the last of the changes to it that are listed below.

### The runs

Each had a new seed, and ran on the latest commit. "Idle" is the median share of the four cores. Other work on the machine took most of the rest.

| Faults | Seed | Commit | Seconds | Calls | Faults | Idle | Found |
|---|---|---|---|---|---|---|---|
| Nodes, disks and cuts, without the new checks | 170246 | 9da3431 | 90 | 36,489 | 19 | 7% | Nothing |
| Restores of sites | 959591 | 440bfcd | 100 | 43,040 | 16 | 10% | **Nine wrong rows** |
| Restores of regions | 83731 | 1efaaa8 | 100 | 44,151 | 13 | 0% | Nothing |
| Cuts and dead hosts | 837557 | 01fa821 | 100 | 35,247 | 10 | 1% | Nothing |
| Fences, drains and restores | 576020 | 2db6e1d | 100 | 43,675 | 7 | 2% | Nothing |
| Fences, drains and dead hosts | 12056 | a8c7aaa | 100 | 45,781 | 10 | 4% | Nothing |
| Index nodes and cuts | 156381 | 10b73a3 | 100 | 40,921 | 18 | 30% | Nothing |
| Rotations, backups and hand-overs | 984547 | 7b91c39 | 100 | 46,454 | 41 | 33% | Nothing |
| Crowds and their workers | 787401 | 4012a82 | 100 | 47,377 | 27 | 33% | Nothing |
| Fences, drains and restores | 541058 | 53c3c53 | 90 | 41,668 | 10 | 5% | Nothing |
| Restores of both kinds, after the fixes | 527500 | ca5001b | 50 | 30,217 | 5 | 35% | Nothing |
| Nodes, disks and cuts, after the fixes | 880210 | 1471782 | 50 | 24,205 | 15 | 57% | **Twelve late refusals** |

The run of `skerry lab chaos` had seed 702781, commit 4012a82, six sites with 1% loss, 150 s of faults, and 2% of its CPU idle. All 18 of its checks held.

Although CPU was short, no call of the runs in the table got 429, and every 503 or 504 but those 12 had a fault that explains it. A restored region's 503 often named healthy
sites too, as those that it had yet to hear.

### What was wrong

**A restored site's own rows passed for current.** Until its hosts were heard, a list with `freshness=true` named the site, but showed its backup's rows
as ACTIVE with an age of 0. The record had nine such rows. A host could still bring back later edits, so that age was too small. The rows now read `UNKNOWN`, and are ten years
old, like saved rows that may lack their last minutes.

**A page could lack an adopted server and name no site.** The node asked whether hosts were unheard only after it had made the page. If the last host was heard in between,
the backup's rows went out as a whole list, even to a stock client. No run showed this. We found it by reading, and a test with a slow search got an empty 200.
The node now asks before it reads, too. `tests/listing/test_restored_sites.py` fails for both faults without the fix.

We also guessed that an index which restarts would pull the backup's rows from such a site. A trial in the simulator did not show that.

**Since mended: a region refused for too long after its machines rebooted together.** In the last run, all three rebooted, and one was killed 5 s after they were back. Keyed launches with no site, and
launches into affinity groups, got 503 until at least 13 s after the reboot, though every site had a majority and 57% of the CPU was idle. The check excuses 10 s. The message also says that the region
"was restored", and names every site. No answer was wrong. Each leader of the region waits 9 s before it asks the sites, to outwait older requests. The last refusal came 8.7 s after the kill, which fits a new leader
beginning that wait again, but we did not confirm that the killed node was the leader. `tests/compute/test_rebooted_regions.py` showed in the simulator that a new leader did so, and now passes.

### What looked wrong, and is allowed

The checker first reported each of these. We traced it, changed the checker for that case alone, and judged the same record again.

| Report | Cause |
|---|---|
| A key with no site made two servers. | The second call had another body and entered at another site. A region's claim covers one body, and a key belongs to a site, as in 0.6.0. |
| A true repeat got 409, three times. | That other body had used the key at the site where the repeat entered. The manual did not say so, and now does. To refuse the other body everywhere would be safer, but would change a documented rule. |
| An affinity group was at two sites. | Its only member at the first site had failed to boot, as its host was fenced. Such a server is on no host and can only be deleted, so the group was free to move. This may be what an earlier run of 0.6.0 saw. |
| A project's use was one core too high. | A fence had failed a resize. It holds the larger size until its host says which size it has. |
| A limit of 10 read as 11, once, just after a site's restore. | The restored site had been charged for its servers. That counts as a lowered limit, and the reply had the 10 in `Skerry-Pending-Limits`. A stock client does not show that header. |
| Polls got 503. | A restore of one region and a failed node of the other took out most of the witnesses. |

A guest also ran twice after its host was fenced and evacuated while its agent was only frozen, which the guarantees allow.

### Promises held, broken and not checked

We listed 204 promises from the project's requirements and its manual. The runs checked 72 of them, in whole or in part. Three were broken and are mended: that a result says how old it is, that a named site's rows read
`UNKNOWN`, and that no partial list passes for whole. One, that all mends within 10 s of a fault's end, was missed by those 12 refusals. The other 68 held. The remaining 132 were not checked here. They cover real guests and their filters, stolen keys,
wrong clocks, upgrades, stored formats, vouches, replaced machines, a host's identity, stock clients, monitoring, most limits of the API, and the scale of 300 sites.
Server histories that a restore or a fence touched are judged only for presence, key and description. A quota that is passed after a site's restore is only noted, and none was.

Several promises are weaker than in 0.6.0, and [the changelog](../../changelog/0.7.0/README.md) has each. Two cost more than was planned. A cut site whose agents are all down only reads, even if
it has not restarted. A region also stops making quota rights after most of its machines reboot together, and not only after a vouch.

### The checks that changed with the code

We read every change since 0.6.0 to the chaos check, the bench, the simulator, `verification/` and the table of waits. Two excuses in the simulator were wider than adoption needs:

- A server that any restore had once changed could come back after a later delete. It may now come back only if its site has had no record of it since going back.
- Such a server took no room during any later delete. Now that holds only if the backup itself was deleting it.

Fleet seeds 0 to 199 pass with both narrowed. Six planted bugs that had moved with the code are all still caught. The other changes are as strict as before, or follow a cost in the changelog.

## The second check

Seven runs made 469,936 calls about servers and the directory, and more about networks, images and usage. None lost a change or gave a wrong answer.
Only two were clean. Each had four cores, and the first five shared those with other work.

The recorder gained a tenant that races for groups, rules, networks, ports, floating addresses and image quota, and compares downloads with uploads. It also
compares usage reports with each server's history, looks for deletes that a restore undid, and edits fast enough that followers send batches (at least 16,541 writes in one run).
It lost two excuses: silent witnesses, and a key that another body had used. We spoiled a record in 15 new ways, and the checker saw each.

| Faults | Seed | Calls | Idle | Found |
|---|---|---|---|---|
| Restores of regions, without the new checks | 405423 | 47,410 | 14% | Nothing |
| Restores of sites | 76414 | 36,756 | 11% | 35 refused polls |
| Leaders, with batches | 122013 | 72,012 | 15% | Two refused calls about networks |
| `skerry lab chaos` | 809196 | 145,029 | 2% | It could not end, and 19 refusals had no excuse. |
| Fences and drains | 886213 | 37,805 | 1% | One refused port |
| Leaders, with batches, after the fixes | 122013 | 92,853 | 58% | Nothing |
| Sick links and slow nodes over real TCP, after the fixes | 110222 | 38,071 | 47% | 25 refused polls |

**Mended: a site's frozen or departing leader failed calls about networks.** Those calls had no hedge, and a leader that had handed over gave its own
failure as the site's answer. A hedge alone did not mend every case. Any hedged call whose round ended at the frozen leader never began another round.
Three tests of `tests/networks/test_lost_leaders.py` failed before these fixes.

**Mended: `skerry lab chaos` could not end.** Its tenant of networks listed with `complete=true` while the spare site was cut. Nothing was then deleted, so 7,673 guests
counted as leaks. Plain lists failed too, as one that finds no port is refused while any site is silent. So did `freshness=true`, against the manual.
That now names the silent sites, and the audit requires that its tenant uses none of them.

**[Mended](polls-without-witnesses.md#a-restored-sites-marks): polls after a restore.** A site with an index node was cut as another site's restore ended, and polls got 503 for 12 s. A restored site marked every index node as untold for 13 s,
and a marked node needs all of its peers. The simulator refused polls in that case, but not if the cut came 20 s later or spared the index nodes (`tests/listing/test_polls_after_a_restore.py`).

**[Mended](../bugs/narrow-path-stopped-listings.md): polls while an index node's site drops large packets.** Healthy sites' polls got 503 after 6 s. The cases that we read fell within that fault.

**Not explained.** The five of the chaos run's 19 refusals that we read were launches that did not gather their rights in time. The refused port waited 7 s while its
project raced at its limit. Both runs had almost no idle CPU, where refusals are allowed, but we did not show that this was the cause.

**Not checked:** fences through a BMC, a region's reboot while a site is cut, snapshots, servers with stored ports, upgrades, and networks or images across a region's restore.

These promises are weaker than at the first check, and the changelog has each.

- New rights, key claims and affinity pins need two trustees in reach, and one more round trip.
- A site that is restored in a cut lets nobody in, not even `admin`, unless the restoring machine reaches the regions.
- A poll's `Date` is safe only while most sites' clocks agree. In a split fleet, only the side with most sites answers polls.
- A token that an unconfirmed change has ended gets 503, not 401.
- A cut site's plain lists of hosts get 503. So does a list of ports while a site that holds some is silent.
- A launch gets 409 if only a host whose agent is restarting has room.

### Two listings of the last runs

**Mended: a plain listing lacked a server that was 18 s old** (grey faults, 356503). Two sites, each with an index node, were cut off together for 22 s. Those nodes heard each other, so
neither took itself to be away. A quarter of a second after the heal, an endpoint of the larger side asked one of them, and was given its old rows as the last known.
An index now tells a site that it has not heard within 7 s to doubt its old copies, while any peer is silent or has later rows. An index that lacks half of the sites sends other sites'
endpoints on, and an endpoint takes each site's newest rows from all the answers. Two tests of `tests/listing/test_split_fleets.py` failed before. The doubt is not kept for longer, as one dead
index node and one dead site would then stop the lists of every site that had ever been cut.

**The checker was wrong: a listing by name was out of order** (139699). The recorded pages are in order. Two launches had used one name, and the checker renames the second in its own
copy of the record before it compares. It now compares the names that were sent, and finds no listing out of order in the same record.

### Refusals of the last runs

**Mended: two 409s and a 503 for ports and floating addresses** (732478, 598937 and 581686). They have [an entry](../bugs/quota-on-its-way-called-used.md). With the fix, none of the three seeds gave such an answer, and two held.
598937 shared its cores with other work, and had seven 429s at 7% idle. It also had one 503 at a cut site for a token whose ending was not confirmed there, which the changelog allows and the checker does not.

**Five refusals at 2% idle** (`lab chaos`, 508740). None was a wrong answer, and no promise of time holds without idle cores.

| Refusals | What the logs show |
|---|---|
| Two reads named a site whose leader had been killed. | It had a new leader within a second. In the call that was logged, both further attempts went through one relay, whose site was cut just then. A process that runs late shuns no silent relay, which is probably why it tried no other. |
| One launch got 504. | Its site's leader ran 157 ms late, and handed over during the call. |
| Two launches got 503, as a site that held rights "did not answer". | That site had lost a node, and the asking site's leader handed over meanwhile. We did not find why its answer was missed. |

### Two more findings

Eight more runs used `64e4e0f`, each on four cores. Those with cuts and with batches held.

| Faults (seed) | Finding |
|---|---|
| A region and its trustees (139699) | 168 calls were refused by a region that was still recovering, with at most one site away. They have since been [traced](../bugs/region-that-went-back-still-waits.md). |
| All kinds (581686) | A poll got 503 while one index node was paused and another's site was cut. That is [mended](../bugs/poll-began-again-after-a-silent-region.md). |

## The third check

The checker of the first two checks was not kept. Its additions were written again, on top of the one that had checked 0.6.0, and from the manual. That checker is not part of this repository either.
A run has four to six sites and about a minute of faults, of which two or three may be in force at once. It goes on until each of its kinds of fault has been dealt.

### The promises, and what was checked

The counts are of 25 of the runs.

| Promise | What must hold | Checked |
|---|---|---|
| The five guarantees | As in the first check: each server's history has an order, no quota or host is passed, each age is true, a poller misses nothing, and each refusal has a fault that explains it. | Every call |
| A busy site's writes are as safe as a quiet one's. | The same, while workers rehearse them. A worker is killed, one is frozen, and then the leader fails. | 832 scripts replayed and 268 dropped |
| A site resumes by itself with a replica dead. | It serves within 10 s of a clean reboot, a power cut, or one with an old disk, and has lost nothing. | 1,080 changes at such sites |
| A fence ends the wait for a host. | A dead host's servers show no power. After its fence, deletes finish, and an evacuation leaves it empty. | 4 dead hosts; 175 reads |
| A restored site adopts its servers. | One that ran never gets 404, and keeps its edits and its key. A deleted one stays gone. | 235 servers; 45 repeats |
| A confirmed change outlasts a move or restore of its home. | Each project, rule and set reads as its last confirmed change, 5 s later at any connected site. A name that two sites race for is given once. | 35,052 reads, 2,535 across a move or restore |
| A revocation holds everywhere within 5 s. | No connected site takes the token after that. | Each revocation, up to seven times |
| No address is given twice, and a 409 is true. | Ports and servers at every site race for 29 addresses, 22 ports and 5 floating addresses. None is lost or comes back. | 8,488 addresses, 4,668 from another site; 1,639 409s |
| Usage is exact. | A server that ran has lines with no hole or overlap, for the flavors that it showed, up to its delete. The totals are their sum. | 1,634 reports; 4,980 times for a restored server |
| No partial list passes for whole. | A stock client's list has every server that is 5 s older than its site's silence. | 8,140 lists, 867 with a silent site |
| A set keeps its count. | No site has too many. A roll has at most one down, a deleted member is replaced within 5 s, and every site ends as its set says. A set that lacks quota holds exactly its quota. | 20,719 counts, 3,254 in a roll and 298 after a delete in a cut |

We spoiled real records in 32 new ways and the 20 older ones, and the checker found each. One spoiler was faulty at first. Three needed a record with no restore of a site,
as after one the checker does not judge a project's use, a passed quota or a 409 for room.

**Not checked here:** real guests and their packets, fences through a BMC, vouches, replaced machines, upgrades, stolen keys, wrong clocks, snapshots, and the scale of 300 sites.
Nor were ports that move, launches near a site, room in a reserve, a set's stand-ins and failing rolls, or a re-homed region that some sites still reach.
No site was busy enough to rehearse its agents' reports. Only `skerry lab chaos` used images. The histories of servers at a site whose hosts were worked on are judged only for presence and description.

### The runs of the third check

The first eight runs shared their cores with other work, and had at most 7% idle. They made 295,439 calls with no wrong answer, and all had refusals, of which nearly all were 429s. The rest follow in order.
Most had four cores. All had the fixes for listings, and those from seed 205891 on had the fix for revocations. From 180186 on, most runs' clients paused 1.5 times as long, to leave some CPU idle.

| Faults | Seed | Calls | Idle | Found |
|---|---|---|---|---|
| Restores of regions | 480643 | 35,877 | 16% | Nothing |
| Workers | 926232 | 27,991 | 40% | Nothing, but no write was rehearsed. Clients now connect anew during a crowd. |
| Two regions lost and re-homed, and a balance | 914108 | 31,860 | 12% | Six refused polls, which are allowed |
| Dead, fenced, drained and failing hosts | 382411 | 35,072 | 16% | Nothing |
| Splits, flaps and slow nodes, over real TCP | 79798 | 27,045 | 32% | Nothing |
| Reboots with a replica dead | 135738 | 30,269 | 18% | Nothing |
| Index nodes and cuts | 180186 | 20,819 | 40% | **A revoked token worked twice.** |
| Cuts and restarts | 475286 | 21,431 | 35% | Nothing |
| Workers | 154272 | 28,873 | 24% | A fault of the checker |
| `skerry lab chaos` | 743133 | 81,461 | 7% | Nothing |
| Regions' nodes and disks | 205891 | 23,544 | 25% | Nothing |
| Hosts, and restores of sites | 568491 | 30,115 | 16% | A fault of the checker |
| Disks, majorities and power cuts | 414764 | 22,051 | 26% | Nothing |
| Deaf, lossy, thin and narrow links | 260832 | 22,141 | 9% | Nothing |
| Nodes, leaders and agents | 998348 | 26,035 | 43% | Nothing |
| Restores of sites | 706427 | 29,472 | 41% | Nothing |
| Rotations, backups and hand-overs | 190994 | 17,391 | 8% | **One 504** |
| Index nodes and cuts, again | 180186 | 21,151 | 37% | Nothing |
| Rotations, again | 190994 | 17,421 | 0% | Nothing |
| A region re-homed, a balance, and a region retired | 453428 | 23,923 | 0% | Nothing |
| `skerry lab chaos` | 924507 | 46,740 | 1% | **Ten listings refused or partial** |
| `skerry lab chaos`, with stranded calls in place of that run's cut | 625177 | 49,403 | 1% | Nothing |

### Each finding and its cause

| Finding | Cause | State |
|---|---|---|
| A revoked token worked after 9 s. | [Its home failed before another region had copied it.](../bugs/revocation-stayed-at-its-homes-sites.md) | Mended |
| The second check's refused poll, and 14 in a crowded run (308532) | [A poll began again after a silent region, and gave up on a notice too early.](../bugs/poll-began-again-after-a-silent-region.md) | Mended |
| Partial pages at a saturated site | [The index's answer aged while the site's own rows were loaded.](../bugs/full-endpoint-named-healthy-sites.md) | Mended |
| New ports got 503 while sites raced for the last addresses. | [They ran out of time](../bugs/overfilled-subnet.md), as the manual allows. The checker only counts these. | Open |
| Six polls got 503. | Five of six index nodes were lost within 4 s. The manual says that a far one takes over after 5 s. | Allowed |
| A project's edit got 504. | Calls between sites stalled for 2 s during a rotation of the authority, with about 5% of the CPU idle. We take the cause to be the new handshakes, but did not measure those. | Not promised without idle cores |
| Ten listings were refused, or named a site. | A leader was slowed to a tenth just as its cut healed. Its timers ran 1.4 s late, so it took 10 s to notice that and hand over. We read the five that the verdict shows. | Not promised without idle cores |
| A write waited 2 s after its leader died. | It was in a frozen worker, and got no answer. | The checker was wrong. |
| An affinity group was at two sites. | Its only member at the first had failed to boot, as in the first check. | The checker was wrong. |
| In a crowded run, 12 rows of one poll seemed older than it said. | The checker took the reply to have left within 0.3 s of its arrival. The rows were within their age of when the call was sent. | On crowded cores, the checker now assumes only that. |

Two of 267 new seeds of the simulator failed after these fixes. Neither had a wrong answer.

| Seed | Cause |
|---|---|
| `homes` 88212 | That world copies two entries a batch. One site was still catching up when the copies were compared, and had answered changes with 503 meanwhile. With batches that small, the audit now waits while each wait leaves fewer rows that differ. The seed fails at `0d1e2f69` without that change, and passes there with it. |
| `fleet` 88100 | A rename was refused after 13.4 s, at a node that shared one core with the whole fleet and had a slowed worker. By its deadline, it lay unread for 5.4 s, and the check excuses such waits only in the first 2 s. The fault was the node's, and is [mended](deadlines.md#a-request-that-lay-unread). |

## The last runs

Sixteen more runs used `d0542e9`, on a machine with at most 1% of its CPU idle. Pacing and snapshot downloads changed afterwards. Eleven held.

| Faults (seed) | Finding |
|---|---|
| `hosts` (230376), `regions` (75252), `care` (865505) | One call, one call and about a hundred were refused or late with no fault to excuse them. |
| `busy` (696902) | No worker prepared a write or was killed, so it did not check what it is for. |
| `nodes` (408105) | Five usage reports were judged wrong for one server. Its flavors were right, and its bill ended while its delete was in flight. A read 86 ms after that end, still before the 204, showed it alive. The checker was wrong. A bill ends when the delete's transaction runs, and reads show the delete only once it has committed. The checker now allows such a read only during the call that ended the bill. |

## The fourth check

The third check's additions were lost, and were written again from the manual. They are not part of this repository. Ten scenarios each run on three cores, with three to six sites,
and an eleventh is `skerry lab chaos`. Beside the clients of the five guarantees, every scenario has clients that edit the directory, end access in six ways, race for
ports and addresses, change two server sets, and list as a stock client does. We spoiled real records in 56 ways, and the checker found each.

| Scenario | Faults | Checked in all runs |
|---|---|---|
| `writes` | Workers are killed and frozen, and then the leader. | 1,717 prepared writes |
| `fences` | Hosts die, are fenced and evacuated, are drained, and fail their steps. | 61 deletes that waited for a fence |
| `resume` | Replicas reboot, also with an old disk, while one is dead. | 1,837 changes at resumed sites |
| `restores` | Sites are restored. | 227 servers that ran before, and 653 that were deleted |
| `homes`, `regions` | Regions are lost, re-homed, balanced, retired and restored. | 3,981 reads of the directory afterwards |
| `access` | The only region dies as it answers that somebody's access has ended. | 433 uses of such access, with those of `regions` |
| `nodes`, `links`, `grey` | Nodes, disks and indexes fail. Links are cut, split, lossy, thin and narrow. | With the rest, 7,700 ports and addresses, and 29,398 counts of sets |

A scenario's seed is the seed below plus its number. The 41 runs of the ten scenarios had 913,554 calls and 277 faults. From `abe0c177` on, clients of five or six sites paused 1.5 times as long, to leave CPU idle.

| Commit | Seed | Held | The other runs |
|---|---|---|---|
| `f7b76589` | 5100 | 8 of 11 | `access`: **ended access worked, and a read was stale.** `fences`: a fault of the checker. `writes`: no worker started, so the crowd was changed. |
| `dbd2b534` | 5200 | `writes` | |
| `e7b19dfd` | 6300 | 8 of 10 | `access`: **ended access worked.** `writes`: **healthy sites were named.** |
| `abe0c177` | 5100, 6300 | `access`, once in two | **Two reads were stale.** No ended access worked. |
| `abe0c177` | 7400 | 6 of 6 | |
| `229666f5` | 8500 | 11 of 11 | |
| `903cc188` | 9600 | `writes`, `links` | |

| Finding | Cause | State |
|---|---|---|
| Ended access worked, seven times. | [The only region died before every site had the change.](../bugs/revocation-stayed-at-its-homes-sites.md) | Mended |
| Healthy sites showed a project's old description for up to 13 s, three times. | [The only region died](../bugs/false-404-from-a-copy.md#a-site-held-the-change-and-did-not-show-it) before they had the edit, or knew that it was confirmed. | Mended at a site that has the edit. One that never gets it is a known issue. |
| `/limits` named two healthy sites. | [A read waited for only one unconfirmed change](shown-once-confirmed.md), and then met another. With two admins editing, 23 of 302 reads named sites or got 503. | Mended. None of 222 then did. |
| A project's use was one core too high, three times. | A fence had failed a resize, which holds the larger size until its host reports. | The checker was wrong, and the record then held. |

Two earlier trials showed faults of the checker alone. One crashed, and in the other the admin did not log in again after its region was retired.
Many runs had under 15% of their CPU idle, and no promise of time is judged then. That excused 46 refusals, of which 39 were 429s. A few new ports of an overfilled subnet got 503, which is a known issue.

**Not checked:** usage reports, real guests, fences through a BMC, vouches, replaced machines, retired sites, upgrades, stolen keys, wrong clocks, keys across a site's restore, a set's stand-ins,
and a re-homed region that some sites still reach. Only `skerry lab chaos` used images, routers and security groups.

### Tests that had changed

We also read the changes to existing tests and checkers from `b1fd8ea6` to `903cc188`. Six were weaker than they had to be, and were tightened.

| Change | What it let through | Now |
|---|---|---|
| The load's check of a resize | One refused read excused a resize that all later reads showed stuck. | Only the last read can put off the verdict. |
| A recall's limit rose from 130 marks to 300. | A restarted index node fetched the whole history twice. | It fetches it once, and the limit is 130. |
| A test of recalls stopped counting fetches. | Any number of them | They are bounded again. |
| The audit of homes waited for slow copies. | Servers were counted only after that wait. | They are counted before it. |
| A test upgraded sites before it read a restored quota class. | A class that came back only with that upgrade | The region must hold it first. |
| The simulator excused an image that had lost both keepers. | A failure to copy it again | The operator must also have given it up. |

Four stay looser, each by what the manual now says. A download's body may take 30 s more than its start. The first ending of access after sites fall silent may take 2 s more.
A site may refuse after it loses a replica and its witnesses within 2 s. The 404 for a project's tag may cost a round trip.

## The fifth check

Three earlier runs had left findings that nobody had traced.

| Run | Commit | Seed | Found |
|---|---|---|---|
| The fourth check's eleven scenarios | `cf6cbd63` | 91377 | Ten held. In `fences`, **a silent host's server showed its power, once.** That record is lost. |
| `verification/one_machine` | `6d76b2fa` | 760080400 | **328 violations:** 268 [needless 429s](needless-refusals.md), and 60 [polls that got 400](../bugs/polls-refused-in-doubt.md) |
| The same | `8ce12c95` | 760080400 | **49 violations** |

The fourth check's additions were lost too, and were written again from the manual. They are not part of this repository. Seven scenarios have the faults and clients that are described above.
Two more, `all` and `grey`, use the checker of 0.6.0 unchanged. We spoiled real records in 33 ways, at least one for each added check of an answer, and the checker found each.
One of those is a promise of time, and was found only once the record also said that the cores were idle.

The rule for hosts is stricter than the first check's. After 20.5 s of silence, each of a host's servers must show power state 0 and keep its status, whatever its site's leader does meanwhile.

### The runs of the fifth check

Two or three runs shared six cores. "Idle" is the median share of a run's cores. No promise of time is judged in the added scenarios while that share is under 15%.

| Commit | Scenario | Seed | Calls | Idle | Found |
|---|---|---|---|---|---|
| `8ce12c95` | `fences`, with only the checks of hosts added | 1, 91383, 91384 | 83,629 | 7 to 9% | All three failed, by faults of the checker. |
| | `fences` | 2, 3 | 65,651 | 13% | Nothing |
| | `fences` | 4 | 34,221 | 24% | **Power was shown after an election.** |
| | `fences`, with an election aimed at a silence from here on | 91383 | 33,942 | 26% | **The same,** and a site was held up. |
| | `access`, `resume` | 1 | 55,246 | 6%, 11% | Nothing |
| | `restores` | 1 | 29,033 | 8% | **One stale read** |
| | `regions` | 1 | 27,488 | 11% | **Two stale reads** |
| | `homes` | 1 | 33,084 | 20% | **Three nodes crashed.** |
| | `writes` | 1 | 86,439 | 56% | **One node crashed.** |
| | `writes`, with a longer crowd | 91389 | 29,910 | 17% | Nothing |
| `71f64217` | `all`, `grey` | 7007, 7008 | 59,060 | 27%, 29% | Nothing |
| | `homes`, `regions`; the source was updated in their last minute | 7001, 7002 | 60,001 | 24%, 34% | Nothing |
| `6fbb1207` | `restores`, `access`, `resume` | 7103 to 7105 | 82,528 | 18 to 35% | Nothing |
| | `fences` | 7100 | 32,257 | 39% | **Power was shown after an election.** |
| `a1dde513` with the fix for elections | `fences` | 4, 7100, 7200 | 95,566 | 10 to 13% | Nothing |
| | `fences` | 91383 | 30,183 | 8% | **One server showed its power.** |
| `b3bb6bb7` | `regions`, `writes` | 7302, 7306 | 52,279 | 17%, 30% | Nothing |
| That with the fix for stale reads | `regions` | 1 | 25,239 | 21% | Nothing |
| | `restores` | 1 | 26,558 | 23% | A fault of the checker |
| `416833aa` with both later fixes for hosts | `restores` | 1 | 27,499 | 27% | Nothing |
| | `fences` | 91383 | 33,408 | 29% | A fault of the checker. The record then held. |
| `15044eae` | `regions`, `access` | 7402, 7404 | 60,443 | 2%, 5% | Nothing |
| | `restores` | 7403 | 33,597 | 2% | **A server's read went back.** |

Clients went on calling the nodes that had crashed, so the closing checks of those two runs failed too, and say nothing.

| Finding | Cause | State |
|---|---|---|
| Sites' leaders crashed while a tenant raced for addresses. | A search for addresses began after all its waiters had been served. | Mended |
| A silent host's servers showed their power for up to 29 s. | [Each new leader counted the silence from zero.](../bugs/down-hosts-server-showed-its-power.md) We cannot say whether the lost record had this cause. | The four runs with the fix did not show it. |
| One server showed its power on a host that was down and fenced. | It was deleted in a move to a dead host, and its old host had removed its copy. By our reading, only servers with a claim on a host are marked. | Mended |
| A node answered a project's edit with 200, and then twice showed the old description. | A whole region had rebooted 4 s before. A node that had not heard of that answered without showing the change. | Mended |
| A connected site showed a project's old description after 10 s. | A later edit, which had got 504, hid the confirmed one from a site that had missed both. | Mended |
| As its restore ended, a site showed a server's older description with an age of 0, once. | [It showed the backup's row before it had heard the host.](../bugs/restored-site-showed-old-servers.md) In the simulator that read is stale, and no edit is lost. | Mended |

The checker was wrong in six ways. Each was mended for that case alone.

| Report | Cause |
|---|---|
| An admin's lists lacked servers. | The client had not sent `all_tenants`. |
| A frozen host was shown as down after 11 to 13 s. | A fence asks the agent, and marks a silent one at once. A last heartbeat may also be 2.2 s older than the fault. |
| A live host was shown as down, once. | Its fence was being lifted, and the guide says that it is then down until it has listed its guests. |
| A site refused for 12 s. | It lost its leader and half of its witnesses within 0.3 s, which the guarantees allow. |
| A quota could not be filled after a restore. | A move's old copy still held some, and the operator's removal of it came too late in the script. |
| Two launches got 403 with quota free. | A fence had failed a resize, which holds the larger size until its host reports. |

**Not checked:** all that the fourth check left out but keys across a restore, and also images, routers and security groups. `skerry lab chaos` was not among these runs.

### Tests that had changed since the fourth check

We read the changes to existing tests and checkers from `903cc188` to `15044eae`. The fix to the peak's digest makes it stricter about missed changes, and its two new tests fail without it.
Three tests now switch off or cut off the keepers to keep their old premise, and assert what they did before. One new case was too loose: a split index's test of notices was
expected to fail in any way, so a lost deletion would have passed for the 400 that it gets. Another test now checks that.

A read that a full group refuses now gets 429 in place of 503, even if another attempt is unanswered. That answer is true, since a member did refuse and a read does nothing.
But the chaos check excuses a 429 on crowded cores, so fewer violations after that change do not mean that more calls were served.

### After the fifth check's fixes

All nine scenarios held on `62c26782`, with seeds 7400 to 7408. They ran side by side, with 276,269 calls and 9 to 18% of their cores idle.
Two small fixes came later: a worker's cached answer after a lifted fence, and a lost region's edit of its heir's record, which `homes` seed 2499 found.

`verification/one_machine` still failed on that commit, with seed 760080400. Neither of these runs lost anything or gave a wrong answer, and both left 16% of 32 cores idle.

| | `8ce12c95` | `62c26782` |
|---|---|---|
| Unexcused refusals | 49 | **2,135** |
| Unexcused late answers | 0 | **1** |
| All 429s | 12,592 | 7,984 |

So [the rules against needless refusals](needless-refusals.md) did not make it clean, and one run each cannot show whether they help or harm. The check excuses a 429 while under 15% of the CPU is idle, and both runs kept crossing that line.
The five refusals that it printed were at one node of site-010, which had no fault and no worker at that time. We did not trace them, or sort the others.

On `d5c41933`, 120 of the 130 [outside scripts](#outside-scripts) held, and so did the nine changed copies. The copy that upgrades a site now also installs `wsproto`.
The tenth script freezes one region and a follower of another, and ignores any revocation that takes over 1.5 s. It gave no verdict twice, as the quickest took 2.3 s with one of the followers, against 1.8 on `22ae4e43`.
A copy that judges every revocation held: no token worked after its 204. We did not trace the longer wait.

## Whether the faults of 0.6.0 are closed

**Result.** Every outside script holds, itself or as a changed copy, and 1,000 new `fleet` seeds were clean. The 404 seeds before those found two faults of the product and two of the checks.
`verification/one_machine` and the bench at 30 sites were not run again, as they need a whole machine. Every run here had five cores of a busy one.

### New seeds

| Commit | `fleet` seeds | Result |
|---|---|---|
| `f7b76589` | The first 189 from 500000 | None failed. The run was stopped for [the fix of seed 88100](deadlines.md#a-request-that-lay-unread). |
| That commit with the fix | The first 404 from 501000 | Four failed: [a wrong age](../bugs/frozen-worker-aged-a-page.md#the-ages-of-named-sites), and [a needless refusal and two checks that asked too much](bugs-found-in-simulation.md#a-download-that-was-timed-to-its-end). |
| `4a5cfd19` | 502000 to 502999 | None failed. |

The second run had one failure in a hundred seeds, so rarer faults probably remain. Later commits, among them [a fix for reads](shown-once-confirmed.md#a-read-that-met-a-second-change), have not had a thousand.

### Outside scripts

Each of 130 scripts shows one fault of an earlier release on real processes. At `a72bd23d`, 120 held. One about a thin link gave no verdict for lack of CPU, and held alone at `87cfe963`.
The other nine expect behaviour that has changed on purpose. Each held as a copy with this change:

| Scripts | Change |
|---|---|
| Four that evacuate a fake host whose agent answers | They fence it with `--give-up-disks`. |
| A host that returns with a blank disk | The operator runs `host accept-disk`. |
| The last admin removes its own role | The operator runs `fleet admin`, and the new password must work. |
| Calls that succeed and do nothing | Its lists leave out the shared security groups and the external network. |
| An old leader lowers a limit | The old release is 0.6.0, as an upgrade from 0.4.0 is refused. |
| A lost region freezes its projects | The operator re-homes them first. Without that, five kinds of change still get 503. |

The outside recorder had found unexcused 503s under faults of hosts and restores on seed 634387. That seed held at `87cfe963`, with 42,990 calls.

### Each family's tests

We looked for each fault's test or its successor by name, and by the commit that removed the old one. None is expected to fail any more. Paths are under `tests/`.

| Fault | Tests | What remains as a limit in [the guarantees](../../docs/guarantees.md) |
|---|---|---|
| Doubtful hosts and disks | `compute/test_host_identity.py`, `agent/test_interrupted_steps.py` | Changed bytes; a clone that starts while its host is silent |
| Servers that are newer than a backup | `compute/test_adoption.py`, `compute/test_restored_groups.py` | A fenced host that never stopped |
| Replaced machines | `operations/test_revoked_nodes.py` | They return with a host that trusts them. |
| Mistaken vouches and disks that went back | `quota/test_mistaken_vouch.py`, `compute/test_restored_guests.py` | Every disk at a cut site goes back. |
| Deleted users after a restore | `operations/test_confirmed_changes.py`, `directory/test_ended_access.py` | A cut site honours ended access. |
| Stolen keys | `directory/test_stolen_keys.py` | A stolen site makes up quota, or guesses passwords. |
| Wrong clocks | `directory/test_wrong_dates.py` | |
| Keys with no site | `compute/test_key_repeats.py`, `compute/test_restored_claims.py` | A cut site refuses a new one. |
| Lists in a cut | `listing/test_absence.py`, `test_dead_sites.py`, `test_forgotten_contact.py`, `test_last_known.py` | What the other side has launched since |
| Markers | `listing/test_moved_markers.py` | A second walk by ids can get 400. |
| Polls, admins' lists, addresses, the fake driver and the audit trail | `listing/test_restores_in_a_cut.py`, `listing/test_own_writes.py`, `compute/test_overlapping_networks.py`, `node/test_enrolment.py`, `monitoring/test_audit_receipts.py` | The last second's requests that changed nothing |
| What real hosts hold, and dead hosts | `compute/test_real_hosts.py`, `compute/test_host_identity.py` | A silent panic |
| The last admin, and logouts | `operations/test_lost_admin.py`, `directory/test_revocations.py` | |
| Guests that reach each other | `agent/guard/test_filtering.py` | |

Memory snapshots, and retiring or fencing a machine that is only cut off, are limits too. The data of 0.6.0 is `operations/stored/release-d69bfba.zip`.
