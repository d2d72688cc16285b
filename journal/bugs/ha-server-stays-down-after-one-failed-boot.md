# A rescued server stays down after one failed boot

**Found by** a model, testing on real processes.

**How it shows.** A host is switched off, and the only host with room fails the boot of its `HA_Enabled` server. That stays in ERROR even once a sound host has room, and the doctor does not name it.

**Cause.** `awaiting_rescue` in `compute/fencing/rescues.py` reads only servers with a claim on the dead host, and a stranded one has none.

**Fix.** Every 30 s, the rescue also takes the stranded servers that left that host. One that can boot nowhere costs its hosts some failed boots each time.

**Test.** The first in `tests/compute/test_fencing_setbacks.py`.
