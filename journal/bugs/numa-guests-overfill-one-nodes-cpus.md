# Guests with shared CPUs overfill one NUMA node

**Found by** a model, testing hosts and placement.

**How it shows.** Four guests with huge pages and 4 shared vCPUs each are all confined to one node of 8 CPUs, while the other node is idle and `cpu_ratio` is 1.

**Cause in 0.7.0.** `fit` in `compute/attachments/pins/fitting.py` books a node's memory and dedicated cores, but not its shared CPUs, and prefers the fullest node.

**Fix.** `Fitter` books each node's shared vCPUs against its undedicated CPUs times `cpu_ratio`. On a fake host, a dedicated guest cannot take CPUs that those need.
A ratio that would overfill a node is refused. The agent's own check is unchanged: it does not know the ratio, and guests that 0.7.0 crowded must still start. The doctor names such a node.

**Cost.** A launch that fitted only by overfilling a node now gets 409. A node that is crowded already stays so until a guest is migrated.

**Test.** `test_no_numa_node_gets_more_vcpus_than_its_eight_cpus` in `tests/compute/test_scarce_room.py`.
