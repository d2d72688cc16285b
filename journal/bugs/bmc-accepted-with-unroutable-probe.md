# A BMC is accepted with a probe to which the nodes have no route

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** `skerry host set-bmc` succeeds. When the host dies it is not fenced, with the false reason that a node can reach it.

**Cause,** by reading. `is_alive` in `compute/fencing/outside.py` answers yes after a local error. That is safe for a fence, but `fault_of` takes it for an answer.

**Test.** `test_a_bmc_is_refused_if_the_nodes_have_no_route_to_its_probe` in `tests/compute/test_open_fencing.py` is expected to fail.
