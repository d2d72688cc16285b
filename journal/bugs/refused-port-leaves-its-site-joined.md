# A refused first port leaves its site joined to the project

**Open.** No fix has been tried yet.

**Found by** a model, reviewing the manual's limits and the journal's open cases.

**How it shows.** A project's first port at a site gets 400, and the region still has the site's `Join` 30 s later. No harm to later calls was seen. This is the rest of [an earlier bug](refused-port-left-a-note.md).

**Cause,** by reading. The site joins before it checks the request.

**Test.** `test_a_refused_first_port_joins_no_site_to_its_project` in `tests/api/test_open_refusals.py` is expected to fail.
