# A starved node took on more than it could finish

**Partly fixed.** Found by `benchmarks/collapse.py`, after making room was taken out. Refusals took 15 s or more, thousands of calls failed, and acknowledged boots and deletes were late.

**Cause.** A slow node refused a share of its calls and no delete. Nothing bounded what it had begun, so with a fiftieth of a core it kept a hundred requests open.

**Fix.** A node that is late, waits for a core and has a queue takes on a request only as it finishes another (`runtime/window.py`). [The design](../design/refuse-only-for-a-queue.md#a-window) has the figures and the tries.

**Cost.** Such a node may refuse deletes. As first written, the window also [refused too much](full-window-refused-neighbours-and-revocations.md).

**Open.** Calls of the first seconds can still get 503 or 504, and a fleet can need 12 s or more to recover. The two expected failures in `tests/overload/test_short_of_cpu.py` remain.

**Test.** `tests/overload/test_starved_nodes.py`.
