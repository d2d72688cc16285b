# A power cut that took the leader last needed a vouch

**Found by** a model, on real processes.

**How it showed.** With one node dead, the follower lost power 3 s before the leader. Both returned, and the site answered 503 for good.

**Cause.** The leader had the witnesses void any silent follower's ticket, even when it could commit nothing without that follower.

**Fix.** A silent follower is left out only once a quorum has been heard since it was due to answer. Asking only whether a quorum still counts as heard would not do, as two followers
that die together time out some beats apart.

The same leader also began to give its witnesses up if one of them went with that follower, which spoiled the evidence too. It now probes for a quorum first.

**Cost.** An idle site leaves a dead follower out up to 0.75 s later. A write still waits only 50 ms.

**Tests.** `test_a_follower_that_loses_power_before_its_leader_stays_evidence` and the next two, in `tests/store/test_resuming.py`.
