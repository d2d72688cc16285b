# A site with full disks showed a dead host's servers as running

Found by a model, testing disk faults.

Every node's disk was full, and a host died. After 45 s its server was still running, at its site and in another site's listing with an age of 0.3 s.

**Cause.** A host's silence shows only through a committed write. A group that commits nothing still confirms reads.

**Fix.** Once a site has failed to commit for 13 s, a read of a server shows no power state, and the site vouches for no row of a listing.
Listings then name it, and show its servers as `UNKNOWN`. The script still failed at that point, as such a row kept its last power state. It now has none.

**Cost.** Until a majority of its disks has room, that goes for the servers of its healthy hosts too.

**Test.** `test_a_site_whose_disks_are_full_shows_no_dead_hosts_power` in `tests/compute/test_silent_hosts.py`.
