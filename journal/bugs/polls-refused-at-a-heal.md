# A healthy site's poll was refused as another site's cut ended

**Found by** CI, in `tests/lab/chaos/test_real_runs.py`, once the chaos check had stopped excusing every poll near a cut.

**How it showed.** One poll got 503, "No listing index that is in touch with the fleet answers", at about the time when a site with one of the two index nodes was healed.
The record was lost. The simulator gives the same refusal for up to 0.12 s, in 2 of 16 such heals.

**Cause.** An index node answers no poll while a peer has offered it newer rows of a site that it has not heard for 4 s. At a heal each side offers the other such rows,
so every node refused until its pull had ended. A larger pull made it longer.

**Fix.** A node that is pulling offered rows holds the poll until it has them, for up to 4 s. One that has been offered none, as in a cut, still refuses at once.

Answering from the old rows would need no wait, but could give a poller an older row than a peer had just given it.

**Cost.** A poll at a heal can take 4 s longer. If only its nearest region is behind, it reaches the next after 1.2 s, where it did so at once. A pull that takes over 4 s still gives 503.

**Test.** `tests/listing/test_polls_at_a_heal.py`.

**A test that passed by luck.** The case with slow pulls first cut the site for 12 s. Pushes then often bring everything, so one node at least is not behind and
every poll rightly gets 200. It now cuts for 90 s, which left both nodes behind on 8 seeds of 8.
