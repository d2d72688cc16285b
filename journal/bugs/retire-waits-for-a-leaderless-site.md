# A retirement waits for a site that has no leader

**Fixed.** Only a site that has a leader is chosen, or waited for (`node/repair/last_copies.py`).

Found by a model, testing the operator's tools.

A lost site kept an image, and the site nearest to the other keeper had one of its three nodes running. `site retire` made that site a keeper, and timed out each time that it was run, though a fourth site was well.
The lost site's quota stays stranded meanwhile. If all three nodes there are down, the command works.

**Cause.** `_has_room` in `node/repair/last_copies.py` accepts a site if any node answers, but only a leader fetches a file. `_choose` then prefers that site on each later look, as it is a keeper by then.

**Test.** `test_a_site_with_no_leader_is_passed_over_as_the_next_keeper` in `tests/operations/test_gaps_in_repairs.py`.
