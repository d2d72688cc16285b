# Nodes that have yet to enrol stop a site's quota

**Open.** No fix has been tried yet.

**Found by** a model, testing faults of the WAN.

**How it shows.** On a WAN with no UDP, a site has two added nodes that have yet to enrol, and one of its three voters dies. After an admin reads its status, a project's first launch there gets 503, which blames the region.

**Cause,** from reading the code. `_sign_for_post` in `net/rpc.py` refuses posts if most of the group's members are down, whether or not they vote.

**Test.** `test_nodes_that_have_yet_to_enrol_do_not_count_against_a_majority` in `tests/operations/test_open_members.py` is expected to fail.
