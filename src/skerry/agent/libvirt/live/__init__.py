"""Moving a running guest to another host (journal/design/live-migration.md).

Each agent drives its own QEMU. Only the guest's memory and disks cross, over the agents' TLS, so
neither host reaches the other's libvirt. The guest arrives paused. Its source resumes it unasked
until its site has told it to let go, and its target runs it only when told to after that.
"""
