# A batch made 4 servers where 72 fitted

**Found by** a model, testing quota.

**How it showed.** While one holder of the project's rights was cut off, a launch of 1 to 100 servers at another site made 4. Single
launches then made 68 more.

**Cause.** The batch wanted all that the limit had room for, which included the silent site's idle rights. A census pays only whole
wants, so it paid nothing, and the batch took what its site already had.

**Fix.** Once a verdict has named a silent site, the site states each batch as several wants: its least, and the rest in halves. The
census pays those that it can, which comes to whatever it has gathered. No note changes, so an older centre does the same.

**Cost.** Such a batch waits for a few more rounds, within its deadline.

**Test.** `tests/quota/test_batches_in_a_cut.py`.
