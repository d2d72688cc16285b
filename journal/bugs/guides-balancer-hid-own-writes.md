# The guide's balancer hid a client's own writes

**Found by** a model, testing stock clients behind HAProxy on real processes.

**How it showed.** An openstacksdk program twice looked for a server at a far site, and made it if it was absent. Through the guide's HAProxy it made 11 and 12 servers for 6 names, with no fault. New key pairs, images and subnets could be missing from the next list too.

**Cause.** Only the node that took a write lists it at once. The guide said that no session needs to stick, and HAProxy takes the nodes in turn for each request.

**Fix.** The guide has `balance source` with a consistent hash, and says why. The program then made 6 servers, and calls were still answered as each node was killed in turn.

**Cost.** Clients that share an address share a node. A client whose node fails or returns moves to another, whose lists can lack its last 5 s.

**Test.** `test_a_client_stays_on_the_node_that_shows_its_own_writes` in `tests/api/test_guides_balancer.py`, which reads the guide and runs no HAProxy.
