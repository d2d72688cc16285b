# A rotation of token keys gave a revoked node its key back

Found by a model, testing the operator's tools on real processes.

**How it showed.** `skerry revoke` ran while `rotate token-keys` waited for a silent node. The revoked node's tokens worked again.

**Cause.** The rotation wrote into the map the keys that each node had reported earlier.

**Fix.** In the same transaction it checks that the certificate behind each report still counts, and otherwise names the node
and leaves it out. It costs nothing.

**Test.** `test_a_rotation_does_not_bring_back_the_key_of_a_node_that_is_revoked_meanwhile` in
`tests/operations/test_withdrawn_keys.py`.
