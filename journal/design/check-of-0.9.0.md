# Checking 0.9.0 from outside

**Result.** The check of [replays, the gate and votes](#replays-the-gate-at-the-trustees-and-votes) found a loss, a false 404, ended access at a healed site, and four lesser faults.
The check of [hubs, pulled ports, the door and WireGuard](#hubs-pulled-ports-the-door-and-wireguard) found three losses and an exceeded quota at hubs of one, all now fixed.
The check of [volumes and live migration](#volumes-and-live-migration) found four losses and three wrong answers. All are fixed, but for one narrow case of an old disk.
In the earlier runs, none lost an acknowledged write, made a twin, passed a quota, gave a false 403, lacked an audit entry, understated an age, or honoured ended access for 5 s at a connected site.
Those runs found two faults of service, both now fixed, and one that is open. One run failed for a known bug of the checker. A model that wrote none of the checked code ran them.

- [An upgraded site heard no region of 0.8.0](../bugs/upgraded-site-heard-no-old-region.md). Fixed in `bd3bf616`.
- When 39 of 40 hosts fell silent, the last one's guests waited 15.8 s, where the manual said 8 s. The gate tried dead spares six at a time. Fixed in `bdd9b0a4`.
- **Open at `2206ce5d`:** if all hosts but one take 1.5 s a sync, they take turns at failing to keep an archive, and orders wait meanwhile. In the simulator that is 8.2 s with 40 hosts, again after each rest, and 17 s with 100.
  To see it, set `drive.sync_s = (1.5, 1.5)` on all but one host of `make_rack(100)`, and launch on that one. A host now offers again only once opening its archive is prompt, so only the first wait is left.

Every run had four cores whose median idle share was at most 7%, so none says anything about the promises of time. All of them came before the release's last fixes.

## `verification/record`

| Commit | Seed | Options | Calls | Verdict |
|---|---|---|---|---|
| `1e2af233` | 97914508 | `minority`, 3 sites, `--hosts 6 --hot 24` | 48,002 | Held |
| `8c165ed8`* | 971340294 | `all`, 4 sites, 3 regions, `--hosts 6 --hot 10` | 44,701 | Held |
| `04e2ed1e` | 403150678 | `disks`, 3 sites, `--replicas 5 --hot 12` | 27,384 | Held |
| `cc672f82` | 426849908 | `site_restore`, 3 sites, `--hosts 6 --hot 6` | 35,172 | Held |
| `2206ce5d` | 216127397 | `leaders`, 3 sites, `--hosts 6 --hot 40` | 42,181 | Held |
| `2206ce5d` | 498429942 | `full_disks`, 3 sites, `--hosts 6 --hot 8` | 29,156 | **Broken:** one "a guest runs twice" |

The last is [the checker's replay of a host's record](../bugs/checker-replays-a-hosts-record.md). The guest stopped on its old host 143 ms before it started on the new one, and a copy of the record
with each hypervisor's line taken once holds. The second and fifth runs also noted seven 503s of ports and floating addresses that no fault excuses, each after about 7 s. They were not traced.

\* With the C module of `1e2af233`, by mistake, so links confirmed no read by reflex.

## Bursts, pools and upgrades

A separate client, which is not in the repository, sent up to 24 launches at once to one node, and raced keyed repeats through others. One tenant wanted more than its quota. Another never did, so any 403 of its would be false.
Each 202 and 204 was then looked for in the audit files. Other clients ended access and tried the token at every node, and checked the ages of lists of servers and flavors.

| Commit | Seed | Run | Verdict |
|---|---|---|---|
| `1e2af233` | 89275231 | 24 kills, pauses, reboots and hand-overs | Held. Half of the receipts were of parties, and 47 replies had only a receipt. |
| `bd3bf616` | 247856740 | 39 faults, with cuts and power cuts | Held. One token worked for 10.6 s at a site that was cut for all but the last second of that. |
| `cc672f82` | 171035102 | Five replicas, up to four slow disks, and a dead leader | Held. Writes resumed within 7.7 s when a disk of 1.5 s had to vote. |
| `bd3bf616` | 43096251 | Pools: 6 sites, 3 regions, 33 faults | Held. Pooling was made to begin at 12 notes from one site for each depot. |
| `cc672f82` | 233225516 | The same, with 38 faults | Held |
| `dd775400` | 53479755 | An upgrade from 0.8.0 in steps, with old agents and frozen regions | Lost nothing, but **upgraded sites named healthy regions.** |
| `8c165ed8`* | 461421210 | Only lists of flavors, during such an upgrade | **Showed the same** in every list of an upgraded site. |
| `03935c12` and the fix | 59518136 | The same | Only a frozen region was named. |
| `04e2ed1e` | 544387805 | The loaded upgrade, in other steps | Held, and only a frozen region was named. |
| `dd775400` | 835177210 | Ended access with one or two of three regions down | Held |
| `8c165ed8`* | 336078506 | Ended access while sites and regions run different releases | Held, apart from the named regions |
| `bd3bf616` | 763008748 | The same, with old and new regions down | Held |
| `04e2ed1e` | 159503113 | Ended access in a grid of ten regions, with up to four down | Held. The latest use was after 0.8 s. |

## The gate

Each host had its own agent. Guests were launched on one sound host, and the table has the longest wait for ACTIVE, in seconds.

| The other hosts | 2 hosts | 8 hosts | 40 hosts | 40 hosts, fixed |
|---|---|---|---|---|
| Commit | `dd775400` | `dd775400` | `cc672f82` | `2206ce5d` |
| Seed | 156776182 | 913882865 | 455155869 | 627338380 |
| Killed, or with full disks | 0.1 | 0.1 | | |
| Frozen | 2.7 | 5.2 | **15.8** | 5.3 |
| Frozen, and 3 s later the leader dies | 8.7 | | | 12.2 |
| Frozen in a cut, and 3 s later all nodes restart | 8.7 | 12.1 | | |
| 0.9 s a sync | 1.9 | 1.7 | | 1.7 |
| 1.5 s a sync | 1.1 | 2.1 | | 8.8 |

A new leader begins its 8 s anew, so waits add up. 0.8.0 booted in 0.1 s beside a frozen host (seed 656171082). In both releases, a fake host whose own disk is full boots nothing until its agent is started again.
The row for frozen hosts at 2 and 8 comes from seeds 1071837855 and 114286813. Those two runs were stopped, as their script never woke the frozen agents.

## Hubs, pulled ports, the door and WireGuard

A model that wrote none of this code ran `skerry lab` with its own clients, which are not in the repository. The cores were shared, so only answers were judged.

### Hubs

The lab had five sites, `--large-sites 3 --hub-sizes 1,2 --seed 11`. Clients at a hub and at a large site launched, edited and deleted against one limit of 40 servers.
Each acknowledged change was then read back, and the quota was filled to its first 403. There were 31 schedules of cuts, power cuts, lost and old disks, dead parents and restores.

| Schedule, at a hub of one with no cut | Commit | What clients saw | Held at |
|---|---|---|---|
| It changes parent, and reboots on a disk from before that. | `026e62b4` | It caught up from its former parent. 19 launches were lost, and 17 deletes undone. It also lost writes with that parent dead. | `547fa7f9` |
| It reboots on an old disk while its keeper's node is down for 30 s. | `026e62b4` | 15 launches were lost and 8 deletes undone, and the doctor never said so. | `547fa7f9` |
| It loses its disk, is given back to a former parent, and is restored. | `026e62b4` | The restore took the stale copy with no warning. 14 launches were lost, and 20 deletes undone. | `547fa7f9` |
| It pays rights while its parent is dead, and reboots on a disk from before that. | `30b4c8ff`, `edf96c6c` | The project had 56 or 66 servers, in 7 runs of 8. | `467cdd78`, in 4 of 4 |

- A first try at the first schedule held, as it put back only `data/`. A node keeps its map's changes beside that directory, so roll back the whole machine.
- In the one run that kept the quota, the hub noticed that it had gone back. One pass proves nothing there.
- No schedule lost a write at a hub of two.
- A hub of one still serves an old disk if it is cut, or its whole parent is down, as the guarantees say. With the parent down, 13 launches were lost at `547fa7f9`, though the hub knew that it had gone back.
- The last fix has a cost. While the hub was alone, the other site got only 503 for 25 s with the whole quota free, and the message did not name the hub.
- After `host accept-disk` of an old disk, guests whose deletion was acknowledged are strays, and hold quota until they are removed.

### Pulled ports

Six clients launched with ports at random sites, and deleted servers and ports in the middle of moves. They had a port each, or raced for four.

| Commit | Seeds | Faults | Verdict |
|---|---|---|---|
| `026e62b4` | 1 to 6 | None; cuts; kills of sites and the region | Held, but for one 503 in 270 launches with no fault |
| `30b4c8ff` | 7, 8 | None | **10 of 590 launches got 503,** each after a wait of 2 s for news of a move |
| `30b4c8ff` | 11 | Four runs in which a hub's nodes lost their disks or went back | Held |
| `905e9abd` | 7 to 10 | None; cuts; kills | Held, and with no fault none of 839 launches got 503 |

No address was used twice, no port was lost, doubled or left bound, and each subnet then filled to exactly its 61 addresses.

### The door

At `30b4c8ff` and `edf96c6c`, with seed 11, bursts of 100 to 500 calls got no 429. One project then sent reads, lists, edits, launches, deletes or bad tokens on up to 4,000 connections, at the home or through another site.
A neighbour at both sites got no 429 or 5xx, and its slowest call took 3.8 s. Each launch that got 202 made one server, and none that got 429 made any.
The flood at a hub filled its one host, so only the neighbour's lists and refused launches were checked there.

### WireGuard

These ran at `026e62b4`, on guards in namespaces and with no real guests. A guard of 0.8.0 traded packets with new ones, and after its upgrade the WAN showed no tenant's bytes.
Forged packets were dropped between hosts with keys, which `test_far_tunnels.py` checks for strangers only between hosts without.

**Open at that commit:** if the guard's routing rule or route is deleted, or its link is set down, far traffic stops until the guard restarts. Nothing leaks. The guard looks only at whether the link exists.

## Replays, the gate at the trustees, and votes

A model that wrote none of these changes ran them on real processes, on five cores with a median of at most 3% idle. So the runs judge answers, and not times. Its own clients are not in the repository.

| Found | State |
|---|---|
| After all of a site's nodes' disks went back, a read that was waiting for the leader got 404 for a live server. It happened every time, in 0.8.0 too. | Fixed in `0c301956`. Four rollbacks at `96d4a127` gave none. |
| A plain fence gave up the only current archive if two other hosts had old ones, so an acknowledged server lost its record. Shown in the simulator. | Fixed in `467cdd78` |
| A replay dropped a live migration that was under way, and left its guest paused. | Fixed in `96d4a127`. Four replays among 487 moves left none. |
| A list showed a port as free after the launch that moved it had got 202. | Fixed in `9059e8a5` |
| With new regions dead, a site of 0.8.0 lacked their last changes. One that had been cut honoured ended access. | `f5712b44` hurries connected old sites before an ending's answer. The rest stays, so sites are upgraded first. |
| With three trustees dead, a fleet of one region ends no access. 0.8.0 did. | It stays, and the guarantees say so. |
| A site that was cut for 10 s, and whose regions then all died, never asked the trustees after its heal. In 120 simulated seconds its detours took all 126 permits, and 2,892 questions to trustees got none. On real processes such a site honoured ended access. | [Fixed](../bugs/healed-site-never-asked-trustees.md) in `2e58868d`. Seeds 32 and 33 held with its draft. |

### Recorded runs

All had `--pace .3`.

| Commit | Seed | Options | Calls | Verdict |
|---|---|---|---|---|
| `608cd0aa` | 92101 | `index` | 29,097 | Held |
| `ae88fdd6` | 92102 | `region_restore` | 27,906 | Held |
| `ae88fdd6` | 92103 | `homes`, 3 regions and a new one | 21,739 | **Broken:** the port above, six times, and two 401s |
| `ae88fdd6` | 92104 | `vouches` | 27,375 | Held |
| `c9e41167` | 92105 | `hosts_restore`, 4 sites, `--hosts 6` | 24,698 | **Broken:** the port, and a network that was deleted while in use |
| `1fd82a82` | 92106 | `all`, 4 sites, `--hosts 6` | 30,429 | **Broken:** one list with an old, deleted aggregate |
| `1fd82a82` | 92103 | `homes` as above, after the port's fix | 32,701 | Held |
| `002de85b` | 92108 | `site_restore`, 4 sites | 28,834 | Held |

Three of those findings seem to be the checker's, which was left as it is. Each can fail a later run.

- The 401s were of one tenant's token, made during its region's retirement, whose key was then withdrawn. The manual ends the tokens that a retired region signed. The record does not show who signed it.
- The network was deleted under a launch whose address had yet to come. The manual lets that server go to ERROR.
- The aggregate's site was cut, so its row came from its region. The API counts such sites in a header, but the client records that header only beside an age, which this list lacks.

### Other runs

| Commit | Seed | Run | Verdict |
|---|---|---|---|
| `390087fd`, `1fd82a82` | 7, 8 | An upgrade from 0.8.0 in three steps, once with sites first and once with a region. One tenant churned at its limit at five sites, beside pollers and new projects. | Held. None of its 2,300 403s was false, and it then filled its quota exactly. |
| `390087fd`, `ae88fdd6`, `d0ecf7f3` | 21, 22, 23 | Twenty pollers, 1 to 29 s apart, under cuts, frozen and restarted voters, and a new region. Seed 22 began on 0.8.0. | No poller missed a change. |
| Drafts, `c9e41167`, `002de85b` | 11, 12, 14, 15, 16 | A site went back from a file, by its disks or from no data, also twice in a row, in a cut, with dying leaders, and with silent, fenced or rolled-back hosts. Seed 14 went back to disks of 0.8.0. | Held but for the 404, which the last commit did not give. |
| A draft, `002de85b` | 31, 32 | Access ended in four ways, and the regions died at the answer with up to two sites. Their disks then went back, or they were restored. | Held but for the healed site. |
| `ae88fdd6`, `eb2115f6` | | Both regions were restored from backups of 0.8.0 after an upgrade. | Held |

One run restarted a whole upgraded site on 0.8.0 by mistake, after a rollback. That site started, and its books went wrong. The manual says that there is no way back, but 0.8.0 cannot refuse to go.

## The scripts of earlier faults

An outside set of 270 scripts, each of which once showed a fault on real processes, ran on `97181c13`, seven at a time on eight busy cores. 246 held at once.

| The other 24 | How many | Result |
|---|---|---|
| Found a fault | 2 | A drain at a site older than 0.8.0 moved its servers and then failed. A login straight after `skerry fleet admin` got 401 in one run of three. Both are fixed, and both scripts then held. |
| Show a stated limit | 3 | A cut site with no agent takes no write. One with a dead host launches nothing after a power cut. A region of three stops when one node is dead and another reboots. |
| Fence a host after a restore, which now needs `--give-up-disks` | 3 | Copies with that option held. |
| Need another change of their set-up | 3 | Copies held that state an upload's size, leave a host its address, and upgrade through 0.8.0. |
| Run a release older than 0.8.0 beside this one, which is refused | 9 | No verdict |
| Upload an image that is now refused | 1 | No verdict |
| Lacked CPU, or drew an unfit link | 3 | One held when it was run again. `thin-link-collapses-under-listings` and `long-wan-copy-resets-the-upload` have no verdict. |

## Silent sites' ports, the native table and witnesses

A model that wrote none of these tried to break them, on seven cores that were seldom idle. So it judged answers, and no times. It found no loss.

| Found | Result |
|---|---|
| A new leader gathered for 3 s before it told its region of ports, so a list could lack a port that was 7 s old at the cut. | Fixed. The simulator showed it, and has the test. |
| A follower that was left alone 14 ms after an edit listed the former text. | [Open](../bugs/lone-follower-lacks-its-last-write.md) |
| Three copies of one keyed launch with no zone met a full quota. Two got 403 after 7 s, and the third 503 at its deadline, with cores 10% idle. | Not traced. Nothing was created. |
| `verification/record` would call a list too old for a deleted port that it showed as `UNKNOWN`, beside a named site. | The check was wrong. It may explain seed 6302's alarm, which did not come again. |

### Ports

A client made ports and floating addresses until their site was cut or killed, in five ways. In two of them, both through that large site's own endpoint, later lists gave 200 and lacked the rows of the last 1.1 to 2.2 s.
Each named one silent site. All 72 reads of such rows by id, name or description, or with `complete=true`, were refused. So a tool that reads by id never takes one for deleted, but one that searches a whole list by itself can, as for servers.

In the simulator, six seeds of random ports, launches and bindings gave the same rows for some 50 searches before and after a cut, or a refusal.

### The native table

| Run | Result |
|---|---|
| The 161 quick tests of listings and rows, and the `index` run below, with AddressSanitizer and UBSan | No report |
| Some 9,000 random updates, with restores, late projects, repeats and rows of 80 kB, beside the Python index that it replaced | Six of eight seeds had the same rows, graves and digests throughout. In two, the native table gave up a relic sooner, and noted the loss. |
| A poll after each, against the time at which each row had arrived | It missed none. The Python index missed 14 graves of 82,744 rows, and so did the ranks that sorted polls still use. The generator's restores reuse revisions, which may be why. That was not traced. |

### Recorded runs

| Seed | Options | Calls | Verdict |
|---|---|---|---|
| 6302 | `hub_disks`, which drew one restore | 16,788 | Held |
| 77102 | `cuts`, 4 sites | 19,602 | Held |
| 77103 | `index`, 3 sites, sanitized | 10,268 | **Broken:** the follower's edit |
| 77104 | `region_restore`, 4 sites | 21,975 | Held |
| 77105 | `hosts`, 3 sites | 24,877 | **Broken:** the keyed launch's 503 |
| 77106 | `hubs` | 19,880 | Held |

### Other runs

All held.

| What | Faults |
|---|---|
| Quota at a restored hub | With its parent dead, four tenants at their limits idled, deleted, launched again or had their limits lowered. The hub then lost its disk, twice. No tenant ran more than its limit. |
| Far replicas | Hubs of one and two took 1,645 writes of 25 kB, through about ten far snapshots each, while their parents' nodes rebooted. Each lost all its nodes' disks twice, and no write. |
| Witnesses | A site of 14 hosts twice lost a node and ten hosts, and twice its power with a node and a host dead. It went on each time. Twice more an old disk hid writes, and it waited. No read went back. |
| An upgrade from `723977d7` | A site, a region and then the rest restarted under launches, ports, rules, projects and four pollers. Nothing was lost, also after a cold start, and no call got a 5xx. 0.8.0 then refused a node's directory, and changed no file. |
| A new site | It joined while another was cut. That one gave 503 for its name and its server, never 400 or 404, and served them 8 s after the heal. |
| Uploads | Of 37 with odd sizes, framings and kinds of `qcow2`, only the whole ones became active. |
| Bills | With a site cut or retired, each report was right or refused, also for a deleted project and for a launch in the cut. |
| Disks | An evacuated guest's old copy outlasted its host's return, a power cut, a rebuild and `host enable`. It went with the fence. |
| Secrets | No data directory had a token, an `adminPass`, a credential's secret or the admin's password. A set's user data was at its region and at five of seven sites, as many as it has trustees. |
| Launches with ports | 36 raced with two scattered ports each for whole hosts, also in groups. All ran. |
| Filters | Of 11 properties named like parameters, the two that are Skerry's own were refused. `fields` and the others that are not Glance's filtered. |
| 23 scripts of earlier faults of ports and lists | 22 held, and one needs 0.6.0 beside this release. |

## Volumes and live migration

A model that wrote none of these ran emulated guests on real hosts, on six crowded cores. So it judged answers, and no times. Its clients are not in the repository.
It found four ways to lose data or a running guest, and three wrong answers. Each was seen at `28145d87`, but the last at `d658d11e`, and each fix was tried again on real processes.

| Found | Result |
|---|---|
| A host came back with an old disk, and its copy replaced the newer one. | Fixed, but for [a copy from after the last stamp](../bugs/old-copy-of-a-volume.md), which is **open** |
| Both of a volume's hosts were fenced, and a detach dropped one copy on a guess. If only that host returned, its data could not be used. | Fixed in `c8455c2d` |
| An extension during a live migration aborted the guest's QEMU. | Fixed in `fbfd5acf`, and then tried at ten moments of a move |
| A copy whose file was cut short was filled up with zeros, which the guest read. | Fixed in `88fba6f7` |
| A guest that was suspended during an extension kept the old size. | Fixed in `88fba6f7` |
| A refused attachment or launch tied a volume with no zone to that site for good, even to a hub that could never hold it. | Fixed in `aa08e71c`. The volume still shows that site as its zone. |
| An accepted old disk revived a deleted volume's order, and its guest never started. | Fixed in `cc41f10a`. The file stays, and no command names it. |

### Random faults

A guest on three hosts wrote numbered blocks, and a client recorded each that was synced. Each round began a live migration, a migration, an extension, a detach, a host's disabling or nothing, and brought one or two faults.
Those killed or froze a host, an agent, a storage daemon or the site's leader, or killed all its nodes. A fault's host was drawn at random, so some met no part of the volume.
After each round, every current copy had to have every recorded block, and the guest had to run on its host alone.

| Commit | Seed | Rounds | Faults | Also | Verdict |
|---|---|---|---|---|---|
| `cfa3d49e` | 7402 | 40 | 52 | | Held |
| `aa08e71c` | 8303 | 58 | 84 | | Held |
| `d658d11e` | 9204 | 79 | 108 | Only live migrations. QEMUs and libvirt failed too, and extensions came in between. | Held |
| `cc41f10a` | 10305 | 40 | 50 | The same faults, with every step | Held |

The last two also asked each host in turn whether the guest ran, some 30,000 times. One pass found it on two hosts, which a handover between the questions would cause, and asking again did not.
An earlier run, with seed 6601, reported lost blocks by the client's fault: after a detach, it wrote to a plain file in `/dev`.

### What else held

| Promise | Run |
|---|---|
| An old front is shut out | A guest went on writing while its agent was frozen, and its host fenced and evacuated. No current copy took those writes. |
| A rebuilt copy is whole | Ten rebuilds of 500 MB or more under three random writers gave equal files. So did five faults during or just after the writing of an image. |
| An empty disk erases nothing | An emptied data directory, a missing file, and an emptied host that returned before the other |
| A restore keeps volumes | All nodes' disks were erased during a live migration, and at hubs of one and two. |
| Hubs | A hub of two lost each server in turn, one during a cut, and then all power. A hub of one lost power. |
| Other steps | A volume followed a resize, a migration, both reverts, a rebuild, a snapshot and a delete in a move. A guest moved live with 16, and survived its target's death before the handover. |
| Tenants are apart | Another project got 404 or 400 for each call, also one that took a deleted project's name. |
| The quota | 14 clients raced at seven sites for 18 rounds, half of them with cuts and killed leaders (seeds 7001 and 8702). No round ended over its limit or lost a volume, and each limit could then be filled again. |
| An upgrade | A guest that 0.8.0 had booted took a volume after `skerry restart`, and moved live twice. The fleet had no other load. |

### Lesser faults, and what was not tried

- Once, at `cfa3d49e`, a guest's write waited over 40 s after its other copy's host died. It was not traced, and did not come again in over 50 tries at `aa08e71c`.
- After a long wait for a volume, a guest stayed paused for 10 to 20 s more, probably as QEMU calls again ever more slowly. A live migration in that time failed, and left it where it was.
- A suspension while a guest's writes wait sets ERROR, and the guest later runs on.
- A reading of the hosts' code found no way from a tenant's text to QEMU, libvirt or a storage daemon. A peer's port, key and stamp had no bounds, and now have. A guest's QEMU can write its own copies' headers.
- Nothing cut a disk's power, filled a disk, used KVM, or cut the network between two hosts of a site.
