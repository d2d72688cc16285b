# A port ties a launch to its site, and a refused launch moves it

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A launch that names a port and no zone gets 409 if the port's site is full, though the port could move to a site with room. A launch that names another zone moves the port first, and leaves it there if it is then refused. No read shows where a port is, but if that site is then cut, the port cannot be used where it was.

**Cause.** `api/network/sites.py:site_for` settles the site and brings the ports before anybody has asked for room or quota.

**Fix.** If only its ports chose the site, and they can move, a launch that finds no room there searches like any other, and begins again at the site that it finds.

A request that is refused sends back the ports that it has brought, before it answers. That goes for attachments and floating addresses too. The tenant's next launch therefore cannot race with it, and a port that a concurrent launch has taken does not move.
Holding room before the move was not built, as a site has no such hold.

**Cost.** Such a refusal takes a second move's time.

**That search was one of its own, and too small.** It tried one other site. So launches that raced for the same site got 409 beside free hosts, a project with a reserve elsewhere got 403, and a launch with a key
or an affinity group never searched. Now the launch is sent again as one with no site. A site that has room for it refuses for want of its ports, and the endpoint brings those and goes on from there.
Keys, groups and reserves so follow the rules of every other launch.

A keyed launch still begins at the site that made its port, with no claim, so that a cut site can take it. If its port has ever moved, it first asks the region whether the key was claimed.
Beside nodes of 0.8.0, which cannot ask for ports, the search gets 503.

After a 503 the port stays where it is, as going back would need the same groups.

**Test.** `tests/networks/test_launch_ports.py`.
