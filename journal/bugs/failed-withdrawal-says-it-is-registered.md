# A withdrawal of token keys that failed says that it is in the register

**Found by** a model, on real processes, while testing [rotation beside a dead region](dead-regions-repair-stopped-a-rotation.md). 0.7.0 has it too.

**How it showed.** With one of two regions down, `skerry rotate token-keys --withdraw-old` for the whole fleet exited with 1. It said "The change is in the register", and to run `skerry fleet publish`.
That succeeded once the region was back, and yet every site still accepted the old tokens.

**Cause.** A rotation publishes twice. The first time only announces the new keys, and its failure for any group ended the command before any node had switched.

**Fix.** A group whose record cannot be published holds up no other. A withdrawal goes on for that group too: it tells every node that answers directly, and leaves the rest in the register for `fleet publish`.
A plain rotation leaves such a group's keys alone, and asks to be run again.

**Cost.** Until `fleet publish`, a node that was away does not know of those groups' new keys. It may refuse their new tokens, and accept their old ones.

A silent node's own key was [a second bug](silent-nodes-key-outlived-a-withdrawal.md).

**Test.** `test_a_fleets_withdrawal_holds_while_a_region_is_down_and_publishing_ends_it`, in `tests/operations/test_withdrawn_keys.py`. It takes the place of a simulated test, whose nodes could make no new keys.
Every site in it is told directly, so `test_publishing_takes_a_withdrawal_to_a_site_that_was_down_with_its_home` checks what `fleet publish` adds.
