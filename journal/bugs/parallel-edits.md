# Parallel edits of one record got 409

Found by a model, running OpenTofu against real processes.

**How it showed.** With ten calls at a time, 3 to 5 of 30 that gave projects a flavor got 409, which failed the apply.

**Cause.** An edit reads, changes and compares across the WAN, and gave up after six tries.

**Fix.** A process's edits of one record take turns, and one that loses to another process tries again while it has time.
With under 2 s left it gets 429, having done nothing.

The loser at first paused and read again, so the winner kept winning: with ten calls at a time through three sites, some got 429 in
17 seeds of 40. The refusal now carries the new version, so the loser is back a round trip before the winner. All 40 pass.

**Cost.** None in calls, but a refusal is as large as its record. One record still takes at most one edit in a round trip to its home.

**Test.** The first two tests of `tests/api/identity/test_crowds.py`, and `tests/directory/test_parallel_edits.py`.
