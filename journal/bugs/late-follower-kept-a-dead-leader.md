# A starved follower went on calling its dead leader

**Found by** a model, running the tests of crowded nodes on 13 seeds after their rests were taken out.

**How it showed.** On a 250th of a core, a follower still named its leader a second after that had been killed.

**Cause.** A closed connection only brought the election timer forward. The leader was forgotten at the next tick, which was several slow turns of the loop away.

**Fix.** A follower that runs late forgets the leader as the connection closes. If the leader lives, its next heartbeat restores it.

**Tried first.** The rule did not ask for the role. In seed 3338 of `store`, a late leader lost its connection to itself, and from then on named no leader.

**Cost.** None known.

**Test.** `test_crowded_followers_wait_longer_for_a_stalled_leader_but_not_for_a_dead_one`, which failed on 4 of 13 seeds. One of those failed on [a change of leader](starved-followers-deposed-a-stalled-leader.md) instead.
Since the fix, its limit of a second was passed once in 160 runs, which we did not trace.
