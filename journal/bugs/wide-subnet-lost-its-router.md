# Part of a wide subnet lost its router

Found by a model, testing networks with real guests. On 10.0.0.0/16, the guest at 10.0.1.5 answered through its router, and the one at 10.0.70.5 never did.
A subnet whose gateway was also the site's stopped the floating addresses of the router's other subnets.

**Cause.** The route to the site's network, 10.0.64.0/18, had a worse metric so that the tenant's subnet would win. But the longer prefix wins first.

**Fix.** All that lies outside is in a routing table that is read after the subnets', the router's own outside addresses too.
[The design](../design/overlapping-routers.md) says how it still reaches the site's gateway.

**Cost.** Hosts need a kernel with policy routing.

**Test.** `test_a_subnet_that_holds_the_sites_network_is_routed_and_lets_no_stranger_in` in `tests/agent/guard/test_tenant_networks.py`.
