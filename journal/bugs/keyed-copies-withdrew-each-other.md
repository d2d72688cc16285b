# Two copies of a keyed launch withdrew each other until both were refused

**Found by** the simulator, when a change to listings shifted a test's schedule.

**How it showed.** With no fault, racing copies of a keyed launch in an affinity group got 503, at 4 of 79 seeds. Nothing was made twice.

**Cause.** The group's pin had moved, and one copy still followed the old one. Each took the other's attempt for a stale one, withdrew it and sent its own.

**Fix.** A copy whose attempt was ended by another reads the pin again before it withdraws anything more.

**Cost.** One more call to the group's region, in that race only.

**Test.** `test_copies_that_follow_different_pins_let_each_other_land` in `tests/compute/test_key_repeats.py`.
