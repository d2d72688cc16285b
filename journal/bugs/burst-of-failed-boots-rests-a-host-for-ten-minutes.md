# A burst of failed boots rests a host for ten minutes

**Found by** the simulator: `sets` seed 33.

**How it showed.** Every host of a site failed its boots for 8 s. A set then stayed short for want of room, beside a mended and empty host.

**Cause.** `compute/site/standing.py` doubled a host's rest with each failure. While every host is failing, launches are still taken, so this one had failed 18 before its first rest was over.

**Fix.** Only a failure after the rest has ended doubles it. The length is in the leader's memory, as its end already was.

**Cost.** After an election, a failing host's rests begin again at 15 s.

**Test.** `test_a_burst_of_failures_earns_only_the_first_rest` and the next in `tests/compute/test_sick_hosts.py`.
