# A site could resume without acknowledged writes

**Found by** a model, reading the limits of 0.7.0. The recovery model had [shown it](false-witness.md).

**How it showed.** With under six hosts, a dead replica, one old disk and one witness that forgot were enough. Or the witnesses missed a vouch, and a disk went back to before it.

**Cause.** Two majorities of one or three witnesses share only one. And a dismissed witness was told so only if others had been named.

**Fix.** [Two store each note, and a recovery hears all](../design/two-witnesses-store.md). A leader with no witnesses also tells each former one that its set has ended.

**Cost.** A site with under four hosts needs a vouch when a node reboots while another is dead.

**Witnesses that missed a vouch.** Every witness could stay down from before a vouch until the vouched leader was dead and the other disk had gone back. The survivors and the witnesses then held just
what they would after a plain power cut, so no vouch that goes ahead without them can be safe. A vouched replica now retires its witnesses first, and leaps only when two have stored that.
It is the note that a vote for a node of 0.6.0 already used, so no format changes. The recovery model has that note, but no vouch at a site with witnesses.

We first meant to give them the vouch's term. But if the last node returns while the vouch waits, the site never leaps, and those hosts would refute every later resumption.

**Cost.** A site with under two live witnesses, as any held-up one is, needs `--without-witnesses`, with which the operator takes the old risk on.
A host that has joined a set which no vouched disk knows counts as told, and hears of the vouch only from the next leader.

**Still open: a vouch `--without-witnesses`.** Nodes A, B and C lose power with every witness, and C stays down.

1. The operator vouches for A and B, which confirm a write. A dies, B's disk goes back to the power cut, and C and the witnesses start.
2. Nobody vouches. A stays dead, and B, C and the witnesses start.

B, C and every host hold the same bytes in both. A site that resumes in the second loses the write in the first. Telling the region of the vouch would not help a cut site, which must resume without it.
So only refusing the option, or never resuming, would close it. `test_a_vouch_that_every_witness_missed_loses_no_write_to_an_old_disk` is expected to fail.

**A second reader's verdict: it holds,** for a cut site that must resume with a node dead. A site that reaches its region could tell the two apart, if the vouch had been stored there.
A third reader agrees. Hosts with no seat could store the vouch too, but that would only narrow the case, as they may all be down as well. It was not built.

We had listed a restore as having the same hole, as it does not wait for witnesses either. It has none: every node of a site takes part in one, so a majority lacks it only if most disks go back.
`test_a_restore_that_every_witness_missed_loses_no_write_to_an_old_disk` passes with no change to the store.

**Tests.** `test_no_site_loses_a_write_to_one_witness_whose_disk_goes_back` in `tests/store/test_false_witnesses.py`. In `tests/store/test_resuming.py`,
`test_a_vouch_that_its_witnesses_would_miss_confirms_no_write` and the two after it replace the expected failure, which needed such a vouch to succeed. Five tests of vouches with no witness now give the option.
