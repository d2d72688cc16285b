# An endpoint acknowledged a tag, and then listed without it

**Found by** a model, checking a record of real clients' calls: 4 times in 11,030.

**How it showed.** Adding a tag that another site's server had just been given got 204, and that endpoint's next listing by the tag lacked the server.
Likewise a repeated delete got 404, and the next listing still had the server or its tag. The stated ages were true.

**Cause.** An endpoint notes the row that a forwarded change returns. The home refuses a change that has been made already, and a refusal has no row.

**Fix.** A 404 for the server is noted, as a read's is. After the others the endpoint reads the server, which notes it. If that fails, the project's next listing waits for the index.

**Cost.** Adding a tag that is there, or removing a tag, key or security group that is not, takes two round trips through another site.

**Test.** The two tests of repeated changes in `tests/listing/test_own_writes.py`.

**Still open.** An admin's repeated delete of another project's server gets 404, and that endpoint's next `all_tenants` listing can still have it, within its stated age (9 of 10, by a model on real processes).
The deletion is noted under the caller's project, as the refusal does not name the server's. No fix was tried. Its test in `tests/listing/test_open_bugs.py` is expected to fail.
