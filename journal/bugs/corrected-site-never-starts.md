# A site whose addresses were corrected before it was built never started

**Found by** a model, testing the operator's tools.

**How it showed.** After `group replace` of all three nodes of a site that had not enrolled, they started empty and waited
for each other for ever. No backup could exist.

**Cause.** `replace` and `revoke` wrote the machine's row anew, without its right to found the group.

**Fix.** Only an enrolment ends that right. A machine that never enrolled has promised nothing, so it is safe to keep.

**What remains.** If every founder enrols and then loses its disk before the group has run, the register cannot tell that
from the loss of a group that served. That site is retired, and imported under a new name. So is one that 0.5.0 left waiting.

**Test.** `test_a_founder_stays_one_until_it_enrols_and_no_longer` in `tests/node/test_building_a_site.py`.
