# A second restore lost the free ports that the first had yet to take back

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A site was restored while its hosts were off, backed up, and restored again from that backup. When the hosts started, a newer port and floating address got 404, and a deleted port was back.

**Cause.** A port's note was judged against the latest restore alone, whose backup seemed to have every change up to the first restore.

**Fix.** It is judged against the first restore after it, as other notes are.

**Cost.** None.

**Test.** `test_a_second_restore_keeps_what_hosts_have_of_the_first_ones_loss` in `tests/networks/test_notes_of_ports.py`.
