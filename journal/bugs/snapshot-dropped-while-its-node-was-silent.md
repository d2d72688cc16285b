# A snapshot was deleted while the node with its last copy was silent

**Fixed.** A snapshot with no seal is deleted only if every node answers, or its server shows that it failed or never began (`images/unfinished.py`).

A model found it by reading the code, and the simulator shows it. Two nodes sealed a snapshot, which then waited for a second site. One lost its disk, and the other went silent.
The leader deleted the image, though its action had succeeded.

**Cause.** A sender needs two seals, so two nodes without one passed for proof of a failure. A lost disk gives the same answer.

**Cost.** While a node is silent, a failed snapshot stays `saving` if its server was deleted, or has begun another. A client's upload is still dropped in this case,
as it was never confirmed and the client has the file.

**Test.** `test_a_stored_snapshot_waits_for_the_silent_node_that_has_its_last_copy` in `tests/images/test_second_site.py`.
