# Another project's guest passed for a member of a group

Found by a model, testing networks with real guests. A router joined 10.0.0.0/16, which holds the site's network. A server that was only in `default`
answered, at its floating address, another project's guest whose address on the site's network equalled a member's private one.

**Cause.** Hosts know a private member by its address, and trusted the router's reverse-path check to keep such sources out. But the router routed the
site's network outwards. A member's address pair, or a subnet that is not routed, was never covered by that check at all, in either direction.

**Fix.** A router drops whatever arrives from outside with a source in one of its subnets. And for a packet from or to a router, a host counts
only addresses in that router's subnets as members'. [The design](../design/overlapping-routers.md) has the options.

**Cost.** A router with such a subnet exchanges nothing with the site's machines in it.

**Test.** `test_a_subnet_that_holds_the_sites_network_is_routed_and_lets_no_stranger_in` and the next, in `tests/agent/guard/test_tenant_networks.py`.
