# A retired site's snapshot stays saving

**Fixed.** Each region's leader ends the uploads of retired sites, every 10 s (`images/settling.py`).

Found by a model, testing the operator's tools.

A snapshot got 202, and its site was then lost and retired. The server got 404, but 150 s later its image was still `saving`, so a client that waits for it never ends.

**Cause.** Only the leader of an upload's own site ends it (`images/unfinished.py`, and `_end` in `images/settling.py`).

**Test.** `test_a_retired_sites_snapshot_ends` in `tests/operations/test_gaps_in_repairs.py`.
