# A restored site refused the evacuation that it asked for

Found by a model, testing the fixes of restores. No release had it.

A site with real guests was restored while three of its hosts were dead, and the operator fenced them. The site then gave out no address, and said to evacuate and remove those hosts.
The evacuation of a server behind a router got the same 503. A host with a guest cannot be removed, so if three had such a server, the operator could go on only by deleting tenants' servers.

**Cause.** Two fixes met. One has a restored site give out no address while three fenced hosts are unheard. The other has `Books.host_for` look for a free address for the new host's outlet,
only so as to prefer another host if there is none. It expected no refusal but that of a full network.

**Fix.** `host_for` keeps its first choice if the site cannot say which addresses are free. An evacuation claims no outlet, and the new host asks for one until it has it.
A migration does claim one, and is still refused. **Cost.** An evacuated guest whose new host has no outlet for its router has no way out until fewer than three hosts are unheard.

**Test.** `test_a_restored_site_that_gives_out_no_address_lets_its_dead_hosts_be_emptied` in `tests/networks/test_outlets_in_moves.py`.
