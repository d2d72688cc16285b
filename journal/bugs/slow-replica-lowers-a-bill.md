# One replica's slow clock lowers a bill

**Found by** a model, which read the code after `verification/record --profile clocks` had shown past usage changing.

**How it showed.** On real processes, a follower that had never led was an hour behind. A server ran at its site through a period of 10 s that had ended.
Half of 18 reports of that period, asked of other sites with `complete=true`, got 200 with no usage. The others had the 10 s, as did all with the clock left alone.

**Cause.** Any replica answers for its site, and `share` in `compute/usage/at_site.py` ends each running server's span at that replica's own wall clock.
So a report lacks what running servers used after the time that this clock shows. Nothing that is stored is wrong.

**Fix.** A follower asks its leader for the time, as the leader's clock began those spans. We first meant to use the fleet's time. But at a site whose clocks are all an hour behind, that would add an hour to each running server.

**Cost.** One round trip inside the site for each report, once the site uses 0.8.0's format. A leader whose own clock is wrong still stamps wrong times.

**Test.** `tests/compute/test_usage_and_clocks.py`.
