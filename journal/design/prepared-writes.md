# Prepared writes

**Superseded.** 0.9.0 removed them, as they helped only at twenty times the hottest site's rate, and cost a site 9 to 15% more
CPU at 700 launches a second. `experiments/prepared-writes.patch` puts the code back, on the commit that added that file.

A busy site rehearses launches, deletes and agents' reports on copies of its state. Its leader checks each rehearsal's
script in C, adds its counters and stamps it. By itself that took 21% off the leader's CPU for a server's life in the
simulator. Together with other changes, a real leader is now full at about 1,700 launches a second and 570 µs a life. The
targets of 3,000 and 180 µs are **not met**.

## The problem

After [batches](batches.md), transactions' bodies and their frame were 37 to 50% of the leader, and no function had over
5%. Three rounds of tuning had not moved a site's limit. Plain optimistic transactions would not do: in a real log, 26 to
40% of launches conflicted on quota rights.

## The design, and the options at each point

| Question | Chosen | Others |
|---|---|---|
| What runs on the copy | The usual code, given stand-ins for tokens, quota and the record of deletions. A quiet site's code has no new branch. | The prototype had `if preparing` in eight places. |
| A host's use | A tally: the row's bytes with holes for its revision and counters, and an amount and a ceiling for each. C knows nothing of hosts. | Comparing the whole row would doubt about one script in five at 3,000 a second, by estimate. |
| Quota | The leader calls the usual `spend` and `release`. | They are 9% of the leader. A tally might save half of that, as the leader must still note each launch for its advice. It would state the quota rule twice, and each payment would doubt scripts. Not built. |
| Time and revision | Blanks: integers that record what they are compared with, and refuse arithmetic. The rehearsal finds their places, and the leader fills those in. | The rehearser's own clock would reorder ids and mislead polls. Replacing bytes at the leader would let a client's text be changed. |
| A revision's width | The shortest, so a value travels in pieces. | Nine bytes could be patched in place. But listings compare a stored row's hash with that of the same row encoded again. |
| Log entries | One for each client's write, as before. | One for a batch would give two keys one revision, and two requests one id. |
| Reports | They still come to the leader, which hands them out in batches and keeps its sessions. | Sessions at followers need [a protocol for unsent boots](couriers.md). |

| Danger | How it is met |
|---|---|
| Request ids, deadlines | A script is one more field of a request, which keeps its id, deadline and outcome. A doubt is settled in the same transaction. |
| Reads | A rehearsal answers nobody and leaves its copy unchanged. |
| Restore, vouch | The script has `restored_at`, and the least revision that it may get. |
| Groups, moves, launches of several | The stand-in for the scheduler makes no plan, so they run at the leader. |
| Keys | Each has its own revision, and the leader checks that it is still absent. |
| Polls | Every stored time is the leader's, and so is the time in an id. |
| Dead and failing hosts | The leader checks the proposed host's standing. A host that failed its last boot is never proposed. |
| Trust | No call that an agent or another site may make has a place for a script. |
| Upgrade | A script names its release. A node of 0.6.0 refuses both new calls, and is left alone for 2 s. |

## Each step by itself

These are µs of the leader for a life, from `python -m benchmarks.lives --per-s 1500 --seconds 2`. It has no TLS and no
reads. The versions ran at once on one core of a crowded machine, three times.

| Version | Runs | Gain by itself |
|---|---|---|
| Before | 625, 658, 575 | |
| Scripts, replayed in Python | 530, 566, 559 | 11% |
| Replayed in C | 475, 500, 484 | 12% |

Guests that take time to boot changed that. With 64 hosts and `--per-s 800 --seconds 4 --boot-ms 1800 --life-s 2`:

| Version | Runs | Launch p99, ms |
|---|---|---|
| Before | 796, 798, 831 | 31, 26, 27 |
| Scripts, taken only for a host with under 8 boots under way | 829, 839, 909 | 63, 59, 116 |
| Also for a host within about twice the boots of the leader's own last choice | 651, 663, 697 | 19, 23, 24 |

Taking a follower's batch in one step, with no future or context for each write, went from 476 µs to 442 in a sampled
profile at 3,000 a second. Those are single runs at different times, so the gain is no larger than their noise.

With 1,700 lives a second and pipes slowed to 40 ms, the leader ran 45% of the reports itself, as batches outgrew their limit
of 200 and their 0.15 s. With 1,000, and time in proportion, it ran 15%. That is one simulated run each, and it came after
the runs below.

## Real processes

These are from `experiments/leader_profile/show.py --seconds 8 --cores 8 --senders 4 --agents 2`, with the whole mix of calls,
on a quiet machine of 32 cores. Each later commit also has changes to workers' reads, so no column shows this design alone.
The first two ran alternately.

| | `4c59688`, before | `431721e`, with the replay in C | `759772c` |
|---|---|---|---|
| Launches offered a second | 1,200 | 1,200 | 2,000, of which 1,787, 1,698 and 1,698 were served |
| The leader's µs for a life | 890, 847, 810 | 745, 729, 710 | 555, 580, 570 |
| Launch p50, ms | 148, 122, 69 | 23, 19, 19 | 97, 120, 111 |
| Launch p99, ms | refused, 706, 602 | 103, 63, 49 | |
| The site's ms of CPU for a life | 7.87, 7.31, 7.01 | 8.51, 7.74, 7.67 | 7.44, 7.81, 7.71 |

The last commit also rehearses reports at workers, and gives agents fewer answers while the leader is full. Neither was timed
alone. Rehearsals cost the workers 606 µs a life, which is twice what the same bodies cost the leader.

A leader and then a worker were killed at 600 launches a second on four crowded cores, with one status read for each launch
and no pages. No answer was wrong, and the closing audit found every server. About 97% of the scripts were replayed. Most
doubts were of deletes. An earlier such run had quotas cut to as few as 15 servers, and counted 190 refusals for quota as wrong.
Its deletes were seconds behind, so those refusals were probably true, but that was not checked.

## What is left

The 570 µs of the last run were spread as follows, so no one change would halve them.

| Part | µs |
|---|---|
| Transactions that still ran at the leader: reports that were not rehearsed in time, doubts and quota's own | 89 |
| Replay, and then tokens, quota and deletions | 29 and 51 |
| Calls, TLS and the event loop | 107 |
| Applying, receipts and trimming | 76 |
| Agents' sessions | 65 |
| Its own workers | 64 |
| The frame around each transaction, and Raft | 41 and 18 |
| The rest | 30 |

A paced project's writes go to the leader alone and without their scripts. For 3,000 a second the site would also need
about 23 cores at today's cost. The next design to try is a site of several groups, each with its own leader.

## What failed, and wrong guesses

- I expected the replay in Python to remove most of the bodies' cost. Its checks and sums cost over half of what they
  replaced. That version is now the tests' reference, `tests/native/plain_replay.py`.
- The first rule for a proposed host passed every test and benchmark, as fake guests boot at once. It would have doubted
  nearly every launch at a real site.
- Reports were first rehearsed in the followers' own processes. At 1,200 launches a second that took a seventh of each
  one's core, and they would have been the next to fill.
- A stale copy gave a wrong 409 before this was released. A keyed launch that names no site catches a lack of
  room and stores it, so that refusal became a script, and the search for a host is not among a script's checked reads.
  A refusal from that search now ends the rehearsal.
- A parked launch at first replayed its script again, and so did not say that it had waited for rights.
- Applying was in C already, and what is left around it is small. Three other changes showed no gain and were dropped:

| Change | Without, µs | With |
|---|---|---|
| Prefetching in the index's search: one insert among 1.5 million keys | 2.95, 3.17 | 3.33, 2.75 |
| Looking a user up once for a batch of receipts: for a life | 17.7 | 17.7 |
| Putting the stored row into a keepsake, and not encoding it again: for a life | 21.9 | 20.9 |

- The simulator's storms catch a replay without its reads, at seed 12. They did not catch a sum without its ceiling in two
  minutes, as their launches seldom race for a host's last room. A test of its own covers that.
