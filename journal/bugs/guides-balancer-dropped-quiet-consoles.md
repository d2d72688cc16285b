# The guide's balancer dropped quiet serial consoles

**Found by** a model, testing stock clients behind HAProxy on real processes.

**How it showed.** A serial console on which nobody typed for 15 s was dropped, with no close frame.

**Cause.** With no `timeout tunnel`, HAProxy applies the guide's `timeout server 15s` to a websocket. A node pings only after 20 s of silence.

**Fix.** The guide has `timeout tunnel 5m`. It costs nothing, as the node closes a console that answers no ping.

**Test.** `test_the_node_ends_a_silent_console_before_the_balancer_does` in `tests/api/test_guides_balancer.py`, which reads the guide and runs no HAProxy.
