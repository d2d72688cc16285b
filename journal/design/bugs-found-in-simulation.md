# What the simulator found

**Decision.** Each simulated process has its own event loop. A check is changed only after its failure has been traced,
and planted bugs show that the checks can fail.

**Result.** The simulator found the bugs below, and their seeds are kept as tests. Most first failures were its own.

[docs/internals/simulation.md](../../docs/internals/simulation.md) describes the simulator. Every seed named here is in
`simulation/failed_seeds.toml`, which the tests run. The model's finding is in
[recovery-model.md](recovery-model.md).

## Bugs in the product

**A storm of retries** (store seed 5). No check failed. One seed sent 20,284 frames where its
neighbours sent 400 to 2,900, and counting them by method showed 10,000 calls answered "catching
up". A call to a group pauses between rounds, but skipped the pause if an attempt was still running.
Once a hedge made two attempts overlap, one always was, so callers retried at the speed of the LAN
against a site that was trying to recover. Rounds are now paced by when they began.
Test: `test_overlapping_attempts_do_not_become_a_storm`.

**A fence wrote off a task that had happened** (fleet seeds 48 and 63). The audit found a guest
paused whose record said running, a minute after the last fault; a check at commit found a 2-core
guest on a 1-core claim. Fencing fails whatever waits for the host, but the agent may have done the
work and lost its report. Nothing compared the two again when the fence was lifted, so the record
stayed wrong and the room could be sold twice. Now a host whose fence is lifted takes no guests until
its agent has listed them again, and an attaching agent drops work that the site no longer awaits.
Tests: `test_a_resize_that_a_fence_wrote_off_keeps_its_room_if_it_happened` and the one after it.

**A listing lost the server that its own endpoint had just launched** (fleet seed 252, one in
1,200). When a site could not confirm a read for 2 s, the index stood in for it. The age was true,
but nothing was flagged and the launch was missing, and a tool that reads absence as deletion would
have made a twin. The page now names the site and adds what the local replica has applied.
Test: `test_server_launched_just_before_its_site_lost_quorum_is_listed_there`.

**A killed leader was waited for** (failover seed 1025). Writes resumed after 1.29 s, against a limit
of 1 s. A short isolation three seconds earlier had stretched the election timeout, which is meant to
keep a busy machine from looking dead. The followers had seen the leader's connection close, and they
now stand for election at once when it does. A leader that dies silently still costs the stretched timeout.
Test: every seed of the `failover` scenario.

**A 403 while a core was free** (fleet seed 1004002, one in 15,000; then 61500). A site holds rights from its pool
and from the ledger, and answers their recalls at different moments. It told its pool that two cores
were in use, the server was deleted 43 ms later, and the answer to the ledger covered only the
ledger's rights. So the ledger counted 9 of 9 when 8 were used. The first fix had the launch's own site
ask again if its idle rights would make the room. That left the same race at any other site, which
seed 61500 met within the next thousand fleets. A site now answers the ledger with everything that is
idle on any edge, as far as the ledger's edge goes, so it counts for no more than it used at one moment. Seed 3003010
then had a site repay its pool between its two answers, and the ledger now polls that pool again ([quota-escrow.md](quota-escrow.md)).
The quota model's figures did not move (60 sites, one seed: 2.60% wait, p99 36 ms, before and after).
Tests: only the two seeds, which met the race at `395a85d` and `22f778c` and pass there with the fix.

**A lost acknowledgement was never asked for again** (store seeds 2056683 and 2079549, two in 79,000).
Thirty seconds after the last fault, a new leader had still not committed its first entry, though every
voter had synced it. Two acknowledgements had been lost. A leader asked again only for a new entry, or
when a follower was unhealthy or had been silent for three beats. But a read was waiting for that commit,
so the leader probed on every beat, and the echoes kept the followers from looking silent. It took no
writes before that commit either, so the group refused everything for good while its status named a
leader. No answer was wrong. A heartbeat now asks again whenever an acknowledgement is outstanding.
A fix can pass a seed just by sending it another way, so both were also run on the old code until they
stuck, and the new rule was switched on then: they agreed within 0.2 s.
Test: `test_a_write_whose_acknowledgements_were_lost_commits_while_reads_go_on`.

**A late answer hid a newer kept row** (fleet seed 7100682). A forwarded migration took 3.2 s to be answered.
With no index in reach, the endpoint listed the row of that answer, at revision 82, over the row that its site had kept,
at 95, and gave it the kept rows' age. Kept rows state no revision of their site, and the answer had merely arrived
after them. The rows' own revisions now decide. If the kept rows lack the server, it may be new or deleted since, so
its site gets the greatest age that the answer can have, and is named up to 5 s sooner after a cut. Sending each site's
revision with the kept rows would be exact, but 300 of them would use up the allowance of 1,000 bytes a second.
Tests: `test_the_later_of_a_late_answer_and_a_kept_row_is_listed` and the next.

**A list ran out of time at a heal** (fleet seed 7100718). It waited for an index until 2 s were left, and then for
2 s for its leader to renew the kept rows, and so got 503 at a site that had servers to show. The second wait now leaves
a second. The seed is its only test.

**A region awaited a change that it refused** (fleet seeds 7100747 and 91215). After a power cut a region takes no
change until enough sites have answered. In one seed it awaited a site that was being retired. In the other, the sites
refused its leader, a new node that had yet to be published. Either change needed that region. The first fix
told only the regions of a retirement, and the second seed still failed. A repair that meets that refusal now sends the
map straight to every node. Test: `test_a_site_can_be_retired_while_its_region_awaits_it`.

## Mistakes in the simulator

Most first failures were the simulator's. Each was traced to its cause before a check was changed.

| seeds | the check demanded | why that was wrong |
|---|---|---|
| all of the first 600 | that an acknowledged write is in the true log | The answer comes in the very step that commits, and the log was read after the step |
| 33 of the first 100 fleets | a claim on every server's host | During a revert, a server still names the host that it has just left |
| fleet 137, 210 | that a client sees its own launch | Its site was named as unavailable, which is the documented exception |
| fleet 2, 81, 102, 181 | no 404 for a new flavor | The ids looked like names, and a cut-off site must answer look-ups by name |
| fleet 75 | that an affinity group shares a host | It may leave a fenced one |
| failover 148, 210, 1251 | no client error | Request ids were shrunk to 0.3 s, less than one retry |
| store 82464 | progress, with two of five disks damaged | A third looked damaged: a power cut had kept a restarted process's first write and torn its predecessor's last. The real disk syncs a file on opening it, and the simulated one did not. It was the one failure in the first 87,542 seeds of a campaign, which was then started again |
| store 29940 | a read through every member | One was added at the last moment, and was still starting on a stalled disk. It was the one failure in the first 67,911 seeds of the next |
| fleet 1002725, 1009619 | an empty fleet after deleting everything | A launch with an unknown outcome was still waiting for quota, and landed during the audit |
| failover 88746 | writes within 1 s of a kill | The kill came during a handshake, and the simulated kernel sent no reset, so the client waited 1 s |
| failover 1055, 1248, 1438 | writes within 1 s of a kill | A second replica's disk was still stalled from the fault before |
| fleet 91610409 | that a fence can be lifted as soon as its last affinity member's delete is accepted | The fence was older than a restore, so the delete waited a few milliseconds for the host. The audit now waits for it to finish |

## A snapshot that never got its turn

Store seed 4052664, one in 100,000, left a recovering replica at entry 29 for good. It needed the leader's snapshot, and the
leader offered it with every heartbeat. But its own log was over the simulator's tiny compaction limit, and stayed so, as its tail
was uncommitted. So it was always compacting when the offer came, and the offer was dropped. An offer now waits for the compaction
to end. The seed is its only test.

## What the planted bugs taught

The store passed its first 6,000 seeds, which said little until the checks were shown to fail.

- **Waiting for a lost write is too slow.** "Acknowledge before the sync" was first caught at seed
  322, and after a change to the storm not in 3,000: a loss needs the right disks to lose power within
  a millisecond. Every commit is now checked against the synced bytes on the drives. The first seed then catches it.
- **Random faults do not find five-step races.** Ignoring incarnations survived 3,000 seeds, even
  frantic ones. The model's counterexample became a fault of its own: one follower alone takes an entry,
  and forgets it out of the leader's sight. With that and the check of the drives, it takes 19 seeds.
- **One plant was never caught**: voting again in the term of a recovery, in 3,000 seeds. It needs a
  vote to arrive after its sender's process has died, and a closed link delivers nothing. It is not
  among the planted bugs; the model finds it in 275 states.
- **A plant can go stale.** One that merely crashes the product would count as caught, so each
  names the promises that may catch it.

## Why one event loop for each process

The alternative is one virtual-time loop for everything, with tasks tagged by process. Then a pause
or a kill must find every timer and callback of one process inside the libraries. With a loop each,
a pause stops draining one queue and a kill drops it. The one trap is that a dead process's `finally`
blocks would run whenever the garbage collector chose, inside some other process. They are run at the
kill, after its links, disk and boot memory have been taken away.

## A false 403 while a region retired

In `homes` seed 944008, a tenant's change to a key pair got 403. Its site had joined another region, whose door had not yet heard of any move and so forbade the call.
A door gave the milder 503 only once it knew of some move, which misses a fleet's first. It cannot tell a misplaced node from one with a newer map, so it now turns both away with 503.
The test is `test_a_door_that_has_not_heard_of_a_sites_move_turns_it_away_for_now`.

## A download that was timed to its end

In `fleet` seed 501105, an image's download began after 0.2 s. The call for its second block was lost, so the endpoint waited 10 s and then read that block again. The data was right, and whole after 10.4 s.
The check was wrong to hold the end of a download to the 10 s, as no such bound can hold for a file of up to 1 TiB. It now holds the status and the first piece to the 10 s, and the rest to the 30 s after which a silent download is broken off.
A shorter wait for a block was not tried, as a thin link needs seconds for each.

## A restarted node refused what its peers took

In `fleet` seed 501270 a site had just lost touch with its agent and its region, so its nodes would take writes for up to 15 s more. One node restarted, and refused writes at once.
The leader told it only of a host that it had itself heard within 4 s. It now passes on its own acceptance too, with that acceptance's age, so the 15 s do not grow.
The test is `test_a_node_that_restarts_is_accepted_for_as_long_as_its_group_is`.

## Two limits that the checks did not know

| Seed | What happened | What the check now excuses |
|---|---|---|
| `fleet` 501294 | A site's only witness was parted from it, and 0.9 s later a node lost its power. The site was [held up](../../docs/internals/store.md#witnesses), as it must be, for over 3 s. | Only a refusal that gives that cause, at a site whose two faults began within 2 s, while the node may still be away. |
| `fleet` 13, on a branch | Both keepers of an image were lost for good. The second was cut 0.3 s after the first was retired, so no third site had a copy. | An image that two sites held when it was confirmed, once all of those are lost and the operator has [given it up by name](../bugs/retired-the-last-keeper.md). |

The second also showed a broken message, "The image's data is kept at , from where". It now says that the data is lost if every keeper was retired.

## A held-up voter named the wrong cause

`fleet` 501294 failed again once other changes had moved its timing. Only the candidate of a held-up site knew why it could not lead, so the replica that voted for it
told clients that it reached no majority. A candidate that awaits its witnesses asks for votes again at each heartbeat, and a voter now takes that as the sign.

## A dead agent's late hellos made its successor a copy

In `volumes` 359, a host was cut off and restarted. Two hellos of its dead agent reached the leader after the new agent's, and two were taken as proof that the older one was alive.
The live agent then gave up its directory's identity, and the host stayed refused until an operator accepted its disk. The older agent must now repeat a number from its refusal.
The test is `test_a_dead_agents_late_hellos_do_not_make_its_successor_a_copy`.

## A log's raised header was only in the page cache

In `store` 428, the write that gave a log's header 0.9.0's format failed its sync, and the next process read the header from the cache and trusted it. A power cut would have lost no entry, but would have let 0.8.0 open the log.
A starting replica now writes that header again, [as it does its last frame](failed-syncs.md). The test is `test_a_header_whose_new_format_failed_to_sync_is_saved_by_the_next_process`.
