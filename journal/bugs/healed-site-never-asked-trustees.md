# A healed site never asked the trustees

**Fixed.** Found by a model that had not written the code, in the simulator and on real processes.

A site was cut for 10 s, both regions died, and the site healed. It lacked confirmed changes until a region returned, though every trustee was up.

**Cause.** Questions to trustees had to leave six permits for regions. The cut spent the burst, and detours to the dead regions then took each new permit, so six were never saved.
In 120 s the site was refused 2,892 questions, and its detours got all 126 permits.

**Fix.** Questions to trustees have first call on half a permit a second, and may overdraw the budget by four for that. The total rate is the same, so detours get half of it while trustees are asked.
Silent homes are taken in random order, or the first would get the whole share.

**Test.** `test_detours_to_dead_regions_leave_a_healed_site_permits_for_the_trustees` in `tests/directory/test_silent_homes.py`.
