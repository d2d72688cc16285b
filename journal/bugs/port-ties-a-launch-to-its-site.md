# A port ties a launch to its site, and a refused launch moves it

This is partly open.

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A launch that names a port and no zone gets 409 if the port's site is full, though the port could move to a site with room. A launch that names another zone moves the port first, and leaves it there if it is then refused. No read shows where a port is, but if that site is then cut, the port cannot be used where it was.

**Cause.** `api/network/sites.py:site_for` settles the site and brings the ports before anybody has asked for room or quota.

**Fix.** If only its ports chose the site, and they can move, a launch that finds no room there searches like any other, and begins again at the site that it finds.

A request that is refused sends back the ports that it has brought, before it answers. That goes for attachments and floating addresses too. The tenant's next launch therefore cannot race with it, and a port that a concurrent launch has taken does not move.
Holding room before the move was not built, as a site has no such hold.

**Cost.** Such a refusal takes a second move's time.

**Still open.** A keyed launch goes to the site that made its port, so that a repeat finds it without a claim. It gets 409 if that site is full. After a 503 the port stays where it is, as going back would need the same groups.

**Test.** `tests/networks/test_launch_ports.py`, with an expected failure for the keyed launch.
