# A dead region's repair stopped the withdrawal of another home's token keys

**Found by** a model, testing the fix of [blocked revocations](dead-regions-repair-blocks-revocations.md).

One of two regions died, and the operator replaced one of its nodes. `rotate token-keys --withdraw-old`, for a site whose record is homed at the other region, then exited with 1 each time, and every site still accepted the old tokens.

**Cause.** A rotation publishes twice. The first time raised the dead region's failure, though the site's record had been published, so no node switched its key.

**Fix.** `Crew.publish` takes the groups that a step needs, and an outage that holds back only others is no failure.

**Cost.** None.

**Test.** `test_a_dead_regions_repair_holds_up_no_withdrawal_that_has_another_home`, in `tests/operations/test_withdrawn_keys.py`.
