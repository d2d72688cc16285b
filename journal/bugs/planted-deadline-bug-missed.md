# A planted bug did not always strike

**Found by** a whole run of CI beside other work.

**How it showed.** `test_a_call_that_lands_after_its_504_and_a_later_change_is_caught[with no deadlines]` failed, as the history
was linearizable: no stranded call had landed, so the checker had nothing to catch.

**Cause.** The test ran `strand_calls` once, and both of its ways to strand a call depend on luck.

- A call waits in the frozen follower only if that is the node by which the other site's calls come in. Which nodes follow is up to
  an election. The call's hedge, at 0.25 s and a round trip, must also lose a race against the cut at 0.3 s.
- A call that waits in the cut arrives some 14 s late, among all else that waited. With that way alone, on starved cores, the bug
  struck in five runs of six. In the sixth the node was shedding calls, which is the likely reason.

**Fix.** With the bug planted, the fault is repeated on a new VM until the witness reads a stranded change, at most ten times. The
checker must then report exactly that, as before. The run without the bug, and the fault itself, are unchanged.

**Tried.** Three rounds in every run, with each node frozen in turn. The bug struck in five rounds of six, but on one core the longer
load met overload, which the checker rightly reports.

**Cost.** About 20 s for each round in which nothing lands.

**Test.** That one. It passed six runs of six, two of which needed a second round.
