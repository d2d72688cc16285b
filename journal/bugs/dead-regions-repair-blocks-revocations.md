# A dead region's repair blocks revocations that another region would spread

**Open.** Found by a model, testing the operator's tools.

One of two regions died, and the operator replaced one of its nodes. A site's node, whose record is homed at the other region, was then revoked.
`revoke` and `fleet publish` exited with 1 and blamed the dead region, and 15 s later every other site still accepted a token that the revoked node had signed. Without the replacement, the revocation spread.
By the code, every site's retirement, enrolment and rotation waits in the same way.

**Cause.** `_publish_changes` in `node/operator.py` publishes the regions first, and raises their first failure before it tries any site. So one unpublished region whose record is homed at a dead one holds back every site.

**What could mend it.** Hold back only the sites of a region that has never been published, and raise the failure last.

**Test.** `test_a_dead_regions_repair_holds_up_no_other_revocation`, in `tests/operations/test_gaps_in_repairs.py`, is expected to fail.
