# A restored site gives out a router's address

Found by a model, testing the operator's tools with real guests.

A guest was launched behind a router after its site's backup. The project's region died, and the site, which belongs to another region, was restored.
A second project then launched a guest with the address from which the router still sent. The two took that address from each other, and the first
guest's pings failed meanwhile. The doctor reported no `unclaimed_address`. The launch asked for the address. In a small network, chance could give it too.

**Cause.** Only the site stores an `Outlet`, so the restore frees its address. A host keeps its routers until the site has the project's plan again
(`agent/guard/service.py`), but it never tells the site their addresses. The site gives addresses out as soon as its own region has answered.

**Fix.** An agent's poll for filters names the outlets that its guard has. A restored site that cannot yet work that host's routers out claims them, under each router's MAC address, and hands them to their routers once it has the plan.
To give out no address until every project's region had answered would have let one region stop the others' tenants.
At first a launch could still come between a host's inventory and that poll. So an unheard host's inventory names them too, and the site claims them as it hears the host.
An agent of 0.7.0 names no outlets, and nor does one whose guard has not answered since that agent started.

**Test.** `test_a_restored_site_holds_the_outlet_that_its_host_keeps` in `tests/networks/test_restored_host_filters.py`.
`test_a_restored_site_gives_out_no_outlet_before_its_host_polls_for_filters`, in `tests/networks/test_restored_outlets.py`, withholds the poll.
