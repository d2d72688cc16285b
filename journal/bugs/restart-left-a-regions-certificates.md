# A test of dated certificates failed once on crowded cores

**Found by** a run of the slow tests on a machine with twice as much work as cores. **It is open.**

**How it showed.** After `skerry restart`, `test_the_upgrade_does_not_revive_a_discarded_machine_whose_certificate_had_expired` found a problem at each of the region's nodes. Its text was not kept. Three more runs did not show it.

**Cause.** Not traced. By the code, `restart` skips a group at once if most of its nodes do not answer, as may happen just after they start. Their certificates then keep their end dates.
