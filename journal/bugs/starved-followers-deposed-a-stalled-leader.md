# Starved followers deposed a leader that had only stalled

**Found by** a model, running the tests of crowded nodes on 40 seeds.

**How it showed.** With every node on a 250th of a core, a stall of 2.5 s cost the leader its place on 2 of 40 seeds.

**Cause.** A follower waits longer if its leader's heartbeats come late, and 3 s longer if it runs late itself. It took only the greater of the two. This leader needed 1.5 s for each turn of its loop, on top of the stall.

**Fix.** The two are added, up to 6 s, which was already the most that late heartbeats could give.

**Cost.** A late follower of a late leader can take up to 3 s longer to replace it if it freezes.

**Test.** `test_crowded_followers_wait_longer_for_a_stalled_leader_but_not_for_a_dead_one`.
