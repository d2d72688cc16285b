# A hung libvirt daemon stalls a guest whose console is open

**Found by** a model, testing on real processes.

**How it showed.** A program that prints to the guest's console stops until the daemon is back, even after the client has left.

**Cause.** `agent/libvirt/serial_relay.py` reads the port through the daemon, which keeps it open and unread while it hangs.

**Fix.** A guest's port is now a named pipe for input, whose output goes only to the log, which the agent follows (`agent/libvirt/piped_port.py`). It needs no relay and no call to the daemon.

Two other ways were weighed and not built. The agent has no right to open the pty itself. A socket to which QEMU reconnects would still need the relay, and opens a second late.

**Cost.** Output comes up to 20 ms later, and [not at all once the log has failed](console-goes-mute-with-its-log.md). A guest that 0.7.0 started keeps its pty, and this fault, until it is rebooted through the API, as libvirt cannot change a running guest's port.

**Tests.** `test_a_chatty_real_guest_waits_for_nobody` in `tests/lab/test_serial_consoles.py` now freezes the daemon too. The two after it give a guest a pty. One awaits its relay's end, and the other, which freezes the daemon, is expected to fail. `tests/agent/test_serial_ports.py` covers the port.
