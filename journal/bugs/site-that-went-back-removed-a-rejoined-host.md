# A site that went back by itself removed a host that had rejoined

**Fixed.** Found by a model, testing [the fix for removed hosts](removed-host-takes-its-deletes.md).

A host was removed. It rejoined while the site's region and other hosts heard nothing, and took a guest. Then the site's disks went back to before the removal, with that host silent.
The site removed it again, and answered 404 for its server.

**Cause.** The site took its region's list of hosts to be as good as the operator's. But everything that answers holds the same whether or not the host rejoined.

**Fix.** A site removes a host again only after an operator's restore, which names every enrolled host (`due` in `compute/restores/removed_hosts.py`).
We could instead have given a rejoined host no guests until the region knew of it. That needs a further state in the scheduler.

**Cost.** A site whose disks go back past a removal with no command awaits that host, as 0.7.0 did. The operator fences it, removes any copy that it is recorded to have, and removes it again.

**Test.** `test_a_site_that_goes_back_by_itself_removes_no_host` in `tests/compute/test_removed_host_in_a_restore.py`. The tests of a second removal now use the operator's restore.
