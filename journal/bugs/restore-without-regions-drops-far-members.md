# A site that is restored while its region is down drops far members

**Found by** a model, reading the code. The simulator shows it.

Two guests at two sites admitted each other by a group. Every region node was switched off, and one of the sites was restored. The other site then dropped that site's guest from the group,
even when the backup was new. Both admitted each other again once the region was back. With no restore, nothing changed.

**Cause.** A restored site trusted no copy of a project's networks until the project's region has sent one (`copy_of` in `networks/shares.py`). Without it, the site neither publishes its ports nor reads others'.
So members lapse as they do in a cut. Nothing is let in that should not be.

**Fix.** A site that has replayed its archive goes on with its plan and its map of blocks for filters and far ports, as it would in a cut (`enforced_copy`). It still makes no port until the region has answered.
So that the replayed plan is no older than one that a host enforces, a host is told of a new plan only once the archives have it.

**Not chosen.** Waiting until the directory shows that the plan is the latest mends nothing, as a restored site's directory awaits the same region.

A host waits at most 1.5 s for the archives, as a deleted rule must not last. So it also says in each poll up to which revision it has heard of plans. A restored site that has lost some of that
trusts no replayed plan, and its hosts keep their rules, as with no archive.

**Left.** A host's agent forgets that revision when it restarts. If it does so too, a rule that was deleted while the archives stalled returns until the region does.
A site with no archive still drops far members, since its backup may have ports whose addresses have gone to other sites.

**Test.** The last three in `tests/networks/test_restored_host_filters.py`.
