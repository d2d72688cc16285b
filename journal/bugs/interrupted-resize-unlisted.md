# A resize that a kill and a fence interrupted left a guest larger than its server

**Found by** a model, testing real guests on real processes.

**How it showed.** A resize on one host was interrupted before its record was written. The host was fenced, brought back and unfenced.
If the agent was killed as the larger QEMU started, 7 cores ran under a limit of 4. If the host lost power once the disk had grown,
the server had a flavor of 1 GB and its guest saw 9.

**Cause.** A new agent listed the old record, and counted on the instruction to come again. After a fence it does not. A revert had the
same gap, and so had a rebuild between its new disk and its record, which left the old image on show.

**Fix.** A guest is listed at the size that it really has: its domain's CPUs and memory unless it is off, and its disk's size. The record
keeps the size that the step began with, so a repeat still knows what to keep for a revert. The site already follows a guest that is
not as it thought. A rebuild notes its outcome before it replaces the disk, and that becomes the record if the draft is gone.

**Not taken.** Cutting the guest and undoing the growth when an agent starts. The larger guest may have run for hours, and the snapshot
lacks what it wrote.

**Cost.** Such a server is in ERROR until a hard reboot. An agent's start measures each disk once more and asks libvirt for each domain.
A rebuild writes one more small file.

**Test.** `tests/agent/test_interrupted_steps.py`.
