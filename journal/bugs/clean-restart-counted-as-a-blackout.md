# A clean restart counted as a power cut

**Found by** a model, on real processes.

**How it showed.** A cut site with a dead host launched nothing after its nodes were restarted together with SIGTERM. After SIGKILL it did.

**Cause.** A clean stop gives up the boot mark's epoch, so the next start looked like one after a reboot.

**Fix.** The stop's last write holds a random note, which the boot mark then holds too. While they agree the disk is whole, and the replica does not count towards a blackout.
It still recovers, as it must withdraw the mark of its stop. The count of writes alone would not do, as a second start after a reboot has that too.

**Cost.** A field in the hard state, and one in a survey and in its reply.

**Test.** `test_clean_stops_are_a_blackout_only_if_the_machines_reboot` in `tests/store/test_resuming.py`.
