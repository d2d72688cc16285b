# A directory change was confirmed after a restore had lost it

**Found by** a model, reading the code after [the same gap in limits](restore-drops-a-fresh-limit.md). It showed in the simulator.

**How it showed.** A node was paused for 5 s just after a region had stored its request, and the region was restored meanwhile. The node woke and
confirmed a deletion, an edit, a logout or a new password that was gone.

**Cause.** It answered once its copy was level with the home, which was by then another log.

**Fix.** If the copy has heard of a restore since the request began, the node checks that the record shows the change, and otherwise answers 504.

**Cost.** A change that a restore kept gets 504 if its record was changed again before the answer.

**Test.** `tests/directory/test_late_confirmations.py`.
