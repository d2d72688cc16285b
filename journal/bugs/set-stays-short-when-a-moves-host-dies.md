# A set stays short when the host to which its server is moving dies

**Found by** a model, testing on real processes.

**How it shows.** In a drain, the new host dies. After 90 s no guest runs, there is no stand-in, and the doctor names no short set.

**Cause.** `Server.silent_host` goes by the move's source, which is healthy, so `compute/sets/planning.py` sees only a usual wait.

**Fix.** A member is silent if any host whose report it awaits is down. The doctor names a set while a silent member has no stand-in. A locked member whose host was fenced early now gets one too.

**Test.** `test_a_server_that_was_moving_to_a_dead_host_gets_a_stand_in` in `tests/compute/sets/test_stalls.py`.
