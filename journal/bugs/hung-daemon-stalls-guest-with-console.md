# A hung libvirt daemon stalls a guest whose console is open

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A program that prints to the guest's console stops until the daemon is back, even after the client has left.

**Cause,** by reading. `agent/libvirt/serial_relay.py` reads the port through the daemon, which keeps it open and unread while it hangs.

**Test.** None. The wait is between QEMU and the daemon, so only a real guest shows it, and no unit test can.
