# A set with dedicated CPUs lands on one host

**Open.** No fix has been tried yet.

**Found by** a model, testing hosts and placement.

**How it shows.** Every eighth of 24 hosts can take a pinned flavor. A set's three servers all go to one of those three, so one death takes them all.

**Cause,** from reading the code. `Scheduler.plan` in `compute/launching/placement.py` compares 8 hosts at a time for a pinned flavor, counting those that cannot take it, and fills the first window that has room.

**Test.** `test_a_pinned_set_is_spread_over_the_hosts_that_can_take_it` in `tests/compute/test_open_room.py` is expected to fail.
