# CI took an hour on 32 cores

**Found by** a model that timed it.

**How it showed.** A run took 52 to 64 minutes, with most cores idle for most of it.

**Cause.** Steps ran one after another, though tests of real processes mostly wait. The slow tests were one step, whose end depended
on [which worker was dealt `tests/waits`](simulator-outgrew-its-machine.md).

**Fix.** `.ci/lanes` runs rows of steps side by side, each on cores of its own. The slow tests are three steps: those of real
processes, the simulated ones, and the table of waits. On two cores every lane takes both, so the steps still run in turn.

**Result.** The first whole run took 21 minutes on 32 cores, beside other work.

**Why not share the cores.** Six labs on three cores all failed the chaos check with 429s, and a lab on one core failed two runs of
three. A lab needs little on average, and more than a core after a heal.

**Cost.** A step's output appears only when it ends.

**Test.** `tests/test_ci_lanes.py`.
