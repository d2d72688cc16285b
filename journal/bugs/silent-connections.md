# Connections that never began TLS locked everybody out of a node

Found by a model, testing the HTTP API on real processes.

**How it showed.** One client with no token kept 4,400 such connections, and 180 of 192 other calls got no answer. Under a file
limit of 2,048 they took every descriptor, and a snapshot failed.

**Cause.** A listener with 4,096 connections still being set up closed each newcomer, and that number ignored the file limit.
Workers and the port for peers did the same.

**Fix.** `net/listener.py` has one lobby for all three. When it is full, it turns out those that have waited longest, of the
addresses that have most. The API's takes at most a quarter of the file limit, and each port for peers a sixteenth.

**Cost.** In a full lobby, a handshake that takes over 0.3 s may be ended if its address has the most connections there.

**Test.** `tests/api/test_silent_callers.py`.
