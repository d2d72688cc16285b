# A node in a VM could share a disk with its witness

**Found by** a model, reading the manual of 0.8.0 for warnings that excuse a loss. It is fixed for libvirt's guests.

**Cause.** A witness shows that a node's disk has gone back, which it cannot do if both are one disk. A host noticed a node at its own address, but a node in a VM has another, and `runs_a_node` is off by default.

**Fix.** An agent already counts the guests that Skerry did not start. With any, it offers no witness, and gives up a seat that it has. Comparing those guests' addresses with the nodes' was rejected, as libvirt often does not know them.

**Cost.** A site whose hosts nearly all have such guests has no witnesses, and waits for an operator when a node is dead after a power cut. A node in a container, or under another hypervisor, still needs the setting.

**Test.** `tests/compute/test_hosts_with_foreign_guests.py`.
