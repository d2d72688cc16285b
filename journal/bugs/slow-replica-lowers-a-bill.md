# One replica's slow clock lowers a bill

**Open.** Found by a model, which read the code after `verification/record --profile clocks` had shown past usage changing.

**How it showed.** On real processes, a follower that had never led was an hour behind. A server ran at its site through a period of 10 s that had ended.
Half of 18 reports of that period, asked of other sites with `complete=true`, got 200 with no usage. The others had the 10 s, as did all with the clock left alone.

**Cause.** Any replica answers for its site, and `share` in `compute/usage/at_site.py` ends each running server's span at that replica's own wall clock.
So a report lacks what running servers used after the time that this clock shows. Nothing that is stored is wrong.

**Fix.** None has been tried. The span could end no earlier than the fleet's time, which each node keeps for polls.

**Test.** An expected failure in `tests/compute/test_open_usage.py`.
