# A hung libvirt daemon stalls a guest whose console is open

**Found by** a model, testing on real processes.

**How it showed.** A program that prints to the guest's console stops until the daemon is back, even after the client has left.

**Cause.** `agent/libvirt/serial_relay.py` reads the port through the daemon, which keeps it open and unread while it hangs.

**Fix.** The relay also opens the pty itself. It may not write there, but the right that lets the agent read a guest's log lets it read. Once output has clogged the pty for 2 s and the daemon
takes no new connection, the relay drops that output until the daemon answers. It does not end with its agent before then.

The first fix made the port a named pipe, and read the output from the log. That [made consoles mute](console-goes-mute-with-its-log.md), did nothing for guests that 0.7.0 had started, and was undone.

**Cost.** The guest's printing pauses for about 2 s. The console marks the gap, and the log has all of the output.

**Test.** `test_a_chatty_real_guest_waits_for_nobody` in `tests/lab/test_serial_consoles.py`.
