# A home's lease needed every other region

**Found by** a model, testing [the lease](former-home-denies-a-new-record.md) on real processes. No release had it.

**How it showed.** One region was dead, and so were the site nodes at two of another's three keepers. That other region had all its own nodes, and gave 503 for a missing key pair.
In the simulator, one dead region was enough to do that to a region whose nodes stand where no site is built.

**Cause.** With too few keepers, only all the other regions together could renew the lease.

**Fix.** A quorum of the region's trustees renews it too. An heir fences all but one of them, or else every site, so the two sets always meet.
Any one other region would not do, as two can be re-homed together. Most of the sites would, but a node might then ask hundreds every 3 s.

**Cost.** Trustees are asked only once the keepers have been silent for 0.5 s, so a healthy fleet sends nothing more. While the keepers are down, one read in each 3 s at a node waits that long.

**Test.** The last two tests in `tests/directory/test_leases.py`.
