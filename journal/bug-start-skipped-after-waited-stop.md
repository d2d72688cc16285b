# Ansible skipped a start after a stop that it had waited for

**Found by** a model, testing with stock clients.

**How it showed.** A read by id said `SHUTOFF`. The same endpoint's search by name then said `ACTIVE`, so the start did nothing.

**Cause.** The endpoint kept a note of a forwarded write's reply, but not of later reads.

**Fix.** A forwarded read replaces an older note of its server.

**Still open.** With no note, a listing may be older than a read, within its stated age. That is so if the write went through another endpoint, or a listing has since dropped its note. Noting every read was not tried: reads would push out the notes of writes.

**Test.** `test_it_lists_the_end_of_a_stop_that_it_has_shown` in `tests/listing/test_own_writes.py`. Its second case is expected to fail.
