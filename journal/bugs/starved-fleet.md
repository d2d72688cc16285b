# Failures on machines that were short of CPU

**Found by** earlier checks, which were rerun and not explained: fleets that "never" recovered, a wrong answer whose text was lost, and
two tests that failed on busy machines.

**Recovery.** A lab of three sites shared one core with 60 busy loops for 25 s, under the chaos load. In the first run 2,667 calls of 13,958 got 429,
162 got 503 or 504, and 46 took over 10 s. No answer was wrong and nothing leaked, and from 15 s after the loops ended no call failed or named a site.
The runs of [today's design](../design/collapse.md#second-attempts) that never recovered mostly lacked CPU before the squeeze too, so their load never fell below what the cores could serve.
The wrong answers there whose text was kept were all resizes that took over 30 s, which the bench counts as wrong. The lost one was not reproduced.

**The two tests.**

- In the upgrade's, a node's `--check` once took over 30 s on two cores. It costs about 0.9 s of CPU, or 1.8 s where Python may not store bytecode, and
  five groups run theirs at once beside the load. The node then refuses to restart and keeps running, which is right. The test now
  compiles the code that it installs, as pip would. It passed on two busy cores before that too, so the failure was not reproduced.
- The rotation's passed on two busy cores, and failed on half of one. Calls took 8 s there, and `rotate authority` said
  truly which machines had not answered, and to run it again.

`make test-slow-real` ran a lab for each core, and a loaded lab needs more than one. Below 16 cores it now runs one for every two.

**Not shown.** `verification/one_machine` needs 32 idle cores and was not run again, and nothing here is a large fleet.

**Cost.** The slow tests take longer on a small machine.

**Test.** `tests/lab/test_starvation.py`.
