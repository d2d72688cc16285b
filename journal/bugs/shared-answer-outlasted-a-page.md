# A busy node's listing waited past its deadline for a shared answer

**Found by** the simulator, `fleet` seed 357960856.

**How it showed.** A site with a majority was cut while both regions restarted. One of its listings got 503 after 8 s, "No listing index answered in time", instead of its own rows and the names of the other sites.

**Cause.** A busy node shares one request to an index among its pages. That request runs in a task of its own, with a fresh deadline.
A page that had already spent over 2 s waited for it until its own time was up. A quiet node stops asking in time to read its own rows.

**Fix.** A page waits for a shared answer only while it has time left. With its last second, or half of what it has, it asks as a quiet node would.

**Cost.** One more request to an index for each page that waits so long.

**Test.** `tests/listing/test_reuse.py::test_page_with_little_time_left_lists_its_own_site_though_no_index_answers`.
