# A restore drops the ways to a silent site

**Open.** Found by a model, testing the operator's tools with real guests. No fix has been tried.

A guest pinged one at another site, whose nodes were dead while its host ran on. When the first guest's site was restored, the pings stopped until those
nodes were back, though nothing had changed since the backup. A reboot in place of the restore did not stop them. The manual says that the ways to far ports outlast any silence.

**Cause.** `_far_ports` in `compute/filters/project.py` rightly distrusts the backup's `FarPage` rows. But the site then tells its hosts that the network has
no ports at the silent site, and they drop the ways that they had. The news cannot say "unknown", as it can for a group.

**Test.** `test_a_restore_takes_no_way_to_a_silent_site_from_a_host`, in `tests/networks/test_open_restores.py`, is expected to fail. It reads only the site's news, so a fix in
which the host keeps its own ways must extend it. `test_a_restored_site_believes_nothing_that_it_had_heard` asserts the empty news as right.
