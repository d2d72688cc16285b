# A cut site awaited a dead host after a power cut

**Found by** a model, reading the limits of 0.7.0, and then on real processes.

**How it showed.** A host died, the site was cut off, and its nodes lost power. Launches within a reserve then got 503 until the heal.

**Cause.** With no region to ask whether its disks had gone back, the site waited for every host.

**Fix.** A host that was down already is done without, once another host has shown no loss. It stays doubted, so a loss that it shows later is still acted on.

**Cost.** If the nodes' disks and those of all answering hosts go back together, to a time when that host was down, the site launches without knowing its later guests.

**A host that dies in that same power cut** is done without too, once most hosts and at least three have shown no loss. At a site of forty, some host will often not return.
This is a choice between the two histories below. The site now answers wrongly in the first, if the nodes' disks and those of all the answering hosts have gone back together.
It still notices the loss when that host returns or the cut heals.

**Still open:** with fewer hosts heard, such a host is awaited until the heal or its fence. We tried doing without it on any host's word, and
`test_disks_that_all_went_back_unannounced_are_noticed_with_no_region_either` then got 202 for a launch on a network whose addresses were all taken. In that test the host got guests, and then every other disk
went back to before. In the other history it got none. Every machine that answers holds the same in both.

**Test.** `test_a_cut_site_with_a_dead_host_launches_after_a_power_cut` in `tests/compute/test_restored_guests.py`, whose second case has three hosts and is expected to fail.
`test_most_hosts_outweigh_those_that_died_in_a_cut_sites_power_cut` and the next test have more.
