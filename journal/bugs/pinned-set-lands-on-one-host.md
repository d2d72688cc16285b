# A set with dedicated CPUs lands on one host

**Found by** a model, testing hosts and placement.

**How it shows.** Every eighth of 24 hosts can take a pinned flavor. A set's three servers all go to one of those three, so one death takes them all.

**Cause in 0.7.0.** `Scheduler.plan` in `compute/launching/placement.py` compares 8 hosts at a time for a pinned flavor, counting those that cannot take it, and fills the first window that has room.

**Fix.** Under `soft-anti-affinity`, which sets use, placement reads on until each guest has a host with no member. A pinned batch reads on until each has a host that can take it.
Pins are now tried only as far as the plan needs them.

**A failed try.** With no bound, a member of a group that was on each of 200 hosts cost 811 reads, where `test_a_launch_reads_neither_every_host_nor_every_member` allows 150. So the search now passes over at most four windows' worth of hosts that have both room and a member.

**Cost.** Such a launch may compare 256 hosts with room in place of 64. A group that is on more may get a second member on one host while another has none.

**Test.** `test_a_pinned_set_is_spread_over_the_hosts_that_can_take_it` in `tests/compute/test_scarce_room.py`.
