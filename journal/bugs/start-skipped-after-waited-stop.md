# Ansible skipped a start after a stop that it had waited for

**Found by** a model, testing with stock clients.

**How it showed.** A read by id said `SHUTOFF`. The same endpoint's search by name then said `ACTIVE`, so the start did nothing.

**Cause.** The endpoint kept a note of a forwarded write's reply, but not of later reads.

**Fix.** A forwarded read is noted too. It replaces a write's older note. Otherwise it is kept apart, so that it pushes out no write, and for 5 s, after which an index has it or names its site.
Past 250 such notes of one project, or 4,096 in all, a listing waits until the index has the older ones.

At first a read only replaced a note. That left the write that went through another endpoint, and the note that a listing had dropped.

**Cost.** A node and its workers tell each other of a far server's row when they read it, once in 5 s unless it changes. A listing in those 5 s asks the index for one more row for each.

**Tests.** `test_it_lists_the_end_of_a_stop_that_it_has_shown` in `tests/listing/test_own_writes.py`, and the three after it.
