# A restarted node of a cut site refused a poll of its own zone

**Found by** models, testing listings on real processes.

**How it showed.** The poll got 400, saying that the site had been restored or had deleted more than is kept since its time. Both had happened long before.

**Cause.** A process dated its site's changes only from its own start, so any older loss might have been in the poll's span.

**Fix.** It asks every node of its site, and believes the one that knows most (`listing/polling/dates.py`). The same exchange checks its clock against theirs, and a change is also dated
by the latest time that a clock has shown, in case all are set back.

That left a site whose nodes had *all* restarted since the poll's time. A loss could be dated by the stored times, but they come from a leader's wall clock, and a slow one would hide a deletion.
So each node saves by when it had seen the site's last loss, and a poll goes by what most of them saved. Clocks that are all set back across a restore, by more than the time since the last poll, still hide it.

**Cost.** One exchange inside the site, for a poll that no index answers. It waits up to 1 s for a frozen node. A small file is written after a restore, and once in 10,000 deletions.

**Tests.** The last two of `tests/listing/test_restarts.py`, and `test_a_restarted_node_of_a_cut_site_answers_a_poll_of_its_zone` in `tests/listing/test_own_writes.py`.
