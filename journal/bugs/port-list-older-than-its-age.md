# A list of ports was older than its age

Found by a model, checking a record of clients' requests under faults.

A list showed a port that had been deleted 2.8 s before, with an age of 0.3 s.

**Cause.** Stored ports were read first, and the request then waited 3 s for a silent site. Only the later read of the index was dated.

**Fix.** The reader of several sites dates its answers from its first question. Ports, floating addresses and quota details all state that.
Such a list therefore no longer has an age of 0. One port that is read by its id still has.

**Test.** `test_a_list_of_ports_is_as_old_as_its_wait_for_a_silent_site` in `tests/networks/test_copies.py`.
