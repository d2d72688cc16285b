# A cut site drops a project's plan with its last server

**Open.** No fix was tried.

**Found by** a model, testing the core.

**How it shows.** A project has a security group, and one plain server at a site that is then cut. The tenant deletes that server and launches another.
The list of security groups, which worked until then, gets 503 for the rest of the cut. On real processes that happened in both runs, and not when
the new server came first. A cut site should have the groups of [each project that has a server there](../../docs/reference/networks.md#in-a-cut-or-a-restore).

**Cause.** `_wanted`, in `networks/following.py`, gives 0 as soon as the project uses nothing at the site, and the leader then deletes its `SeenPlan`.
The site keeps the rights to launch again, but cannot fetch the plan again.

**Test.** `test_a_cut_site_lists_groups_after_its_only_server_is_replaced`, in `tests/networks/test_open_copies.py`, is expected to fail.
