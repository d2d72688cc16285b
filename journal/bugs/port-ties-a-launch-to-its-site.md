# A port ties a launch to its site, and a refused launch moves it

This is open.

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A launch that names a port and no zone gets 409 if the port's site is full, though the port could move to a site with room. A launch that names another zone moves the port first, and leaves it there if it is then refused. No read shows where a port is, but if that site is then cut, the port cannot be used where it was.

**Cause.** `api/network/sites.py:site_for` settles the site and brings the ports before anybody has asked for room or quota.

**Options,** none tried. Moving the port back after a refusal races with the tenant's next launch, and needs both sites again. Holding room first, and moving the port then, would mend both cases, but a site has no such hold.

**Test.** Two expected failures in `tests/networks/test_open_launches.py`.
