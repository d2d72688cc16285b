# Checks that were loosened

Several checks were given an excuse after they had failed. A model that wrote none of them read each change since 0.6.0, and asked what bug it could hide.
Where it could, it put that bug in and saw whether a check failed. [An earlier pass](../bugs/checks-excused-bugs.md) did the same for 0.6.0.

## Narrowed

| Check | What passed before | Now |
|---|---|---|
| A held-up site in the simulator | A site with a majority that committed nothing | The excuse is gone, and its seed, 501294, is filed as the product's. |
| A roll to smaller servers | Each deletion lowered the count that the next was judged by, so a roll could delete every server. | It is judged by the most members since the set's last change or any restore. |
| A set's stand-ins | One beside a member on a fenced host, or beside a move that needed nothing of its dead end | Both count as too many. A backup's fence excuses no deletion. |
| The mark on a row that a fenced host may know more of | Its absence, and its presence for an unheard host of another site | It is required once each host is heard or fenced. For a guest that was not found it is still only allowed. |
| `witnessed_fleet` seed 12 | Any failure | [The simulated operator was wrong](../bugs/retire-awaits-a-restoring-region.md). |
| `tests/quota/test_misled_mail.py` | Its own bug: datagrams reached a second member, so all three cases passed without the fix. | It sends none, and one case fails without the fix. |
| `tests/api/test_refusals.py` | A join with no port | Any join counts. Its case of a new port still passes if a site never leaves again, so `test_refused_first_port.py` is the test of that. |
| A chaos run's tenant of networks | Any 501 dropped that tenant in silence. | Only 0.6.0's own refusal does. |
| `verification/record`, an admin's 401 | Every one after a region was retired | None after a later login that met no fault |
| The audit of networks | After any site's restore, every lost or revived port | Only one that changed in the last second before that site went back, or in the time that was taken back if its hosts had just lost their leader. A first try left that case out for an accepted loss, and seed 76 showed a port that no host had. `redo_nothing_that_hosts_noted` is planted for it. |
| Reads after a restore and a fence, and ports after a restore | Tests asserted the old row, and the lost port, as right. | They assert 503, and that nothing is undone. |

`tests/simulation/test_excuses.py` plants a bug for the roll, the stand-in and the mark. The former checks of sets caught neither of theirs.

## Sound as they are

| Excuse | Why |
|---|---|
| Waits for a core are taken off the 10 s | Only those before 2 s and after 8 s. A node that gets no core then can neither read the request nor send the answer, as if paused. With the excuse off, one of 68 new seeds failed. Each late call's node had waited for a core through over 85% of it. |
| A download's body gets 30 s more | Its head still has 10 s, and no bound is promised for a file of any size. |
| Ages count from when the node sent the reply | No node can know how long its answer will travel. An age of 0 is still judged from the request's start. |
| The revoked token's check sends `freshness=true` | That is stricter. Without it a cut site could take the token and still refuse the list. |
| The audit of networks sends `freshness=true` | It asks again until no site that its tenant used is named. The simulator's still sends `complete=true`. |
| A launch or resize may fail beside a broken host | Not if a sound host had room, and after three failures only once for each rest. |
| A poll may be refused | Only with most sites and a region's node out at once. Nobody may then know which sites to name. |
| Power losses are left out of the peak's schedule | That check is of the test's own plan. A machine's power loss takes majorities on purpose, and its calls are still judged. |
| The audit of homes waits for copies | Only with batches of two entries, only while each wait gains rows, and after the servers are counted. |
| Refused reads put a resize's verdict off | The server is read again after the load, and must have its new size. |
| The dropped plant `take_a_limit_back_without_its_reserves` | Planted again, it failed four cases of `tests/quota/test_restored_ledgers.py`, with no seeds to hunt. |
| The dropped trap `hold_a_change` | Put back, it sprang 115 times in 23 seeds, and none failed. CI must still catch the three plants of abandoned calls without it. |
| Tests whose hosts keep no deletes | They test what protects quota and room once that file is lost. `test_recalled_deletes.py` and `test_free_ports_in_a_restore.py` test the usual case. |
| Three tests with the keepers off | Each tests the slower path that keepers would pass by. |
| `networks.lend` allows peers | A peer's replica has the same plan, and a borrower takes only a plan whose digest the region gave. |
| The `ip=` filter has four patterns | Each must give exactly its rows, and one must both keep and drop some. |
| `test_refused_first_port.py` | Both cases fail if the site does not leave again. |
| A record of a split index | A lost part excuses its own projects and admins, who need every part. An own row's age may be only a wait within its call. |
| `tests/waits/table.toml`, and the known misses of `verification/scale` | They count costs, and excuse no answer. Each miss has a bound. The row for a restored region's affinity groups is back. |

Most tests that were deleted since 0.6.0 went with their mechanism. Of those about listings, hosts, keys and vouches, 39 cases still load, and were run on this code.
Of the 31 that did not plainly pass, 14 were traced. Three are [a stolen site's limits](../../docs/guarantees.md#access), and none of the others gave a wrong answer.

## A second reading

Another model read each change to a check from 56f9af65 to 81708ab6.

| Change | Verdict |
|---|---|
| A roll's count of members | It was looser than before while a set had two copies, as the smaller one's number capped the present count too. Now it caps only what is remembered. No planted bug shows that case. |
| Stand-ins, a backup's fence, and the mark on old rows | Stricter. The three planted bugs are caught. |
| The operator who gives up an awaited site | It allows one more way out, only for a region that once stood at two sites or fewer, and excuses no loss. |
| A record's cut site that had no majority | A new excuse. At first it covered a majority that came back between two outages, which 84f85de7 ended. |
| A record's wrong clocks | They excuse nothing in the older profiles. In their own, one site's wrong clock ends the check of the whole fleet's past usage for the rest of the run. |
| An admin's 401, and the chaos run's 501 | Stricter. The text that is looked for is 0.6.0's. |
| The test of a leader's death | Its file is as in 0.7.0. Its meter no longer counts finalizers, which moved one of four cases by 0.1 of a point. The meter's own test fails without either change. |

## A third reading

Another model read the changes to checks from ca6c6c11 to b6788d2c, except the table of waits and the tests of homes' moves and of restores.

| Change | Verdict |
|---|---|
| The audit of networks | Stricter, as any site's restore used to excuse every port. It is [still too wide](#still-wider-than-their-promises). |
| A cut site's launch once a dead host is fenced | Switching the other hosts off suits the new rule, but dropped the case in which they keep running. That is back. |
| The [word of an agent that kept running](../bugs/cut-site-awaited-a-dead-host.md) | Two of its four conditions had no test. Taking out any one now fails a case. |
| Repeated fetches on a slow link | It now runs on a region, with the same bound. A site's pieces are larger on purpose. |
| A port that has come back to a site | It turns off the return after a refused launch, to reach the same state as before. |
| Tests that left `test_open_*` files, and those of the roll call, of fenced hosts' ports and of a starved node | Each asserts as much as before, or more. |

It also read each file of `simulation/checks`, `src/skerry/lab/chaos/checks` and `verification` that has lost lines of code since 0.6.0. These excuses were not on this page. They were judged by reading, with no bug planted.

| Excuse | Why it is sound |
|---|---|
| A launch may be answered from entries that a restore was just replacing. | Those entries must have been committed, and must create that launch's servers. |
| A server may be created, or renamed, a second time. | Only as a host gives it back. Its site must have had no record of it since it went back, and the edit must keep its old revision. |
| A restored server with no guest needs no room if the backup was deleting it. | It never gets a guest again, and a guest with no claim still fails another check. |
| A set's members are left out of "server groups hold". | Their policy is soft, so two may share a host. |
| The escrow's model has sites that keep a deleted project's totals. | Only in the new searches of deposited ledgers, as the product does. The search must fail without that rule. |
| The recovery model's `SOUND_DISKS` | Only one new search uses it. Every older search is still run, and judged by the same script. |

## A fourth reading

Another model read each change that took lines from a check since 0.8.0, and compared the shorter [guarantees](../../docs/guarantees.md) with 0.8.0's. It planted no bug.

| Was looser | Now |
|---|---|
| The scale check let a known miss grow without bound. | Each has a cap again: 0.8.0's where it still misses, or lower. The new costs have 10% to 20% of slack. |
| The step of `skerry restart` that discounts an unbuilt site of 0.5.0 stayed, and its only test went. | `test_building_a_site.py` tests it. |
| That a wide network holds up no small one went with the hints' budget. | It is tested with guests that all talk. |
| The pacing of a set's edits was tested only with metadata. | New user data is a case too. |
| A test of an ended role lost the state in which only the ending refuses the token, and one of a full network changed its subnet. | Both are as they were, and pass. |
| The guarantees lost four clauses, and did not list a cut site's refusal of an admin's chosen password. | They have all five. The other details that left that page are in the reference, but for the 4 s in which an endpoint keeps asking a home. |

| Sound | What tests its promise |
|---|---|
| Rehearsed writes and batches | `test_overtaken_writes.py` and `test_parties.py` have each case that does not count scripts or batches. |
| The memories of an upload's first try | No state is left to lose, and `test_repeated_pipes.py` sends the tails. |
| Running beside 0.6.0 and 0.7.0 | Tokens from before an upgrade are used in `test_upgrade.py`, unsigned ones in `test_stored_fleet.py`, and datagrams in `test_under_load.py`. |
| Kept links to far relays | `test_far_regions.py` and `test_mesh.py` |
| The walk excuses the list of retired sites. | 0.8.0 kept that row too, but only after a tick, and a walk has none. |
| Three round trips for a change just after a beat | 0.8.0 took three at 1 of 21 moments, where the beat does at 3 of 20. |
| More images at once before an ending, a full disk at a doomed host, and a random admin's password | Each restores its test's premise, and no assertion changed. |
| No way is demanded to a port on another network's unrouted subnet. | No packet can reach it, and a stale way to one still fails. |
| Generated regions date each log for a region. | Real ones do. The former answer made a site search for homes that were not silent. |
| A region's bytes may grow 2.7 times at 5,000 sites. | 0.8.0 allowed 3.2 times, though of a base that was a quarter smaller. |

**One new excuse is not sound.** An index node's messages at 5,000 sites met their target in 0.8.0, at 840 a second. They are now 994, and were listed as a known miss
with no cause found. The growth is in `listing.push`: 13,178 frames in 10 s against 10,200, with only 6% more bytes. Find why pushes became smaller, and take the entry out.

These are looser than in 0.8.0, because the product changed:

| Check or promise | In 0.8.0 | Now |
|---|---|---|
| Tempest's whole run | At least 380 passes | 360. Twenty tests upload `raw` data of no stated size. What they went on to test is in `tests/compute/test_demands.py` and in two new tests of `tests/api/compute/test_images.py`. |
| A tenant's launch or delete at its own site | Its audit entry was in the file before the reply. | Up to a second later. A crash leaves the receipt, which lacks the timing. |
| Making or changing a server set | It waited for keepers. | For trustees too, and one more round trip |
| Far ports | Every site knew all that it could reach. | Only once a guest sends |
| Readings for ten new ports, where six sites all talk | At most 40 | 49, with a bound of 80. They have no budget. |
| A usage report beside a cut site | 200 for a project with no server there, which could be wrong | 503 if the project has had quota there |
| A cut site after a power cut | It did not wait for a host that was down before, and could lose writes. | It waits for a fence. |
| A cut site's logins | Any password | Not one that an admin chose |
| Resuming by witnesses | Any four hosts | Four that run neither a node nor a foreign guest |
| A busy leader's answers to its agents | At most 12 | The test's agents have no disks. With disks, the archives' calls make it 18. |
| A set's tombstones | Trimmed at the deletion | At the tidier's next look |
| A bare token | Under 300 characters | Under 303 |

## A fifth reading: replays, the gate at the trustees, and votes

A model that wrote none of those three changes read the tests that they changed or deleted. It planted no bug.

| Was looser | Now |
|---|---|
| The test that a revocation outlives its region in a half-upgraded fleet went with 0.6.0, and had no heir for 0.8.0. | It has one, and an ending hurries old sites again. |
| No simulator seed had trustees' copies that were really gone, only doubted ones. | Half of those seeds do. |
| A fence of one host gave up its archive if two others had any archive. Only a fence of two was tested. | No plain fence gives one up, and three hosts are a case. |
| The simulator stopped counting a live migration's paused copies as running, after two seeds failed. That is right, but those copies were [a bug](check-of-0.9.0.md#replays-the-gate-at-the-trustees-and-votes) that nothing else flagged. | The bug is fixed, and a test covers it. A copy that is received may not run or replace the live one, and none takes over from one that runs. |

These are looser than in 0.8.0, because the product changed:

| Check or promise | In 0.8.0 | Now |
|---|---|---|
| A change of the directory | It needed half of the region's keepers, or another region. | It needs three of five trustees. With three dead it waits until one returns or is retired, and in a fleet of four, two sites may not stop at once. |
| Ending access in a fleet of one region | It worked with three of six sites dead. | If those are trustees, it gets 504 and the token stays good. |
| A dead region's last changes | They came from any site that had them. | They come only from a trustee or a region. During an upgrade, a site of 0.8.0 gets those that it missed only from a region. |
| A revocation beside a busy site | It waited up to 4 s for that site. | Up to 2 s, and only for a trustee |
| An ending, in the table of waits | 7 to 9 round trips once the others are found silent, and 17 to 19 as they fall silent | Two more for most rows, as the home asks the trustees for its lease. Only the worst rows were run again at 100 sites. |
| A restored site with a silent host | It served the other hosts' servers, and a fence was enough. | It serves none until that host is heard or its archive is given up. |
| The rows of a host that is given up | They were `UNKNOWN`, and the simulator checked that. | They show as current, though that archive may have had later ones. |
| Writes that only silent hosts saw, at a site that went on | Their servers were adopted. | Their guests are held with no record. |
| The scale check of an index node | Its rows and lines met their targets, and its links were capped at 5.6 times the smallest fleet's. | Both are known misses, and the cap is 7.5. |
| A split index on real processes | A lab's test and a recorded profile | Only the simulator, though fleets that 0.8.0 split stay so |

These are accepted, with a cost:

- The simulator's small page of a deposit rose from 300 to 3,000 bytes after `homes` seed 2 failed. A mark alone is over 800 bytes, so that seed showed a slow copy and no wrong answer.
- `test_lagging_copies.py` runs only without the gate. Over a dozen tests of restores run only without archives, as they judge the comparison with guests.
- In `tests/compute`, a fence gives the host's archive up unless the test says otherwise. So few tests try the plain fence that an operator types.
- The scale check no longer counts the redial of a kept link, which an earlier stall broke, as a link that bursts opened.
- `verification/record` still gives a restored site its weaker checks. The replay would allow the full ones.

## Still wider than their promises

- **The audit of networks** goes by time alone. It also excuses ports that changed at other sites, or while the restore's command ran. In three seeds with a site's restore, that was 7%, 27% and 37% of the items changed.
- **A chaos run excuses a 429 while under 15% of its cores are idle,** and a record only notes late answers under 10%. On a busy machine they say nothing of time.
  They run on CI's shared cores, where a stricter bound would fail by chance. `tests/overload` judges refusals in the simulator.
- **A roll to smaller servers** may pass over unfilled places whether or not a launch lacked room. The check sees no refusals.
- **A pinned flavor's 409** is not judged by the simulator's count of room.

## Two changes to the escrow check

- **The searches now reach the form in which a site really stores its era.** A gate for 0.6.0 had kept them from it. With that gate gone, three searches failed, and they fail on 0.8.0 with the gate open. The search had offered a retired site
  an era as another site stores it, without the names that every note puts back. It now offers the era that the site's own code would send.
- **Walk 572 counted a reserve that no site held.** The reserve was set while its project was over its limit and another site was cut, and that site later spent rights that it had from before. No design can prevent that, and the request for such a reserve gets 409, a guard that the walk goes around.
  A reserve that was never filled is now left out, but only for a launch at a site that has not heard of the recount.

## A storm's drain of a host that is down

Seed 47 of `tests/compute/test_storm.py` drained a host 10 ms after its fence was lifted, before its agent had been heard. The refusal was right, and the test had passed only by its timing.
It now accepts that refusal from a host that has been fenced, if the host is up within 5 s and a second drain succeeds. Its seeds and steps are the same.
A second reader agreed that all three checks were wrong, and asked for these two narrower forms.

## Checks that met live migration, the gate and the replay

- The table of routes has a third host, as its servers had filled two and a move had no target.
- The simulator's check of disks allows the paused copy of a live migration that a restore has interrupted.
- Three tests on real processes expected what the gate and the replay have changed. A restored site is now awaited before it is read. A vouch with two silent trustees now waits and names them. A change that one site alone
  has stored shows nowhere, and needs no `--trust`, which `test_going_back.py` still tries.
  A second reader found each promise still tested, with two gaps. No test now types `--trust` on a command line, and the wait for the restored site forgets a wrong name at one node if another answers 503 in the same pass.
- Two simulated tests changed too, and the second reader found them as strict. One waits for a boot's report, which may now wait 0.1 s for a commit. In one, a restored region that cannot store its decisions refuses a launch, which is sent again afterwards.
- A third allowed a healed site 14 s to drop a peer, in place of 10. The second reader found that [the product was wrong](../bugs/healed-site-kept-a-departed-peer.md), so it allows 10 s again.

## A retirement that its images' home awaits

In `fleet` 2800, [a retirement and a region awaited each other](../bugs/retirement-and-region-await-each-other.md). The simulated operator now gives `--give-up-data`, as the refusal advises,
but only if the home of every named image is restoring and awaits that site's deposit alone. Every image must still be readable afterwards. A second reader agreed that this is as narrow as the wait, which is still open.

## Checks that met a seat for every host

- A test of the six seats' places went with them. It required any rack to leave two witnesses if it left two hosts, named in order. Its successor runs the fault, with the worst choice of hosts, but [a site of 12 or more must now keep three to six](every-host-a-witness.md#quorums).
  For the same reason, `resumption` leaves three hosts outside a lost rack in its new seeds of 16 hosts or more. Its other seeds leave two, as before.
- A test powered off "the witnesses" of ten hosts, and left the others to hear of a vouch. All ten now sit, so it names six.

## Lists of ports with a silent site

Such a list was refused, and [now has that site's last known rows](ports-of-a-silent-site.md). `test_a_cut_site_serves_its_ports_and_nobody_calls_them_missing` expects those, and the refusal with `complete=true`.
`verification/record` let no plain list lack any port. It now excuses one unless two sites had read it at its home from 5 s after its making.
- A test made an old agent by taking one back a release under its guest, [which a site now refuses](../bugs/last-release-opened-newer-data.md). It boots that guest afterwards.

## A backlog that drained too soon

`test_no_ending_waits_behind_a_tenants_images` first checks that its site is still behind. Once [replicated rows were compressed](cheaper-projects.md), the site had caught up by then. Its backlog is now 300 images, and was 150. Its bound and seed are the same.

## A sixth reading: the native table, silent sites' ports and witnesses

A model that wrote none of those changes read the three entries above, every test and check that lost lines since `da7b606f`, and the 25 checks that have lost most since 0.8.0. It planted two bugs.

| Was looser | Now |
|---|---|
| No planted bug tripped "ports and their claims agree", once adoption had gone. | One leaves a server's copy of its port unchanged, and seed 1 catches it. |
| A slow node's 429 was no longer checked for `Retry-After`. | It is. The value is always 1, so the test no longer expects more. |

| Sound | What tests its promise |
|---|---|
| The deleted test of a keeper too old to read its copy back | 0.8.0 serves that call, and nothing older may run beside this release. |
| `test_filters.py` no longer compares `plans_at`. | That is a revision, which a restore changes. `test_restored_host_filters.py` tests its use. |
| Three tests counted the rows that a poll decoded. | It decodes none. Two keep their counts of listed rows, and `test_rows.py` compares a shelf with a sorted list. No test bounds the rows that a poll passes over. |
| The poll that goes by stamps alone is planted in another function. | It is still caught, but first by seed 254, where an earlier commit took 50. |
| A forged push is sent by the test itself. | All three must still be counted as dropped. |
| The doubled backlog, the old agent's guest, and the six named witnesses | Each restores its test's premise. |
| The model of notices, the split index's excuses, and the bugs planted in rehearsals and adoption | They went with their mechanisms. Other plants trip each of their other checks. |
| A status call that takes the long way is not refused as dear work. | No call is refused by a draw any more. |

These are accepted, with a cost:

- A plain list of ports may lack one that two sites had not yet read. That excused a third of the rows in two runs, also at sites that were not silent. Eleven rows were in fact missing, and were not traced.
- `resumption` leaves a large site the three to six hosts that it now needs, where 0.8.0 needed two.
- A guest of 0.7.0 whose host never ran 0.8.0 has no list of its disks. If its ephemeral disk is removed by hand, the agent does not notice.
- `verification/record` takes any refusal that names a volume's passing state for true.

That reader also changed four checks of `verification/record`, which had raised false alarms: for [a cut site's aggregates](../bugs/checker-misses-a-lists-silent-sites.md), [a failed boot's port](../bugs/checker-misses-a-failed-boots-port.md), [a host's record](../bugs/checker-replays-a-hosts-record.md),
and a deleted port that a list shows as `UNKNOWN` while it names a silent site. Three new spoilers show that each excuse ends with its fault. The last also raised three alarms in `index` seed 5774, whose runner had judged it a gap in the check. That record now holds. Nobody else has read the four changes.

## An old node that returns to an upgraded site

`test_sets_in_upgrade.py` started 0.8.0 on a directory that had been upgraded, [which it now refuses](../bugs/last-release-opened-newer-data.md). That node is now down while its site upgrades. No assertion changed.

## Guests that move with a volume

The guest of `tests/lab/test_live_migration.py`'s fault tests now counts on a volume too, and goes on from the lower count. A second reader found that as strict.

## The scale check's cap on an index node's lines

The cap is a multiple of the cost at 300 sites, which the native table cut from 273,000 lines a second to 121,000. The larger fleets gained less, and so passed it.
The multiples went from 1.6 and 2.5 to 1.95 and 3.45. That allows 236,000 and 417,000 lines, where it allowed 437,000 and 682,000. The target is still missed. A second reader found the new cap stricter.

## A last reading

Another reader went through those four changes to `verification/record`, the rewritten `test_sets_in_upgrade.py`, and the bench's `test_usage.py`, which now reads CPU through `machines`. Each excuse needs its own fault, and no assertion or bound changed.
`test_sessions.py`'s agent now greets with today's format, as a site refuses an older agent on a host that has run this release. No assertion changed there either.

## A change that overlaps a replay, and two expected failures

`test_staggered_restore.py` demanded 200 for a change that it sent straight after a vouch, and once got the 504 that a site may give while it replays its archive. It now reads the server first.
`test_name_servers.py` asks for its blueprint through the agent's call, as the function that it used is gone. A second reader found both as strict.

Two fault tests failed once a fix had moved their random draws, and they fail on other seeds without that fix. No limit, seed or load was changed, but they are now expected failures, and their bugs are open:
[a hidden power](../bugs/slow-disks-hide-a-live-power.md) and [a lost region's share](../bugs/lost-region-takes-over-half.md).
