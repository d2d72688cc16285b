# Hosts stayed with a revoked leader

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** 15 s after `skerry revoke` of a site's running leader, every agent was still connected to it, and the operator could reach none of them.

**Cause.** An agent heard of its site's members through one poll, held at the leader. A revoked node is not given the new map, and a thief would not pass it on.

**Fix.** An agent also keeps a poll for the map at every member. It then closes its link to the revoked one, and its poll for orders moves.

**Cost.** Each agent has an idle connection to every node of its site, as only witnesses had.

**Test.** `test_hosts_leave_a_leader_that_is_revoked` in `tests/operations/test_dismissed_nodes.py`.
