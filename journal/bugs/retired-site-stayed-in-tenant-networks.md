# A revoked or retired site stayed in tenants' networks

Found by a model, testing networks with real guests. A minute after `skerry revoke --site` and `skerry site retire`, that site's guest still
exchanged pings with another site's over their private network.

**Cause.** A site keeps the ways to far ports through any silence, and dropped a peer only after a talk with the project's region. Neither
command causes one, and the region never left out a site that was only revoked.

**Fix.** The task that follows a site's ports deletes them as soon as the fleet map shows that it is retired, or that none of its
nodes has a key. Hosts then neither send to its hosts nor take their packets. A revoked site stays a peer, and is read anew when it rejoins.

Only hiding the ports from hosts was the other option. But what a thief had published would then have come back with the first node that rejoined.

**Cost.** While all of a site's nodes are being replaced at once, its guests do not reach other sites' private addresses.

**Test.** `test_a_retired_site_leaves_every_network` and the next, in `tests/networks/test_far_ports.py`.
