# Every vouch for a region is an accepted loss

The rule stands, but its cost has gone: with [deposits](deposits.md), such a region no longer waits for every site.

**Decision.** A region that is vouched for always begins as after a restore. It no longer tries to find out whether the vouch was
mistaken. That closed the last case in which a vouch paid quota twice, and removed about 200 lines.

## The problem

0.6.0 asked the other groups whether they had seen more than the vouched disks held, and told its sites a milestone once a second so
that they could say. A payment in the last second, to a site that was then cut, had no witness in reach.
`test_nor_does_it_pay_again_what_it_paid_to_a_site_that_is_now_cut[0]` showed a project with 5 cores under a limit of 4.

## Options

| Option | Pays twice? | Cost |
|---|---|---|
| Ask for 5 s, and then go on (0.6.0) | Yes, after a loss that only a silent site saw | A message to each site of the region, and a write there, after most decisions |
| Store a milestone at other sites before each payment | No | A WAN round trip in every payment, to serve a rare repair |
| Wait for every site's answer, and recount only if one saw more | No | The same wait as a recount, and a second mechanism |
| **Take every vouch for a loss** | No | After a true vouch, no new rights until every site has answered once |

The [earlier proof](../bugs/mistaken-vouch.md) that the first row could not be bettered assumed that a launch may not be refused. The
promise is the other way round: if the deciding replicas are in doubt, refuse.

A site's vouch is different. Taken for a loss, it would drop the site's rights and tokens, and a cut site could not get them back.
A site also has hosts, which can show a loss.

The rule is in the replica (`store/operations.py`), so it holds whichever command sends the vouch. A region that 0.6.0 left in the
middle of its check takes that for a loss too (`directory/migration.py`).

## A blackout is the same doubt

A region needs no vouch if all of its replicas come back. So two or three disks could go back across a reboot with nobody's word on it, and
the region then paid a cut site's four cores again (`test_a_region_whose_disks_went_back_unannounced_pays_nothing_twice`). It sees the
same disks and the same silence as after an honest power cut, so the only safe rule treats both as a loss. Its nodes stand at different
sites, which makes an honest one rare. The cost is that of a vouch, and one reboot, or restarts of processes, do not incur it.

The first version had the rule in the store alone, for any replica with a region's role. That changed the rows of a stored fleet before any
service had started, so the directory's restorer now asks for it. The stored fleets also showed that a restore changed every key pair's
`id`, which was its last sequence.

The second version used the flag that sites use, which any two replicas set when they meet while recovering. That was wrong both ways.
Two of five cannot have been a commit's whole majority. And a third replica that kept its power but was behind has no flag, so the region paid
twice when that one was elected, on two seeds of eight. Now the replica whose recovery finds a majority recovering announces the loss among
the incarnations, which every later leader has.
