# A set never restarts a crashed server that has a long history

**Found by** a model, testing on real processes.

**How it shows.** A server has 32 actions that leave its power alone, and is then moved. When its guest crashes it stays SHUTOFF, and the doctor says nothing.

**Cause.** After a move, `_has_fallen` in `compute/sets/planning.py` goes by the history, which keeps 32 entries. It takes one with no power action for a stop.

**Fix.** A guest has fallen if its last order was to leave it on. The history is read only for one that was already off when it was moved, rebuilt or copied.

**Test.** `test_a_crashed_server_is_started_however_long_its_history` in `tests/compute/sets/test_stalls.py`.
