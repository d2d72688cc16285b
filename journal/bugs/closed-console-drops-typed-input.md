# Closing a serial console drops what was typed

**Found by** a model, testing on real processes.

**How it showed.** A client pastes 100,000 bytes and closes properly. The guest gets about 42,000, and the client gets a normal close.

**Cause.** `api/websocket.py` agrees to the close at once, and `close` in `agent/libvirt/serial.py` kills the relay with input still in its pipe.

**Fix.** The endpoint answers a close only once the leader has all that came before it, and otherwise gives the line's reason. The leader keeps an ended line while it holds input, and the agent
reads that to its end. The [new port](hung-daemon-stalls-guest-with-console.md)'s pipe outlasts the console, and an older guest's relay finishes its input before it exits. A successor's input waits its turn.

**Cost.** A close takes as long as the guest needs to read. The last 4 KiB are still lost in silence if the pipe stays full for 30 s. That case of `test_a_close_that_gave_no_reason_loses_no_input` is expected to fail.

**Tests.** `test_a_slow_guest_gets_all_that_was_typed_before_a_close` and the one after it in `tests/api/compute/test_serial_consoles.py`, and `tests/agent/test_serial_ports.py`.
