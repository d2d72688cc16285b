# A replaced serial console ends its successor

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** Two clients open a real guest's console at once. One gets 409. The other often gets 101 and then "The guest has stopped or left its host", while the guest runs.

**Cause,** by reading. `agent/libvirt/serial_relay.py` opens the port by force, so the ended line's relay can evict the live one. `agent/libvirt/serial.py` takes any end of the stream for a stop.

**Test.** `test_a_port_whose_stream_was_taken_does_not_call_a_running_guest_stopped` in `tests/agent/test_open_libvirt_steps.py` is expected to fail. It shows the false reason, with a stand-in for libvirt. The race itself needs a real guest, and has no test.
