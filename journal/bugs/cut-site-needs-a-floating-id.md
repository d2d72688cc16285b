# A cut site found a floating address only by its id

**Found by** a model, testing the `openstack` command on real processes.

**How it showed.** The guide says that `openstack floating ip set --port` moves an address while its site is cut. Given the address, that command got 503, as did
`server add floating ip` and `server remove floating ip`. Given the id, all three worked.

**Cause.** The client tries the address as an id, gets 404, and lists all of the project's floating addresses. That list needs the region, and each site that has some.

**Fix.** That first request gets the floating address if it is at the endpoint's site and the list would be refused. Otherwise it gets 404, as in Neutron.
We did not let the list pass with only this site's rows, as a stock client would take it for whole.

**Cost.** That request now asks the sites that a list would ask, and waits as long for a silent one. If an operator has given two sites one network, and a project has
the same address at both, the client gets the one at its endpoint's site while the other is silent. A search by `floating_ip_address` still needs every site, for the same reason.

**Test.** `tests/networks/test_floating_by_address.py`.
