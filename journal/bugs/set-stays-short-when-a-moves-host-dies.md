# A set stays short when the host to which its server is moving dies

**Open.** No fix has been tried yet.

**Found by** a model, testing on real processes.

**How it shows.** In a drain, the new host dies. After 90 s no guest runs, there is no stand-in, and the doctor names no short set.

**Cause,** by reading. `Server.silent_host` goes by the move's source, which is healthy, so `compute/sets/planning.py` sees only a usual wait.

**Test.** `test_a_server_that_was_moving_to_a_dead_host_gets_a_stand_in` in `tests/compute/sets/test_open_stalls.py` is expected to fail.
