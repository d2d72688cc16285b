# Closing a serial console drops what was typed

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** A client pastes 100,000 bytes and closes properly. The guest gets about 42,000, and the client gets a normal close.

**Cause,** by reading. `api/websocket.py` agrees to the close at once, and `close` in `agent/libvirt/serial.py` kills the relay with input still in its pipe.

**Test.** `test_a_guest_gets_what_was_typed_before_its_port_closed` in `tests/agent/test_open_libvirt_steps.py` is expected to fail. It runs the real relay with a stand-in for libvirt.
