# A busy site's core was too full in the test of a leader's death

**Fixed.** Found by CI. In `test_nobody_is_refused[1-9.5e-06]`, in `tests/overload/test_leaders_death.py`, a core was 97.6% busy against a limit of 97%. In other runs of the same commit it was 96.5%.

**Why it varied.** The order of tests did it, and the hash seed did not. `CallMeter` counts Python calls, and so counted the misses of caches that outlive a world, and the finalizers of earlier worlds whenever garbage was collected during a callback.
A few hundred calls in a million were enough to shift every later batch. The meter now begins with empty caches, and holds the collector back while it counts.

**Why it was full.** The new leader made 8% more calls than 0.7.0's for the same requests, spread over some forty places. These were needless:

| For each | What it did | Now |
|---|---|---|
| Status call | Read the site's settings and the clock, in case the site had just come back | Only a call that would get 503 takes the way on which it can wait. |
| Saved server | Looked for a host with a later record | Only after a restore |
| Keepsake | Made the id of an edit's note, to look it up | Only for a server with a large edit |
| Host that placement looks at | Looked for kept room | Only if the host keeps some |
| Changed claim | Judged twice whether it is kept | Once |
| Receipt | Asked for the shelf's last revision | Once a batch |

That case is now 96.2% busy in every run, and seeds 0 to 11 range from 88 to 96%. Four seeds of 0.7.0 had 85 to 90%. The rest of the difference is work that fixes need, such as the notes for a restore.
The load is drawn from the simulated time at which it begins, so a change to a fleet's start draws it anew.

**It came back.** A second reader found it at 97.08% on 78cd566c, alone or after other tests, and at 96.5% on the next commit, which changed only a check of paths.
So one commit always gives one figure, but any change of a few calls shifts every batch, and moves it by up to a point. We dropped about 1.5% more of the leader's calls:
a generator in each query's rows and plan, a cast in each decoding, a clock's reading on a level node, and repeated looks at whether a claim is a removal. The margin is still thin, so run this case on each commit that is released.

**Cost.** None.

**Tests.** That test, with its limit, load and seeds unchanged, and `test_a_count_of_calls_does_not_depend_on_what_ran_before` in `tests/simulation/test_cores.py`.
