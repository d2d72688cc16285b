# An upgrade cut short the wait before a fence

**Fixed.** A node that takes the lead of a site that does not yet use the format of 0.8.0 begins the ten minutes anew (`compute/fencing/calm.py`).

A model saw it while [storing that wait](slow-host-switched-off.md), and the simulator shows it. A site was upgraded soon after all of its hosts were silent, and its new leader switched off the slowest to return.

**Cause.** A leader of 0.7.0 kept the wait only in memory, and its successor took the missing mark for calm.

**Cost.** No host is switched off in the ten minutes after a site's upgrade.

**Test.** `test_an_upgrade_cuts_short_no_wait_before_a_fence` in `tests/compute/test_fencing.py`.
