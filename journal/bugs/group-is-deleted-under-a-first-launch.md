# A security group is deleted under a project's first launch at a site

This is open.

**Found by** a model, comparing the manual's pages with each other.

**How it shows.** A launch gets 202 and a deletion of its group gets 204, where one of them should be refused. The server goes to ERROR, and no guest runs without its rules.

**Cause.** A first launch with a group does not wait for its site to join the project, so the region's deletion does not ask that site.

**Option,** not tried: wait for the join, as a first port does. That adds a round trip to the region to each such launch, and can refuse it at a cut site.

**Test.** An expected failure in `tests/networks/test_open_launches.py`.
