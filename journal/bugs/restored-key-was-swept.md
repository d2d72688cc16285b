# A restored site forgot a live server's key

**Fixed.** Found by a model, testing restores on real processes.

A site took three keyed servers back from one host, and one was then deleted. 860 s later, a repeat for one that still ran made a second server.

The sweep in `compute/idempotency/key_life.py` remembered idle keys by their revision alone, on the ground that a transaction writes one key. A restore
writes all of a host's keys in one. The sweep now goes by project, key and revision, and looks for the key's servers again in the transaction that drops it.
That costs a tuple for each idle key in the leader's memory.

Test: `test_a_live_servers_key_outlasts_one_that_came_back_with_it` in `tests/compute/test_restored_keys.py`.
