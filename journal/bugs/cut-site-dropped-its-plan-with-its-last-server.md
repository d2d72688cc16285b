# A cut site drops a project's plan with its last server

**Found by** a model, testing the core.

**How it shows.** A project has a security group, and one plain server at a site that is then cut. The tenant deletes that server and launches another.
The list of security groups, which worked until then, gets 503 for the rest of the cut. On real processes that happened in both runs, and not when
the new server came first. A cut site should have the groups of [each project that has a server there](../../docs/reference/networks.md#in-a-cut-or-a-restore).

**Cause.** `_wanted`, in `networks/following.py`, gives 0 as soon as the project uses nothing at the site, and the leader then deletes its `SeenPlan`.
The site keeps the rights to launch again, but cannot fetch the plan again.

**Fix.** A site that has a plan keeps it current for as long as it has a row of the project's rights.

A like refusal came if the leader changed just after a cut during a project's first edit, as only the leader noted that the last plan was empty. Every node now notes it,
and the leader stores it before it asks the region, so that it also outlasts a restart of all the nodes.

**Cost.** A site goes on fetching the edits of a project that has left it. A project's first edit takes one more small write at each site with its plain servers.

**Still open.** A site that is cut just as a project comes there has no plan, and refuses. It has only the names of the groups and networks, so any list would be a guess.

**Test.** `test_a_cut_site_lists_groups_after_its_only_server_is_replaced` in `tests/networks/test_deletions_in_faults.py`, and
`test_a_new_leader_knows_that_the_last_plan_was_empty` and `test_a_site_that_is_cut_during_a_first_edit_lists_the_former_groups` in `tests/networks/test_lent_plans.py`.
The open case is expected to fail in `tests/networks/test_open_reads.py`.
