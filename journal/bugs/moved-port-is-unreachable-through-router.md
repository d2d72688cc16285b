# A router does not reach a port that has moved to another site

**Found by** a model, testing on real processes.

**How it shows.** A port's server is deleted, and the port boots at another site. A guest on the router's other network got no answer from it for 289 s.

**Cause,** by reading. `agent/guard/far_tunnels.py` writes only the far link's table. The bridge keeps what it learnt of that MAC for 300 s.

**Fix.** When the far ports change, the guard deletes what the bridge has learnt of them on the site's own tunnel. That costs one more listing of the link's table.

**Test.** `test_a_router_reaches_a_port_that_has_moved_to_another_site` in `tests/agent/guard/test_moving_addresses.py`.
