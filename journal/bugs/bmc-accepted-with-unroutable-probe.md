# A BMC is accepted with a probe to which the nodes have no route

**Found by** a model, testing on real processes.

**How it shows.** `skerry host set-bmc` succeeds. When the host dies it is not fenced, with the false reason that a node can reach it.

**Cause.** `is_alive` in `compute/fencing/outside.py` answers yes after a local error. That is safe for a fence, but `fault_of` takes it for an answer.

**Fix.** A node that cannot try the probe says so, and counts neither as reaching the host nor as missing it. A fence still needs two nodes that tried and missed.

**Test.** The second in `tests/compute/test_fencing_setbacks.py`.
