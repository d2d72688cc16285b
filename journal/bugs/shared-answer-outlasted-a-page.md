# A busy node's listing waited past its deadline for a shared answer

**Found by** the simulator, `fleet` seed 357960856.

**How it showed.** A site with a majority was cut while both regions restarted. One of its listings got 503 after 8 s, "No listing index answered in time", instead of its own rows and the names of the other sites.

**Cause.** A busy node shares one request to an index among its pages. That request runs in a task of its own, with a fresh deadline.
A page that had already spent over 2 s waited for it until its own time was up. A quiet node stops asking in time to read its own rows.

**Fix.** A page waits for a shared answer only while it has time left. With its last second, or half of what it has, it asks as a quiet node would.

**Cost.** One more request to an index for each page that waits so long.

**Test.** `tests/listing/test_reuse.py::test_page_with_little_time_left_lists_its_own_site_though_no_index_answers`.

## The same 503 from other waits

**Found by** `fleet` seed 636037, at 22ae4e43. A page waited 4.5 s for an index, 2.0 s for the renewal of its kept rows, and 0.6 s for its neighbours to date them.
That left 0.9 s, which was too little for a slow worker to confirm its own site's rows.

**Cause.** Only the wait for an index spared a request's last 2 s. Each other wait had its own limit, and they added up. The fix above left as little as 0.5 s.

**Fix.** `listing/spare_time.py` has one rule for them. A wait that the page can do without ends 2 s before the deadline.
One that begins later gets half of what is left for an index, a tenth for a neighbour, and nothing for a renewal. A late page now leaves a shared request 3 s before its deadline.
The seed's page gets 200 after 6.3 s.

**Cost.** A late page waits only 0.2 s for its neighbours. If none dates the kept rows in that time, they report the age of rows that nobody can date.
A site that needs more than the remaining time to read its own rows still answers 503.

**Test.** `tests/listing/test_spare_time.py`. All four cases failed before.
