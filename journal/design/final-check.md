# The final check

[The check of 0.5.0](check-of-0.5.0.md) supersedes these results.

**Decision.** Before a release, the promises are listed afresh, and clients' histories under faults and load are checked
against each.

**Result.** No run below lost a write or exceeded a limit. The last run for 0.4.0 failed, as 516 listings named healthy sites
or were refused after a very large burst. The check of 0.3.0 at the full peak passed on forty machines, and failed on
twenty, which ran out of CPU.

## The check of 0.4.0

Quota, the network, listings and the API's processes were all rewritten for 0.4.0, so the promises were listed afresh.
[Guarantees](../../docs/internals/checks.md#what-checks-each-promise) has the result. The chaos run had four gaps.

| gap | what closed it |
|---|---|
| It sent only the stated load, in which RAM never binds alone. | `--kind` records a load of the family beside it, and the quota checks count RAM. Its VMs are not resized, and its quotas are read at the end but not refilled. |
| No tenant had a reserve. | One has a reserve at every site, and wants far more at two of them. Each site is charged the larger of its use and its reserve. A launch that surely fits the reserve may get neither 403 nor 503. |
| Workers failed in one local fault of ten, so a short run could have none, and nothing said so. | They have a deck of their own, and the report counts them. |
| No token was ever revoked, though workers now check tokens against a copy. | A token is revoked twice a second, and tried at once at the same endpoint. |

Running `skerry bench --kind` beside the faults was the other way to close the first. But the bench counts a false 403 or 503 as a
failure and not as a wrong answer, and its guests would have turned off the check of 409s.

One wrong answer was fixed in the product. An endpoint that had seen a server gone hid it for 5 s more after a restore had brought it back (`fleet` seed 88001131).
Its note now carries the home's revision, and yields to a later index.

Three rules of the checker were wrong, and became gentler:

- Seed 610004 reported two searches at a cut site that got 503. Each sought a name that no VM had, which is the documented refusal. The rule
  had excused that only if the tenant had no VM at all at the site. It now asks for a VM of that name.
- `kill_workers` ends by killing or freezing the leader, and both were timed as deaths. A freeze is now timed as a freeze, which has no limit of 1 s.
- Seed 710003 reported 235 refused listings while all six index nodes were dead. In each, the tenant had no certain VM at the site that it asked, so an
  empty page would have been a guess. That refusal was excused at a cut site, and now also while every index node is out.

### The runs before the last

Other work shared the 32-core machine throughout.

| commit | run | calls; faults | result |
|---|---|---|---|
| `354d116`, `c988c27`, `9428edc` | Simulated `fleet` seeds: 150 from 61000000, 1,000 from 61001000, and 1,000 from 61003000 | | None failed. |
| just before `2ff83de` | Campaign seeds 610003 and 610004 | 265,173; 30 | The two searches above. |
| `2ff83de` | 16 sites with `tight`, seed 710001 | 778,884; 36 | No violation. |
| `9428edc` | Campaign seeds 620010 to 620013 | 1,091,176; 103 | No violation. |
| `1e358b0` | 48 sites with `tight`, seed 710002, 6% idle | 1,992,526; 28 | **3,241 violations**, all of service, time and mending. The lab's one relay also ran out of descriptors, so labs now get more. |
| `0dbafb7` | The same, seed 710003, 27% idle | 2,006,255; 85 | The 235 listings above, and nothing else. |
| `00389eb` | 44 sites with `tight`, seed 710004, 23% idle | 2,301,264; 84 | No violation. |

The lab used 20 cores with seed 710003. The family's rate depends on the seed, and the next one made more calls on fewer sites.
So the size of `verification/one_machine` was fixed at 40 sites, to leave a third of the machine idle.

## The last run for 0.4.0, which failed

The size was fixed at 40 sites beforehand. At `610d608`, seed 637408902 lost nothing and gave no wrong answer, but 516 listings named healthy sites or were refused
with no fault to excuse them. All came before the first fault, in the first 1.3 s of the load. The fill had launched 93,291 VMs in 7.3 s, which is 48 times that fleet's
peak rate, and the checker then waits 6 s. The rows of eleven sites, all in one region, needed about 9 s to reach the other regions' indexes, and were up to 13.6 s old. Their ages were true.

We think that the one TCP link from each collector to each far index is the limit, at 1% loss, but we did not measure it. Sending a region's backlog over several
links is the mend to try. We left the checker's wait alone, and did not run the check again.

The campaign at that commit was clean on seven seeds of eight. On 414617, four reads broke at a healthy node, 1.5 s after it had dismissed its workers. A leaving worker closed
its idle connections as soon as its clients fell silent, and one of them was just about to speak. A worker that is merely not needed now leaves them to expire. The campaign
was then clean on eight new seeds, from 837965, at `6bf9b52`.

## The check of 0.3.0: faults under the full peak

Three runs of one schedule, each made once with seed 662041, by checkers that wrote none of Skerry. A fourth never started, so **no commit after `cfcbcf8` has been checked at the peak.**
A fifth, at a third of the peak on one machine, failed.

| run | commit | 8-core machines for the 300 sites | idle | result |
|---|---|---|---|---|
| [A](#runs-a-and-b) | `c4a3c14` | 20, which also sent the load | 5-21% | **Failed**: 1,782,476 violations in 11.7 million calls |
| [B](#runs-a-and-b) | `c4a3c14` | 20, with the load on others | 6-28% | **Failed**: 111,197 in 11.5 million |
| [C](#run-c) | `cfcbcf8` | 40, with the load on others | 40-66% | **No promise was broken** in 12.3 million. The judge of that commit exited with 1, as it [expected a part of the load for each machine](#the-one-report-is-about-the-runs-layout). Corrected afterwards, it exits with 0 on the same evidence |
| [D](#run-d-never-started) | `5c452f6` | 40 planned, as in C, then 30, then 20 | | **No result**: the machines could not be started |
| [E](#run-e-a-third-of-the-peak) | `5c452f6` | **Only 100 sites**, on one 32-core machine that also sent the load | 2% | **Failed**: 159,232 in 3.9 million, all of service and time |

In A, B and C, nothing was lost or exceeded, no 403 was false, and every VM's history was linearizable. A and B broke the promises of service and time throughout.
They also reported 23 rows missing from listings, which are [almost surely false alarms](#the-missing-rows-are-a-fault-of-the-checker), and are counted all the same.

A is the test of [the earlier runs](#the-earlier-runs), unchanged, which had 7 violations at `4acd5b0`. The machines had since become slower, by about 1.45 times in [our
measurement](measuring-the-peak.md#when-the-machines-slowed-down), and the code before was not checked under faults on them. C had more idle CPU than any earlier run. So **these runs show neither that the changes since `4acd5b0` mended
its 7 violations, nor that they cost nothing under overload.** C does not replace A or B.

## The promises, and what checks each

From the README, the changelog of 0.3.0 and `docs/` at `5c452f6`. "None" means that the check does not cover it; a test may.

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
| A 403 means that the quota is used up, and counts no site for more than it used at once | guarantees, quota | *403 only when the quota is used up*, for the first half. The second is left to the simulator and the model, which has no overlapping polls |
| A launch's wait usually outlasts an election at its ledger | changelog | *a site with a majority keeps serving* |
| A stalled link between two regions' leaders refuses no launch | changelog | The same, but only if the 1% loss happens to stall one |
| A leader that is short of CPU hands over to a follower that is not | store, changelog | None. The logs count them |
| A launch waits 7.5 s at most for rights, and about a second once its ledger is known to be out of reach | quota, changelog | None; only the 10 s of every call |
| A stalled poll does not hold up the next | quota, changelog | *a site with a majority keeps serving*, if a launch runs out of time |
| A call goes around a frozen neighbour or region member, for about 1 s each | guarantees, store, changelog | The same. None for the 1 s |
| A 404 frees room and quota | guarantees | *nothing leaks* at the end, and the 403 check meanwhile. None for room at that moment |
| A cut site serves its own VMs, also after losing a node | guarantees | *a site with a majority keeps serving*. None for logins there, or for a restart of the whole site |
| After a search by name that saw no other site, that node refuses a create of the name with no site and no key | lifecycle, guarantees, compatibility, changelog | None: the load never searches for a server by name. Tests cover it |
| A launch finds a zone that has just joined; an unknown zone gets 503 while a region is out of reach | changelog | None: no site joins. A test covers the first half |
| A lost minority gives no error elsewhere | guarantees | *a site with a majority keeps serving* |
| A cut site launches within its rights | guarantees, quota | None: such launches are counted, and any 503 is excused |
| Reads at home are linearizable, the quick 404 of a deleted VM too, and steps follow the life cycle | guarantees, lifecycle | *each VM's history is linearizable*, *a VM's home never shows it with an age*. None for pause, suspend, lock and tags |
| A VM whose home is out of reach is shown from its last known row, from another index if the first is too old | guarantees, listings | The row's age and contents are checked. None for whether it is shown |
| A listing is true as of its age, at most 5 s; late sites are named and stay listed; `complete=true` | guarantees, listings | *each listing is true as of its age* |
| A node lists its own site's VMs, and the writes that it forwarded, at once | listings | The same |
| A page's own rows are read after every wait for an index | listings, changelog | None: the checker counts ages from the request |
| An index over 10 s behind lists nothing, so a listed VM is missing elsewhere for about 25 s at worst | guarantees, listings | The same, which allows 30 s from the first page that [surely came from an index](#the-checkers-new-rule) |
| After a site's cut heals, a page lacks VMs launched elsewhere meanwhile only if it names every other site | changelog, listings | The same, for VMs that an index listed 30 s before. None for a split fleet, or an index frozen for that long |
| A listing at a site without quorum waits up to 4 s, and then names that site | listings | None: no site loses its majority |
| A restarted index refuses until it has every site; rows that it saved are ten years old | guarantees, listings | *each listing is true as of its age*, for the refusal. None for saved rows, as a peer is always in reach |
| A listing shows no other tenant's VM | api | *each listing is true as of its age*. None for other refusals of access |
| Listings are fresh within 10 s of a heal | guarantees | *a site with a majority keeps serving*, in the 30 s without faults that follow the heal |
| An answer within 10 s, and never 500 | guarantees, api | *every request gets a proper answer within 10 s* |
| Writes resume within 1 s of a leader's death | guarantees | The check of that name |
| Replicas recover and tasks finish | guarantees | *everything mends once the faults end* |
| Listings stay inside the bound when a region loses one index node or both, or a site's push stalls; an index that is just back is passed over | listings, changelog | None: any fault in the fleet excuses a listing that names sites |
| A late push is published as it arrives, and a stalled one is fetched from another replica | listings, changelog | None, for the same reason |
| Filters, other orders, and their markers | listings, api | None |
| Directory changes show within 5 s; tokens expire and are revoked; roles; what a stolen key allows | identity, repair | None |
| A token that fits no known key gets 401 only on a region's word, and otherwise 503; a node asks each region once a second at most | identity, changelog | None: no key changes, and no token is forged. Tests cover it |
| Rotations and replacements void no live token; a node with eight old keys is left out and named | identity, repair, changelog | None. Tests cover it |
| A forwarded call gets no 403 while two nodes' maps differ | changelog | None: the map never changes. A test covers it |
| A host or aggregate is never called missing while a site may hold it; another site's host gets 409; hosts are listed by site | compatibility, changelog | None. Tests cover it |
| Affinity, aggregates, overcommit, retried boots, and an honest 409 for lack of room | lifecycle | None, but for the 409 in the refill of hosts |
| Drain, fence, evacuate, replace, back up, restore, retire, upgrade and rotate | repair | None in the command; tests run most of them under its recorded load |
| A restore stops every replica before it restores any, gives all one revision, and stays stopped if interrupted | repair, store, changelog | None. Tests cover a replica that is late, restarts or dies, on real processes |
| A restore changes nothing unless the command and the nodes have 0.3.0 | changelog | None. A test covers only the file that a restore by 0.2.0 leaves behind |
| An interrupted repair can be run again; `replace` keeps the last running replica; `vouch` counts only voters; `hand-over --to` fails if another leads | repair, changelog | None. Tests kill `group add`, `group remove`, `host remove` and `rotate authority` at chosen steps, and cover the rest |
| One rotation or restore runs from a directory at a time | repair, changelog | None. A test covers rotations, but not a restore. Two copies of the directory do not share the lock |
| Backups are encrypted, and a release's data opens in later versions | repair | None |
| A command that changes or sends the map refuses an old copy of the operator's directory | repair, operations, changelog | None. Tests cover seven of the commands |
| `group backup --from` refuses a replica that holds less than any whole backup in its directory | repair, changelog | None. A test covers it |
| Limits on input and pipelining; a flooding project is paced; a node short of CPU sheds with 429 and recovers | api | None: every 429 is excused |
| A storm of HTTPS connections disturbs a node's other work less | changelog | None directly. The load's start is such a storm, and counts under *a site with a majority keeps serving* |
| A node keeps an idle connection for 300 s | api | None: the load drops its own at 276 s |
| Slow polls, failed group calls and hand-overs are logged | monitoring, quota | None; these runs' logs have all three |
| A node refuses to run as root on another user's data; a release upgrades one node at a time, and 0.2.0 and 0.3.0 work side by side | changelog, repair | None |
| Stock clients, the audit trail, metrics, and no secrets in logs | compatibility, monitoring, operations | None |
| Every figure of speed or cost | several | None |

## What was run

300 sites in 15 regions, with 1% loss and lab seed 2710, on separate virtual machines (8 cores each, AMD EPYC), which also ran the relays.
[`verification/peak/`](../../verification/peak/README.md) has the commands, the schedule and the judge. The load, in 20 parts for 320 s, was the peak plus the
checker's rivals, which are tenants at their limits. 1,036 faults were planned, and 15 sites were cut from 120 s to 180 s.

Each run had a fresh lab. In A the system's machines sent the load. In B each part had a machine of its own, with 8 cores for the largest and 4 for the rest, and in C with 8 for all.
C's judge differs only in [one rule for listings](#the-checkers-new-rule).

Times are seconds into the load, and machines are numbered from 0. A probe on each machine read `/proc/stat` every second.

| | A | B | C | at `4acd5b0` |
|---|---|---|---|---|
| Idle, mean | 5-12%, and 21% on one | 6-18%, and 24 and 28% on two | 40-66% | 20-38% |
| Idle in a machine's worst 10 s | 0-4%, and 14% on one | 1-12% | 26-53% | 7-29% |
| Idle on the recorders' own machines | | 52-74% | 61-89% | |
| The load's lateness at p99; over 20 ms means too few cores | 17-1,901 ms, and 89 s on machine 0 | 21-120 ms | 32-94 ms | 11-221 ms |
| Faults inflicted; skipped for want of a healthy majority | 1,016; 20 | 1,027; 9 | 1,036; 0 | 1,036; 0 |

## What the judge found

These are the counts of the judge as it stood during each run.

| check | A: checked | broken | B: checked | broken | C: checked | broken |
|---|---|---|---|---|---|---|
| nothing acknowledged is lost | 2,677,684 | 0 | 3,104,986 | 0 | 3,547,923 | 0 |
| nothing refused appears | 156,668 | 0 | 109,034 | 0 | 98,639 | 0 |
| one key has one effect | 56,068 | 0 | 56,204 | 0 | 47,595 | 0 |
| no quota is exceeded | 3,788,793 | 0 | 4,228,860 | 0 | 4,476,039 | 0 |
| 403 only when the quota is used up | 20,806 | 0 | 52,121 | 0 | 96,218 | 0 |
| no host is exceeded | 2,767,191 | 0 | 3,113,569 | 0 | 3,394,338 | 0 |
| nothing leaks | 34,164 | 0 | 34,164 | 0 | 34,164 | 0 |
| each VM's history is linearizable | 1,229,035 | 0 | 1,354,847 | 0 | 1,396,995 | 0 |
| a VM's home never shows it with an age | 3,594,789 | 0 | 4,213,339 | 0 | 4,499,834 | 0 |
| each listing is true as of its age | 551,587 | **1** | 698,837 | **22** | 807,441 | 0 |
| a site with a majority keeps serving | 9,294,535 | **163,190** | 10,721,591 | **107,630** | 11,540,256 | 0 |
| writes resume within 1 s of a leader's death | 170 | **55** | 184 | **23** | 189 | 0 |
| every request gets a proper answer within 10 s | 11,688,135 | **1,619,230** | 11,458,367 | **3,522** | 12,334,843 | 0 |
| everything mends once the faults end | 13,721 | 0 | 13,721 | 0 | 13,741 | [**1**](#the-one-report-is-about-the-runs-layout) |

| | A | B | C |
|---|---|---|---|
| Writes resumed after a leader's death: median; worst | 0.76 s; 8.73 s | 0.43 s; 4.47 s | 0.15 s; 0.77 s |
| After a freeze, which is not judged | 1.04 s; 13.43 s, of 94 | 0.89 s; 3.21 s, of 98 | 0.69 s; 0.92 s, of 114 |
| Listings that named sites, 10 to 30 s after the heal | 18,433 of 38,267 | 12,558 of 43,964 | 0 of 48,928 |
| Launches, changes and reads served at cut sites | 3,378; 4,109; 33,279 | 3,878; 4,831; 37,010 | 3,984; 5,313; 37,103 |
| Answers of 429; 503; 504 | 210,329; 214,673; 23,706 | 118,875; 149,844; 12,195 | 526; 40,389; 2,705 |
| Hand-overs logged for lack of CPU; for a slow disk | 573; 37 | 251; 28 | 0; 2 |

## Run D never started

D was to repeat C at `5c452f6`, after three timed runs on the same sixty machines. They could not be started, in two tries ten minutes apart. Two smaller layouts were then tried once each, ten minutes apart:
forty machines, of which ten were to send the load, and twenty that were to send it themselves, as in A. Those could not be started either, nor could the forty in a last try. No call was sent and no fault inflicted.

The code has changed since C on paths that the load uses: the checking of tokens, a launch's first steps, relayed calls, the ledger's polls and a replica's start. The checker's
[rule for a forwarder's pages](#the-checkers-new-rule) has changed too, and has never judged a run at the peak.

The table of promises was brought up to that commit by reading. Ten files of tests for the new promises were run there, and all 73 tests passed. Three cases were also tried, once each, in simulated fleets of four sites:

| case | answer |
|---|---|
| A cut site's node finds no server of a name that exists elsewhere, and another node there gets the create | 202, so a twin is made |
| The same node gets the create, with an idempotency key | 202, so a twin is made |
| A launch at a connected site names an unknown zone, while another region's nodes are all dead | 503; with no fault it is 400 |

[Servers](../../docs/reference/lifecycle.md#launching) gives the first two as limits. At that commit the changelog and `docs/guarantees.md` stated the refusal without them.

## Run E: a third of the peak

**100 sites is a third of the peak, and E does not replace D.** It was made once at `5c452f6`, with the peak's rates per site, 1% loss, lab seed 2711 and seed 662042. One 32-core virtual machine (AMD EPYC) ran
the lab, with its data on one disk, and the load, in 7 parts for 320 s. There were 3,914,302 calls. Of 342 planned faults, 299 were inflicted, among them the cut of 5 sites. The other 43 were skipped in the first 55 s, as a
healthy majority could not be confirmed.

**The judge exited with 1.** Nothing was lost or exceeded, no 403 was false, every history was linearizable, every listing was true as of its age, and everything mended.

| | |
|---|---|
| Idle CPU | 2% on average, and 0% in the worst 10 s. Another 4.6% was waiting for the disk |
| The load's lateness at p99 | 80-1,012 ms. No part left out calls |
| *every request gets a proper answer within 10 s* | **104,993** broken: 70,773 late answers, and 34,220 calls with none. The longest took 28 s |
| *a site with a majority keeps serving* | **54,232** broken: 42,666 with 503, 10,700 with 504, and 866 reads that named sites |
| Writes resumed after a leader's death | **7 of 37 took over 1 s**. Median 0.57 s, worst 3.36 s. Four more had no write in time to tell |
| After a freeze, which is not judged | Median 1.04 s, worst 2.65 s, of 23. Three more had no write in time |
| Listings whole after the heal | After 6.1 s, but for **one at 13.6 s**, of 16,406 from 10 to 30 s. It named a site that had been cut |
| Excused | 134,392 answers of 429, 19,973 of 503 and 1,119 of 504; 12,382 calls that a struck node did not answer; 66,337 listings that named sites |

The 159,225 failed calls were grouped by message, place and time, and the groups compared with the faults and logs. A rarer cause could hide among them.

| sent at | calls | what |
|---|---|---|
| 0-70 s | 153,411 | The fleet was overloaded from the start: 39,666 came before the first fault. Leaders began 180 hand-overs for lack of CPU |
| 70-120 s | 2,336 | 2,211 were refusals for quota with 503, mostly because a ledger did not answer in time |
| 83-111 s and 290-309 s | 3,327 | All entered at `site-002/node-2`, from 5 s after each of its two restarts. Its site is the busiest, with a tenth of the launches. The second time it recovered in 1.1 s, and then gave late answers and 503 for "no working majority", while its two neighbours broke no promise. Probably it could not work off its backlog; its CPU was not measured |
| 120-320 s | 102 | 79 were refusals for quota, 62 of them at 190-198 s, while polls of `region-02` took 3 to 6 s. 20 were reads that named sites, at `site-065/node-3` after its restart |
| The closing deletes | 49 | 47 were for `site-051`, whose leader was overloaded and then handed over |

The promises of time ask for idle cores, and E had none. So it supports the promises of safety at this commit, and **shows neither that those of service and time hold, nor that the changes since C cost nothing.**
No earlier commit was run in this layout. Linux also scheduled all the lab's nodes as one group and each part of the load as another, which favours the load; the effect was not measured.

## Run C

### The one report is about the run's layout

During the run, the judge noticed a missing digest by counting: it wanted at least as many as there were logs of faults. C has 40 logs, and 20 digests for its 20 parts. The judge reported that under
*everything mends once the faults end*, and **exited with 1**. Nothing is missing: the load was started with `--parts 20`, all 20 parts ended with status 0, their digests hold the same number of projects as B's (5,155)
with no overlap, and all 300 hypervisors' records were read. No machine logged a failure to mend.

The judge was changed after that result, in `f318f10`. It wants exactly as many digests as its `--parts`, which defaults to the number of logs. The saved evidence was then judged again; the run was not repeated.

| evidence | `--parts` | violations | exit status |
|---|---|---|---|
| C | 20 | None, and every other count is unchanged | 0 |
| C | not given | 1: 20 digests of 40 parts | 1 |
| C without one digest | 20 | 1: 19 digests of 20 parts | 1 |
| C with one digest twice | 20 | 1: 21 digests of 20 parts | 1 |
| C without machine 7's log | 20 | 1: a gap in the logs | 1 |
| B | not given | 111,197, in a report that is identical to the first | 1 |

Without `--parts`, the new rule fails whatever the old one failed, and also a surplus of digests. But it only counts, and trusts the number that it is given. Three doctored copies of C pass:
one without a digest, under `--parts 19`; one with a digest in place of another; and one without the last machine's log. The old rule only counted too, and did not notice the loss of B's last log, which the new one does.
The judge has since learned to report the second and third of those copies.

### What was excused

The last listing that named a site after the heal was sent 1.9 s after it. Outside the cut and the 10 s that follow, 76 calls failed at nodes that had been up for 5 s.

- 70 got 429 from `site-095/node-3`, 5 to 6 s after it woke from a freeze of 12.7 s. It gave all 526 of the run's 429s.
- 6 listings with `complete=true` got 503, and 215 others named healthy sites, in three spells of about a second at 79, 239 and 259 s. Each spell was seen from one region, and named 3 to 10 sites of one
  other. So probably one index node was behind. The cause was not found, and in the first spell neither region had a fault.

Seven launches of the rivals, at sites that were not cut, gave up on their ledger after 6.6 to 7.5 s. They resemble six of [the violations at `4acd5b0`](#6-at-84-to-92-s-a-healthy-ledger-did-not-answer-in-time), and are excused
because they ended during the cut. All were sent in the 4 s before it began, so the cut may well have stalled their polls. Five also met a dead node in their ledger's region.

### What it shows

C is a fair test of [the promises of time](../../docs/guarantees.md#time), which have asked for idle cores since they were written. No machine of the system was under 10% idle in any second,
and the probe's 50 ms sleep was never over 14 ms late. Its limits:

- The documents give no figure for "idle". C broke nothing at 40-66%, `4acd5b0` had 7 violations at 20-38%, and B failed at 6-28%. The commits differ, so these do not locate a threshold.
- Its size was chosen after two failures. It says nothing for the peak on twenty machines.
- The load was 32-94 ms late at p99, which the report calls too few cores, though its machines were 61-89% idle. That is within the range at `4acd5b0`, and no part left out calls.
- It is one run of one schedule.

## Runs A and B

### Lack of CPU

The violations of service and time were grouped by message, place and time, and not traced one by one. A rarer cause could hide among them.

- **In A, the load on machine 0 collapsed.** It had 1,595,917 of the violations. 1,485,571 of its calls got no connection in time, and 15,471 found it out of files.
  The other 19 parts had 7,820 to 15,457 each.
- **Quota was the largest kind in B**: 64,983 refusals with 503, 99% of them for the rivals. They went on through the 30 s without faults. The four ledgers' regions that
  were named most all stand on machines 10 to 14, which were 7-11% idle. Their leaders began 36 hand-overs for lack of CPU, mostly 30 to 50 s apart and 100 to 490 ms late.
  So each successor starved in its turn. One poll there lasted over 24 s. Whether overlapping polls add to such a leader's load was not measured.
- **Indexes fell behind.** In B, over 1,000 listings a second named sites for the first 110 s. That had all but ended 28 s after the heal. 20,738 listings that named sites had no excuse,
  and about 8,500 got 503 because their index was behind or silent.
- **`site-095` stalled as B began**, with no fault at it, while its three machines were 2-7% idle. Its leader was 463 ms late and tried to hand over at 5.1 s. Writes there timed out,
  and listings elsewhere showed nothing new from it for about 45 s. It had 5,837 violations, the most of any site.

### The missing rows are a fault of the checker

A page may lack the newest VMs of a site that it names, unless an index held them 30 s before. The checker takes any row with an age as proof that an index held it.
But a node also adds rows that it knows itself, and gives them the index's age. Every reported page named the VM's site.

| | A: one VM on one page, at 167.8 s | B: two VMs on 12 pages, from 39 to 44 s |
|---|---|---|
| The launch | At 117.7 s, through `site-239/node-3` for `site-232` | Acknowledged at 1.5 and 2.1 s, at `site-095` |
| Why no index had it | Both of its region's index nodes were killed at 117.4 s, and the site was cut at 120 s | The site stalled. The pages' ages put the indexes' copy at about 1 s |
| The page that was taken for an index's | At `site-239/node-3`, which lists the writes that it forwarded | At `site-095/node-1`, which had no quorum and added its replica's rows |
| Other pages that showed it before the report | Only those at its own site | Only those at its own site, for the one VM that was traced |

The indexes' contents are not recorded, so this rests on the histories. A page at the VM's own site, or at a node that forwarded a call for it, should not count as an index's.
The judge was not changed for these runs.

## The review of `c4a3c14..cfcbcf8`

### The checker's new rule

A page at a VM's own site, or at a node that forwarded a write for it, no longer proves that an index held it. Both kinds of node add rows of their own, so the old rule demanded more than the documents promise.
The new one affects only pages that name the VM's site. It is the only check or test that became less strict.

- **It still fails when it should.** In 19 of C's 20 histories, `UNKNOWN` rows were taken out of the pages sent from 160 to 178 s. The old rule and the new each reported 45,550 of the 66,771; the rest were not due under either.
  They counted 831,505 and 831,466 VMs as indexed. Seven doctored histories fail under both. C itself has no missing row under the old rule either.
- **It was slightly weaker than the promise.** It ignored a forwarder's pages for ever: after that node has restarted, after a write that got 504 and so left no row there, and when the page's age shows
  that the index is later than the write. In a doctored history of each kind, a row that only such a page showed could vanish unreported.
- **One false alarm remained.** Only a launch's first attempt counted as forwarded. A node that forwarded a keyed repeat also lists the VM, and was taken for an index.

Both were mended after run C. A forwarder's page now counts unless that node can still have added the row itself. Keyed repeats count as forwarded, and the page is an index's if:

- The node has restarted since the write, or the write was refused or got 504. A rebuild's 504 is excepted, as it can come from a step after the home's reply.
- The row's age dates the index after the write's answer. A write with no answer has no such date, since a frozen node may forward it later.
- The page does not name the VM's site, and its age dates the index after the launch.

A page at the VM's own site still proves nothing, because its index may be cut off with it. Five doctored histories tell this rule from the last. It raised no alarm in 59,000 listings
of four chaos runs on six sites (seeds 71001 to 71004, 112 faults). The histories of A, B and C were not checked again.

A second reading of A's and B's histories agrees that those rows were in no index, though it cannot prove it. On the page that was taken for an index's, the row's own age dates the index's copy before the launch was
acknowledged: 114.7 s against 117.8 in A, and 0.9 s against 1.5 and 2.1 in B. In A, three pages of 1,000 at other sites lacked the VM from 130 to 147 s. In B, only one of the two VMs was traced.

### The rest

A failed poll now ends the later ones, which gives a latecomer its own poll again, and a ledger that is short of CPU overlaps none, an exception that `docs/reference/quota.md` lacks at that commit. The [earlier review's](#the-review-of-4053bc7c4a3c14) outside count was repeated for 1,600 seeds, half of them with
spells short of CPU. None of 126,462 answers of 403 was false, and no limit was exceeded. Its planted fault gave 108 false answers in 200 seeds. The two new refusals in repairs were read and not run.

## The review of `4053bc7..c4a3c14`

No test or check became less strict. No way was found to a lost write, an exceeded limit or a false 403.

**Overlapping polls.** A poll refuses only the launches that waited when it began, and a grant reopens every poll. The real ledger, pools and holders were run for 6,400 seeds with
lost, late and repeated notes, stalls, forgetful leaders and changing limits, against an outside count of use. None of 494,755 answers of 403 was false, and no limit was exceeded.
347,253 verdicts were passed while polls overlapped. Letting a poll refuse the next one's launches gave 221 false answers in 400 seeds. Restores and retirement were left out.

- **A latecomer can lose its own poll.** A pool that gives up on a site answers its latest recall, which fails every overlapping poll at once. Played note by note, a launch
  that had waited 0.25 s got 503, where `4053bc7` began another poll for it. In all, 503s fell from 7,062 to 5,333 in the same 400 seeds.
- The Spin model has one poll at a time, so it does not cover the overlap.
- `docs/reference/listings.md` now says that a row with an age of 0 can lack a change that was acknowledged during its read or the reply's journey. `docs/guarantees.md` at that commit
  still counted from the reply. A page can also now be short when its site is cut off while it is made.

## Not covered

Twenty machines with idle cores, power cuts, five-replica sites, the loss of a majority, refilling the hosts, the peak's full ten minutes, every "None" above, and any
commit after `cfcbcf8` at the peak or with idle cores. Every 429 is excused, and so is any 503 or 504 of a launch or a forwarded call during the cut.

## The run at `4acd5b0`

With seed 662041, 12,359,401 calls and 1,036 faults gave no wrong answer and 7 violations of service. Writes resumed within 0.52 s of a leader's death, and within 0.87 s of a freeze.
Listings were whole 2.3 s after the heal. Outside the cut, 715 listings named healthy sites and were excused.

### 6 at 84 to 92 s: a healthy ledger did not answer in time

Five launches and a resize of one tenant at its limit got 503 after 7.0 to 7.5 s. Their ledger's region had no fault, but two other regions' leaders and 12 sites' failed meanwhile.
Likeliest, the calls waited out one slow poll and then needed a second. Polls were not logged then.

### 1 at 294 s: a forwarded show

A show at `site-269/node-2` got 503 after 4.0 s from `site-047`, which had its majority. `site-269/node-1` had frozen half a second before, and the attempts probably went through it.
No last known row was shown. The VM had been launched 0.17 s before its leader's death.

### The change since the run before

That commit made a home refuse a write that is stamped over 15 s behind its clock, after [chaos seed 55009](store-request-ids.md#a-request-that-was-39-s-late). No way was found for the rule to lose
or repeat a write. But **the 15 s begin when the entry node stamps the write, not when the client sends it.** A raise of a limit that was sent to a node frozen for 22 s undid a later, lower
limit in three tries of three. A write that is under 15 s late does so too. With clocks that jumped, 60 simulated runs had 1,274 unknown outcomes, against 770 without the rule.

Reviews before that found the hand-over safe in 80 simulated runs, though a failed attempt also starts its 30 s pause. When a split fleet heals, a page could lack the other side's VMs for under 0.3 s.
From `3558bf8` to `4d52bb5`, four checks became gentler: the load drops connections that are idle for 276 s, one test waits the promised 5 s for a new account, a late launch voids its project's
and site's counts until the next round, and `benchmarks/races.py` leaves out handshakes.

## The earlier runs

**At `742047f`, with lab seed 45001 and seed 550001**, we made a diagnostic run on the slower machines, which were 4-17% idle. Two parts of the load collapsed. The machines' digests had about
1,534,000 violations of answers and 54,000 of service, and no others. The hypervisors' records were not judged.

A rehearsal of B at that commit, with six sites on three 2-core machines, had 5 violations in 82,912 calls. All were listings that named their own site in the first 3 s, while a machine had no idle CPU.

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

## The figures that 0.3.0 published

The campaign is `python -m skerry.lab.chaos.campaign --first-seed 57000`, five runs at once on a 32-core virtual
machine. Each of the twenty has six sites in two regions, 1% loss and five minutes of faults; five have five replicas. Each peak is one
run of [`verification/peak`](../../verification/peak/README.md), with the same seeds: 300 sites on 8-core machines, and five minutes of faults.

| | The campaign | The peak on 40 machines | On 20 | On 20 that also sent the load |
|---|---|---|---|---|
| Commit | `5c452f6` | `cfcbcf8` | `c4a3c14` | `c4a3c14` |
| The machines' idle CPU | | 40-66% | 6-28% | 5-21% |
| Calls; faults | 4,280,631; 595 | 12,334,843; 1,036 | 11,458,367; 1,027 | 11,688,135; 1,016 |
| Writes lost, limits exceeded, histories not linearizable | 0 | 0 | 0 | 0 |
| Rows missing from listings | 0 | 0 | 22 | 1 |
| Calls that failed, were late, or named a healthy site, with no fault to excuse them | 0 | 0 | **111,152** | **1,782,420** |
| Writes resumed after a leader was killed, at worst | 0.20 s, of 111 | 0.77 s, of 189 | **4.5 s** | **8.7 s** |
| After a leader was frozen | 0.79 s, of 41 | 0.92 s, of 114 | 3.2 s | 13.4 s |
| Listings whole after 15 sites healed | | 1.9 s | **not in 10 s** | **not in 10 s** |

**The check passes on forty machines, and fails on twenty, which ran out of CPU.** Forty were chosen after those two failures. The 23 missing rows are almost surely false alarms,
and the checker's rule was then corrected. Most of the last column's failures are one load generator's collapse.

No later commit has been checked at the peak, as the machines could not be had. At `5c452f6`, a third of the peak on one 32-core machine, 2% idle, had 299 faults and 3,914,302 calls.
Nothing was lost, exceeded or missing, and every history was linearizable, but **159,225 calls failed or were late**, and writes took up to 3.4 s to resume.

The promises of time need idle cores. Where the limit lies between the first two peaks is not known: 0.2.0 had 7 failed calls at 20-38% idle. With ten runnable processes to a core, answers stay right, but in seven runs
resuming took up to 2.4 s. A launch that got no answer may land at any later time; the checker then repeats its ending.

On nine virtual machines, with one replica of a site on each, 31 power cuts in five minutes (single
machines, whole sites, and all nine) broke no check in 267,274 calls. A build without the log's sync,
run beside it, failed *nothing acknowledged is lost* 1,107 times. The hypervisors' records were not
checked. [Separate machines](separate-machines.md) has the commands.
