# A replaced serial console ends its successor

**Found by** a model, testing on real processes.

**How it showed.** Two clients open a real guest's console at once. One gets 409. The other often gets 101 and then "The guest has stopped or left its host", while the guest runs.

**Cause.** `agent/libvirt/serial_relay.py` opens the port by force, so the ended line's relay can evict the live one. `agent/libvirt/serial.py` takes any end of the stream for a stop.

**Fix.** The agent opens a guest's port for one line at a time, in the leader's order. The relay says "stopped" only once libvirt no longer lists that run of the guest. The [new port](hung-daemon-stalls-guest-with-console.md) evicts nobody.

**Cost.** An opening waits for the one before it.

**Tests.** `test_of_two_that_open_at_once_the_winner_opens_the_port_last` in `tests/api/compute/test_serial_consoles.py`, and `tests/agent/test_serial_ports.py`.
