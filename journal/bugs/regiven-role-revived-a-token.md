# A token that a lost change had ended was good again after the take-back

**Superseded** by [a directory change is confirmed only once a restore is sure to find it](../design/confirm-once-copied.md).

**Found by** a model, testing the operator's tools.

**How it showed.** A user's only role was removed, and only a silent site held that when its region was restored. An admin gave the role again. After the
site returned, the token from before the removal got 200.

**Cause.** Joining two versions of a grant took the time from which tokens count only from a version that had a record. A deleted grant has none.

**Fix.** An absent grant counts as having ended every earlier token (`directory/merging.py`).

**Cost.** None.

**Test.** `test_a_token_that_a_lost_removal_ended_stays_ended_though_the_role_was_given_since`, in `tests/operations/test_taken_back.py`.
