# A security group is deleted under a project's first launch at a site

This is open.

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A launch gets 202 and a deletion of its group gets 204, where one of them should be refused. The server goes to ERROR, and no guest runs without its rules.

**Cause.** A first launch with a group does not wait for its site to join the project, so the region's deletion does not ask that site.

**Tried.** We had the launch wait for the join, as a first port does. That takes two lines in `memberships.for_launch`, and the test below then passes.
But it breaks the promise that a launch with rights in hand waits for no other site: `test_a_first_launch_with_a_group_waits_for_no_other_site` fails. So we took it out.

**Option,** not tried: have the deletion also ask each site that holds the project's quota. Any such site that is cut would then stop all of the project's deletions of groups.

**Test.** An expected failure in `tests/networks/test_open_launches.py`.
