# A passed-through NIC bypassed every filter

**Found by** a model, reading the manual of 0.8.0 for warnings that excuse open access. It is fixed, but **has not run on hardware.**

**Cause.** A PCI function's packets never pass the guard. With the default settings any tenant could launch a public flavor with one, and send anything on the host's own network.

**Fix.** A host offers a function of the network class only if `device_vlans` covers its alias. libvirt then sets that VLAN and a MAC address through the physical function.
The site refuses a public flavor that asks for such an alias. The region cannot, as only hosts know whether an alias is a NIC or a GPU.

libvirt cannot set the spoof check, and the agent is not root. So the agent reads it over netlink when it starts, and refuses to start without it. Having the guard set it was rejected, as a host with only such NICs need not run a guard.
A NIC with no VLAN is left out with a warning, and does not stop the agent: 0.8.0 refuses an unknown setting, so no host could be prepared before a rolling upgrade.

**Tests.** Three in `tests/agent/test_layouts.py`, on a mock sysfs and encoded netlink messages, and the last in `tests/compute/test_pins.py`.
