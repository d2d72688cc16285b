# Withdrawing old token keys missed a node that had been replaced

Found by a model, testing the operator's tools on real processes.

**How it showed.** After `group replace`, and before the successor enrolled, `rotate token-keys --withdraw-old` said that the
old tokens were void, and the lost node's still worked.

**Cause.** Old keys were dropped only for nodes that had switched to a new one.

**Fix.** They are dropped for every member of the named groups, including those that are out of reach. It costs nothing.

**Test.** `tests/operations/test_withdrawn_keys.py`.
