# A restart skips a site with a node that was never promoted

**Found by** a model, testing the operator's tools.

**How it shows.** A site has a node that was added and started, but neither promoted nor made a spare. `skerry restart` says "no leader", and leaves the whole site on its old release.

**Cause,** from reading the code. `store/spares.py` makes such a node a learner only once a voter is dead. Until then it counts as unwell, and `_restart_group` skips a group with any unwell member.

**Fix.** A restart judges a group by its voters, and skips only a silent spare. A site's leader lets every running outsider follow within 5 s. That can undo the first step of `group remove`, so the leader also drops a learner that the map has removed.

**Cost.** A leader calls each member that is not in its store every 5 s.

**Test.** `test_a_restart_takes_in_a_site_with_a_node_that_was_never_promoted` in `tests/operations/test_voters.py`.
