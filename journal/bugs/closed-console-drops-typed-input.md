# Closing a serial console drops what was typed

**Found by** a model, testing on real processes.

**How it showed.** A client pastes 100,000 bytes and closes properly. The guest gets about 42,000, and the client gets a normal close.

**Cause.** `api/websocket.py` agrees to the close at once, and `close` in `agent/libvirt/serial.py` kills the relay with input still in its pipe.

**Fix.** The endpoint answers a close only once the leader has all that came before it, and otherwise gives the line's reason. The leader keeps an ended line while it holds input, and the agent
reads that to its end, however long the guest takes. A relay finishes its input before it exits. A new relay would cut that off, so for 30 s after a close the next console shares the old one, and its input waits its turn.

A paste that the guest did not echo also stalled half-way. libvirt's client wakes the thread that awaits output with `g_main_loop_quit`, which is lost if that thread is about to enter its loop.
The relay now makes another call whenever a send is slow.

The first fix still let unread input give way: a replaced console was closed after 5 s, and a console that came over 30 s after the last one started a new relay. Now a guest's consoles form a queue
(`agent/serial.py`), each writes only after all before it have ended, and a relay is released only when the last of them has. A relay that was released cannot be shared, so no other starts until it has exited.
Keeping it unreleased while it has input was rejected, as nothing shows how much libvirt's buffers hold.

**Cost.** A close takes as long as the guest needs to read. A guest that reads nothing gets no new console (409) while 16 hold input for it, or while a released relay does. Its log still shows its output, and a reboot clears both.
After a leader's death, what is typed at a new console waits until the agent has given up on the old line.

**Tests.** `test_a_slow_guest_gets_all_that_was_typed_before_a_close` and the two after it in `tests/api/compute/test_serial_consoles.py`, `tests/agent/test_serial_ports.py`, and the real guests in `tests/lab/test_serial_consoles.py`.
`tests/api/compute/test_console_input.py` has the queue.
