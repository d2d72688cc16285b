# A restarted node of a cut site refused a poll of its own zone

**Found by** models, testing listings on real processes.

**How it showed.** The poll got 400, saying that the site had been restored or had deleted more than is kept since its time. Both had happened long before.

**Cause.** A process dated its site's changes only from its own start, so any older loss might have been in the poll's span.

**Fix.** It asks every node of its site, and believes the one that knows most (`listing/dates.py`). The same exchange checks its clock against theirs, and a change is also dated
by the latest time that a clock has shown, in case all are set back.

**Still open** (`tests/listing/test_open_bugs.py`). A loss could be dated by the stored times, but they come from a leader's wall clock, and a slow one would hide a deletion. So if *all* of a cut site's nodes have restarted since the poll's time, it still gets 400,
which now says "perhaps".

**Cost.** One exchange inside the site, for a poll that no index answers. It waits up to 1 s for a frozen node.

**Test.** `test_a_restarted_node_of_a_cut_site_answers_a_poll_of_its_zone` in `tests/listing/test_own_writes.py`.
