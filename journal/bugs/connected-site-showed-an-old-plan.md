# A connected site showed groups and networks that it knew to be old

**Found by** a model, [running the check from outside](untraced-violations-in-region-faults.md). No release had it.

**How it showed.** While regions failed, a list lacked a security group, and a read showed a deleted subnet. That record was not kept, and its seed did not show them again.
We found this cause by reading, and the simulator shows it.

**Cause.** A site hears of a plan's version before it gets the plan. [For a cut site's sake](cut-site-refused-its-own-servers-groups.md), a read fell back on the last copy whenever the region did not answer.
A site that was not cut did so too, for as long as the region was down, while other sites showed the change.

**Fix.** A site gives a copy that it knows to be old only if no other group answers it (`directory/isolation.py`). Otherwise it answers 503, as 0.7.0 did.

It also [fetches the plan from other sites](plans-are-not-passed-on.md).

**Cost.** If a region dies before any site has an edit, that project's reads of groups and networks get 503 at some sites until it is back. A cut site's first such read takes 2 s longer.

**Test.** `test_a_connected_site_shows_no_plan_that_it_knows_to_be_old` in `tests/networks/test_copies.py`.
