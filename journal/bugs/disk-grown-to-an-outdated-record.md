# A hard reboot grew a disk past its flavor

**Found by** the simulator's `disks` seed 3812.

**How it showed.** A revert returned its disk to 12 GB, and could not write its record, which still said 13. The site showed 12. After the agent's restart, a hard
reboot grew the disk to 13, and the server read ERROR.

**Cause.** A restart extended the disk to the larger of the record's size and the instruction's.

**Fix.** It goes by the instruction's size alone.

**Cost.** None.

**Test.** That seed, and the last in `tests/agent/test_interrupted_steps.py`.
