# A silent node's key outlived a withdrawal

**Found by** a model, while fixing [a withdrawal beside a dead region](failed-withdrawal-says-it-is-registered.md). 0.7.0 has it too.

**How it showed.** With a node dead or cut, `skerry rotate token-keys --withdraw-old` named it and exited with 1. Every site still accepted the tokens that this node had signed.

**Cause.** A key left the map only once its node had switched to another. And a node offers again any key that it made for an unfinished rotation, so a withdrawal could switch to a key from before the leak.

| Option | Verdict |
|---|---|
| Take the key out of the map | A member with no key counts as not enrolled. |
| Put an unusable key in its place | A returning site would seal its BMC passwords to such keys, and lose them. |
| A new field of the member | A node of 0.7.0 would drop it, and accept the key even after its upgrade. |
| **Keep the key, and also list it as lapsing at time 0** | Chosen. Every release stores that. |

Only the last was built.

**Fix.** A withdrawal marks every key that its groups had when it began, and no later rotation makes a marked key good. A node that switches to a marked key is rotated once more.
A node signs nothing with a marked key: a site's node has a region sign, and a login goes past a region's node. The doctor names each such node (`token_key`).

**Cost.** Until a rotation reaches the returned node, its logins take a round trip to a region, and get 503 if none can sign. If no region can, admins get tokens that are good only at one site.
A node of 0.7.0 ignores the mark until its upgrade. It accepts the key's tokens, and if the key is its own, it signs tokens that upgraded nodes refuse.

**Tests.** `test_a_withdrawal_ends_a_silent_nodes_key_for_good` and the next three, in `tests/operations/test_withdrawn_keys.py`.
