# A cut site finds a floating address only by its id

Open. Found by a model, testing the `openstack` command on real processes.

The guide says that `openstack floating ip set --port` moves an address while its site is cut. Given the address, that command got 503, as did
`server add floating ip` and `server remove floating ip`. Given the id, all three worked.

**Cause.** The client tries the address as an id, gets 404, and lists all of the project's floating addresses. That list needs the region. So does a search by
`floating_ip_address`, though the address lies in the site's own network.

**Test.** `tests/networks/test_floating_by_address.py` is expected to fail.
