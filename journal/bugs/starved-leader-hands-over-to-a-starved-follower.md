# A starved leader handed over to a follower that was just as starved

Found by the simulator, on seed 9 of a test whose random draws another change had moved.

**How it showed.** All three nodes shared a core with 250 other programs. The leader handed over for want of CPU, which cost an election and gained nothing.

**Cause.** A follower says that it is late in its acknowledgements. The likely cause is that one which only echoes reads' probes is never asked for one, so the leader went by a word from before the shortage.

**Fix.** A starved leader first asks each follower for an acknowledgement, and takes none for a successor until it has answered.

**Test.** `test_crowded_followers_wait_longer_for_a_stalled_leader_but_not_for_a_dead_one[9]` in `tests/overload/test_short_of_cpu.py`.
