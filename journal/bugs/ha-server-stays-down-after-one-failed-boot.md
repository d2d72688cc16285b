# A rescued server stays down after one failed boot

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A host is switched off, and the only host with room fails the boot of its `HA_Enabled` server. That stays in ERROR even once a sound host has room, and the doctor does not name it.

**Cause,** by reading. `awaiting_rescue` in `compute/fencing/rescues.py` reads only servers with a claim on the dead host, and a stranded one has none.

**Test.** `test_a_rescue_whose_boot_failed_is_tried_again_when_a_sound_host_has_room` in `tests/compute/test_open_fencing.py` is expected to fail.
