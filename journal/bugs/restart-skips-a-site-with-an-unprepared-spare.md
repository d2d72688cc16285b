# A restart skips a site with a node that was never promoted

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** A site has a node that was added and started, but neither promoted nor made a spare. `skerry restart` says "no leader", and leaves the whole site on its old release.

**Cause,** from reading the code. `store/spares.py` makes such a node a learner only once a voter is dead. Until then it counts as unwell, and `_restart_group` skips a group with any unwell member.

**Test.** `test_a_restart_takes_in_a_site_with_a_node_that_was_never_promoted` in `tests/operations/test_open_members.py` is expected to fail.
