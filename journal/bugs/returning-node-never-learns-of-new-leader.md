# A returning node never learns of a leader that was added in its absence

**Open.** No fix has been tried yet.

**Found by** a model, testing the operator's tools.

**How it shows.** A node dies, and a spare that is added afterwards takes its vote and comes to lead. Started again with no reboot, the node finds no leader, and answers 503.

**Cause,** from reading the code. `admits` in `net/topology.py` turns away a leader that the node's map lacks, and the newer map comes only through that leader's log.

**Test.** `test_a_node_catches_up_with_a_leader_that_was_added_in_its_absence` in `tests/operations/test_open_members.py` is expected to fail.
