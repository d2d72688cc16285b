# A mistaken vouch was noticed, and then undid the lost changes everywhere

**Superseded for regions** by [every vouch for a region is an accepted loss](../design/doubt-counts-as-loss.md).

**Found by** a model, testing the operator's tools.

**How it showed.** A region's disk went back, and the operator vouched. Meanwhile another region had deleted a user with a role in one of its projects. The region noticed its loss, and
took nothing back. At every site a limit went from 2 back to 20, and a disabled user logged in.

**Cause.** While it was still asking the other groups, the region copied the user's deletion and logged the end of their grant. That entry took its log's end past all that it had lost.

**Fix.** The step that numbers an entry refuses while the region is in doubt, so no caller can log one. The check's exception for such entries is gone. What follows from
another region's change [waits](cascade-skipped.md).

**Cost.** A new site cannot open during those few seconds.

**Test.** The first in `tests/operations/test_put_off_cascades.py`.
