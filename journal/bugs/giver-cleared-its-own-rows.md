# A region that took its own slots back could lose their networks

**Found by** a model, reading the code of a move. The simulator then showed it.

**How it showed.** A move's heir was lost, so the giver took its closed slots back. That step was interrupted once, and a confirmed router then got 404.

**Cause.** An heir first clears any old rows of the slots, and then stores the giver's. When it is itself the giver, the only copy between those steps is in its leader's memory.

**Fix.** It clears only the slots that come from another region.

**Cost.** None.

**Test.** The last in `tests/recovery/test_salvage.py`.
