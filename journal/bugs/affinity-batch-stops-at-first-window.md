# An affinity batch makes too few servers at a site of over 64 hosts

**Found by** a model, testing the core.

**How it shows.** Of 70 hosts, 69 have room for one server, and the last has room for ten. A launch into an empty affinity group, with a `min_count` of 1 and a `max_count` of 10,
gets 202 and one server. With 64 hosts it gets ten. A batch should make as many servers as room and quota allow.

**Cause in 0.7.0.** `Scheduler.plan` in `compute/launching/placement.py` returns the best host of the first window in which any host has room for `min_count`.
A pinned flavor's window has 8 hosts, so by reading, a site of the usual size shows it too.

**Fix.** It stops early only at a host with room for `max_count`, and otherwise takes the best of all windows. So a batch that no host can take whole reads every host.

**Test.** `tests/compute/test_affinity_batch_at_a_large_site.py`.
