# A drain or an evacuation exited with 0 while servers were down or unmoved

**Found by** a model, testing the operator's tools.

**How it showed.** An evacuation onto a host that had just died said "3 servers left", with all three in REBUILD. A drain whose
move failed said the same if the tenant rebooted the server before the command looked.

**Cause.** A server counted as moved unless something said otherwise: a fault, which the next action clears, or a task on a
host that was up.

**Fix.** It counts only if it is deleted, or rests on another host that is up. The command ends by reading what the host still
holds, and names each such server, whether or not it had tried to move it. A site that runs 0.5.0 gets only that last check.

**Test.** `tests/compute/test_emptying_outcome.py`.
