# Guests with shared CPUs overfill one NUMA node

**Open.** No fix has been tried yet.

**Found by** a model, testing hosts and placement.

**How it shows.** Four guests with huge pages and 4 shared vCPUs each are all confined to one node of 8 CPUs, while the other node is idle and `cpu_ratio` is 1.

**Cause,** from reading the code. `fit` in `compute/attachments/pins/fitting.py` books a node's memory and dedicated cores, but not its shared CPUs, and prefers the fullest node.

**Test.** `test_no_numa_node_gets_more_vcpus_than_its_eight_cpus` in `tests/compute/test_open_room.py` is expected to fail.
