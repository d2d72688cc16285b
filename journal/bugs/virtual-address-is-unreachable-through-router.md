# A router does not reach a virtual address on another host

**Found by** a model, testing on real processes.

**How it shows.** An allowed address pair never answers a guest on the router's other network, if the two are on different hosts.

**Cause,** by reading. `legs` in `compute/filters/project.py` gives a router only ports' own addresses, and `agent/guard/ruleset.py` passes no ARP between a router and the tunnel.

**Fix.** A router's ARP requests cross the site's tunnel, and guests' ARP reaches every copy of the router. All copies have one MAC address, so a guest's answer to it is made a broadcast on its network at that site.
That also covers ports with no port security. Fixed neighbours would not do, as several ports may have the same pair.

**Test.** `test_a_router_finds_and_follows_a_virtual_address_on_another_host` in `tests/agent/guard/test_moving_addresses.py`.
