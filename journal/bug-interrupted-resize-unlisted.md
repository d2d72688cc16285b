# Open: a resize that a kill and a fence interrupted leaves a guest larger than its server

**Found by** a model, testing real guests on real processes.

**How it shows.** A resize on one host is interrupted before its record is written. The host is fenced, brought back and unfenced.
If the agent was killed as the larger QEMU started, 7 cores run under a limit of 4. If the host lost power once the disk had grown,
the server has a flavor of 1 GB and its guest sees 9.

**Cause.** A new agent lists the old record, and counts on the instruction to come again. After a fence it does not.

**Test.** `tests/agent/test_interrupted_steps.py`, expected to fail.
