# Parallel edits of one record got 409

Found by a model, running OpenTofu against real processes.

**How it showed.** With ten calls at a time, 3 to 5 of 30 that gave projects a flavor got 409, which failed the apply.

**Cause.** An edit reads, changes and compares across the WAN, and gave up after six tries.

**Fix.** A process's edits of one record take turns, and one that loses to another process tries again while it has time.
With under 2 s left it gets 429, having done nothing.

**Cost.** None in calls. One record still takes at most one edit in two round trips to its home.

**Test.** The first two tests of `tests/api/identity/test_crowds.py`.
