# Nodes that have yet to enrol stop a site's quota

**Found by** a model, testing faults of the WAN.

**How it shows.** On a WAN with no UDP, a site has two added nodes that have yet to enrol, and one of its three voters dies. After an admin reads its status, a project's first launch there gets 503, which blames the region.

**Cause,** from reading the code. `_sign_for_post` in `net/rpc.py` refuses posts if most of the group's members are down, whether or not they vote.

**Fix.** `Rpc.voters_of` names a group's voters: the store's for the node's own group, and the enrolled and promoted members for another. Signing for posts, judging a group out of reach, and the check that a region can be reached all count those.

**Left.** The map cannot tell another site's spare from its voters. `SlowMembers.are_most_of` still counts all the members that a call may try.

**Test.** `test_nodes_that_have_yet_to_enrol_do_not_count_against_a_majority` in `tests/operations/test_voters.py`.
