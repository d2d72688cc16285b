# A restore drops the ways to a silent site

Found by a model, testing the operator's tools with real guests.

A guest pinged one at another site, whose nodes were dead while its host ran on. When the first guest's site was restored, the pings stopped until those
nodes were back, though nothing had changed since the backup. A reboot in place of the restore did not stop them. The manual says that the ways to far ports outlast any silence.

**Cause.** `_far_ports` in `compute/filters/project.py` rightly distrusts the backup's `FarPage` rows. But the site then tells its hosts that the network has
no ports at the silent site, and they drop the ways that they had. The news cannot say "unknown", as it can for a group.

**Fix.** The news names the site of each far host, and the peers that the site has not read since its restore. A guard keeps its ways to those alone, and never to a peer that is shut out. Members of groups lapse as before.
One flag for a whole network would have kept deleted ports and revoked hosts of the sites that do answer. A guard of 0.7.0 still drops its ways.

**Test.** `test_a_restore_takes_no_way_to_a_silent_site_from_a_host` in `tests/networks/test_restored_host_filters.py`.
