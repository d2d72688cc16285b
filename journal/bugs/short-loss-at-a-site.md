# A site missed a short loss that its host had seen

**Found by** a model, testing the fixes on real processes.

**How it showed.** A site paid 9 rights in one transaction, and its disks went back by just that. After a vouch or a power cut it spent them
again, though its agent had stored the lost revision.

**Cause.** A host [showed a loss](launch-after-rollback.md) only if it had seen the revision at which the new leader marked it. The election had by then taken the lost one.

**Fix.** Hosts are shown the revision of the last transaction, and are marked with the one after the last that the site still has. Elections count in neither.

**What remains.** The site's region is still told of elections' revisions too, so it cannot show so short a loss while every host is silent.

**Cost.** None known.

**Test.** `test_a_host_shows_that_its_site_has_lost_a_single_payment` in `tests/quota/test_mistaken_vouch.py`.
