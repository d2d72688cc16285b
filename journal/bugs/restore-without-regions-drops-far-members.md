# A site that is restored while its region is down drops far members

**Open.** Found by a model, reading the code. The simulator shows it.

Two guests at two sites admitted each other by a group. Every region node was switched off, and one of the sites was restored. The other site then dropped that site's guest from the group,
even when the backup was new. Both admitted each other again once the region was back. With no restore, nothing changed.

**Cause.** A restored site trusts no copy of a project's networks until the project's region has sent one (`copy_of` in `networks/shares.py`). Without it, the site neither publishes its ports nor reads others'.
So members lapse as they do in a cut. Nothing is let in that should not be.

**Not built.** The backup's copy may have deleted rules, and blocks that have gone to other sites, so using it could open access. A peer's copy would do if the site could tell that it is the latest.

**Test.** `test_far_members_outlast_a_restore_while_the_region_is_down` in `tests/networks/test_restored_host_filters.py` is expected to fail.
