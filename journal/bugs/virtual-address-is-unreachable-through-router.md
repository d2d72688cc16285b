# A router does not reach a virtual address on another host

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** An allowed address pair never answers a guest on the router's other network, if the two are on different hosts.

**Cause,** by reading. `legs` in `compute/filters/project.py` gives a router only ports' own addresses, and `agent/guard/ruleset.py` passes no ARP between a router and the tunnel.

**Test.** `test_a_router_reaches_a_virtual_address_on_another_host` in `tests/agent/guard/test_open_routes.py` is expected to fail.
