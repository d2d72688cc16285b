# A dead region's repair blocks revocations that another region would spread

**Found by** a model, testing the operator's tools.

One of two regions died, and the operator replaced one of its nodes. A site's node, whose record is homed at the other region, was then revoked.
`revoke` and `fleet publish` exited with 1 and blamed the dead region, and 15 s later every other site still accepted a token that the revoked node had signed. Without the replacement, the revocation spread.
By the code, every site's retirement, enrolment and rotation waits in the same way.

**Cause.** `_publish_changes` in `node/operator.py` published the regions first, and raised their first failure before it tried any site. So one unpublished region whose record is homed at a dead one held back every site.

**Fix.** Only the sites of a region that has never been published are held back, and the failure is raised last. The command still exits with 1, as the region's own record is left to publish.

**Cost.** None.

**Test.** `test_a_dead_regions_repair_holds_up_no_other_revocation`, in `tests/operations/test_repairs_without_a_region.py`.
