# A returning node never learns of a leader that was added in its absence

**Found by** a model, testing the operator's tools.

**How it shows.** A node dies, and a spare that is added afterwards takes its vote and comes to lead. Started again with no reboot, the node finds no leader, and answers 503.

**Cause,** from reading the code. `admits` in `net/topology.py` turns away a leader that the node's map lacks, and the newer map comes only through that leader's log.

**Fix.** A node admits a member of its own group whose certificate is of a later version than its map. The log then brings the map. Fetching the map from a known member was considered: it would trust that member's word in place of the authority's, and fail if all the old members are dead.

**Cost.** A node that was both added and revoked in its absence is admitted until the map arrives, as any revoked member is by an old map.

**Test.** `test_a_node_catches_up_with_a_leader_that_was_added_in_its_absence` in `tests/operations/test_voters.py`.
