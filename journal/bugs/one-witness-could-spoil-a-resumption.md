# A site could resume without acknowledged writes

**Found by** a model, reading the limits of 0.7.0. The recovery model had [shown it](false-witness.md).

**How it showed.** With under six hosts, a dead replica, one old disk and one witness that forgot were enough. Or the witnesses missed a vouch, and a disk went back to before it.

**Cause.** Two majorities of one or three witnesses share only one. And a dismissed witness was told so only if others had been named.

**Fix.** [Two store each note, and a recovery hears all](../design/two-witnesses-store.md). A leader with no witnesses also tells each former one that its set has ended.

**Cost.** A site with under four hosts needs a vouch when a node reboots while another is dead.

**Still open:** every witness stays down from before a vouch until the vouched leader is dead and the other disk has gone back to before the vouch. The survivors and the witnesses then hold just
what they would after a plain power cut. So no vouch that goes ahead without them can be safe, if they may return with their files.
A vouch could wait for two of them, unless the operator declares their files erased. That would close the gap, and keep a held-up site down until somebody reaches those hosts. It has not been tried.

**Tests.** `test_no_site_loses_a_write_to_one_witness_whose_disk_goes_back` in `tests/store/test_false_witnesses.py`. In `tests/store/test_resuming.py`,
`test_dismissed_witnesses_are_told_so_though_too_few_hosts_are_left_for_others`, and `test_witnesses_that_all_missed_a_vouch_are_no_evidence`, which is expected to fail.
