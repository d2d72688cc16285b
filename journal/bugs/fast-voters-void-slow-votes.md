# Replicas with fast disks voided the votes of slow ones

**Fixed** in 0.9.0. With two disks of five at 700 ms a sync, writes resume 2.1 and 2.3 s after the leader's death, on real processes. 0.8.0 took 23 s.

**Found by** a model, testing [elections on slow disks](slow-disks-left-a-site-leaderless.md).

**How it showed.** Two followers of a site of five take 2 s for a sync, and the leader dies. On real processes no write succeeded in 60 s, though four nodes were alive. Nothing was lost.

**Cause.** The majority needs a slow disk's vote, which is synced before it is sent. A replica allowed for slow votes only if its own disk was slow.
So of two fast replicas, the one that had voted stood after 0.6 to 0.8 s, and its new term voided the votes under way. The slow replicas themselves let it, as a pre-vote needs no sync.

**Fix.** A replica whose vote is waiting for its disk grants no pre-vote, and does not stand. Any majority that needs its vote needs its pre-vote too, so exactly those elections wait,
for exactly as long as the disk takes, and no timer has to guess. It keeps that up for a moment after the sync, while the vote travels. And a candidate keeps its votes for the whole term: it used to drop them when it next asked for pre-votes.
No message changes, and nothing about when a vote may be given.

**What was tried.** Seconds from the leader's death until another serves, as the median and the worst of 20 simulated seeds. A run gives up at 90. The region's round trip is 200 ms. `python -m experiments.slow_votes.compare` prints this.

| Slow disks | 2 of 5 at 0.7 s | 2 of 5 at 2 s | 1 of 3 at 7 s | A region, 2 of 5 at 3 s | 3 of 3 at 1.5 s | None |
|---|---|---|---|---|---|---|
| 0.8.0 | 44.19; 90 | 90; 90 | 90; 90 | 90; 90 | 7.07; 7.68 | 0.05; 0.12 |
| 0.8.0, with waits that double after each barren term | 2.77; 4.22 | 10.11; 11.10 | 38.94; 42.57 | 14.44; 17.82 | 7.07; 7.68 | 0.05; 0.12 |
| **The fix** | 2.10; 2.69 | 5.85; 9.36 | 21.41; 23.57 | 8.04; 14.16 | 7.07; 7.68 | 0.05; 0.12 |
| Without withheld pre-votes | 44.19; 90 | 90; 90 | 90; 90 | 90; 90 | 7.07; 7.68 | 0.05; 0.12 |
| Without the pause after a vote | 2.10; 2.91 | 5.85; 8.76 | 21.41; 23.57 | 9.45; 21.16 | 7.07; 7.68 | 0.05; 0.12 |
| Without lasting campaigns | 5.85; 8.26 | 21.61; 29.13 | 90; 90 | 28.72; 41.56 | 7.07; 7.68 | 0.05; 0.12 |
| Without the older patience for its own disk | 2.10; 4.22 | 5.85; 9.36 | 21.41; 23.57 | 8.04; 10.71 | 7.33; 90 | 0.05; 0.12 |

The fix takes about three syncs here, where a write is always under way: that write, the vote, and the new term's first entry. Doubling waits works too, but wastes terms first, and would slow the election after any run of split votes.

**A wrong guess.** I expected the fix to replace the rule by which a replica with a slow disk waits some syncs before it stands. It does not: a candidate asks for votes only after its own sync, and until then the others have no vote to hold.

**Tests.** `test_fast_disks_elect_a_leader_with_slow_ones_votes` and `test_slow_votes_cost_a_few_syncs_and_no_terms` in `tests/store/test_slow_disks.py`.
