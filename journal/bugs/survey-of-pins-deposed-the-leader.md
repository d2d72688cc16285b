# One reader's survey deposed a site's leader

**Fixed.** Room is counted host by host in the asking project's turns, and once for all hosts that are alike.

A model, testing placement on real processes, asked how many guests with huge pages fit a site of 40 hosts. Each question stopped the node for about a second, and caused an election.

**Cause.** It pinned up to 256 guests on each host in one step of the event loop, and summed all earlier pins again for each guest. `Fitter` now keeps those sums,
which also helps a batch of pinned launches. `quota if-cut` counted in the same way. It also counted all of a site's addresses at once, which
`benchmarks.floods` found, and now takes one /24 at a time.

Arithmetic was ruled out: for a guest with several NUMA nodes or near devices, it would not agree with what placement then does.

**Cost.** Each host's count is of a moment after the question, but not all of the same moment. A site that cannot finish within the survey's 2 s gives no count.

**Tests.** `tests/compute/test_long_steps.py`.
