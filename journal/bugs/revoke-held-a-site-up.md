# Revoking a node and a host stopped a healthy site

**Found by** a model, following the manual's example on real processes.

**How it showed.** At a site of two hosts, `skerry revoke NODE HOST` exited with 0, and every write then got 504.

**Cause.** That host was the only witness, and one map took it away together with a replica.

**Fix.** So small a site [has no witnesses](../design/two-witnesses-store.md). At a larger one the command revokes the nodes first, and that site's hosts 4 s later.

**Cost.** Those hosts' certificates work for 4 s longer. A whole site is still revoked at once.

**Test.** `test_a_site_goes_on_when_a_node_and_its_witnesses_are_revoked_together` in `tests/operations/test_dismissed_nodes.py`.
