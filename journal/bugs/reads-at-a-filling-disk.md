# A follower failed the reads that met its disk filling up

**Found by** a model, testing the store's promises.

**How it showed.** A few reads of a server got 503 at a follower whose disk had just filled, though such a node should pass them on.

**Cause.** A read chose between this replica and the others once, as it began. If the replica became stuck while the read waited, or
before its next tick had marked it unfit, the read failed.

**Fix.** A read that fails at a stuck replica goes to the others, in the time that it has left.

**Cost.** None.

**Test.** `tests/compute/test_reads_at_a_full_disk.py`.
