# A resize or a move that failed late discarded what its guest had written

**Found by** a model, reading the code.

**How it showed.** An agent was killed after it had started a resized guest, and before it had recorded that. The guest ran on. When the step
came again and failed, the disk went back to its snapshot. A move had the same gap: the site took the failed arrival for a copy that had
never run, went back to the former host, and erased it. And a resize that could not write its record left the larger guest running, listed
and charged as the smaller.

**Cause.** Each took a failure to mean that the guest had never run.

**Fix.** A step is undone only if its guest cannot have run since the step first began. The driver notes the moment at which it lets a guest
run, and takes a repeated step to have passed it.

- A resize keeps the grown disk, and its guest starts again with its old processors and memory.
- An arrival has succeeded, with whatever power its guest was left. So a leader of 0.5.0 keeps that copy too. If the guest is not running,
  a leader of this release says so in the action, and waits for a confirmation even in a drain.

The simulator's seed 97 of `disks` then found a grown disk that no claim counted. It had been listed during the resize, when the site heeds no
size, and the failure told none. An agent now lists its guests again after any resize or revert that fails.

**Not taken.** Going by the disk's modification time. A guest's flush does not make that durable.

**Cost.** After a kill, a resize that fails leaves the disk grown, and a move that fails leaves its guest off on the new host, even if it
never ran. A resize looks at its disk once more, and a failed one costs a session.

**Test.** `tests/agent/test_interrupted_steps.py`, `test_a_drained_guest_that_has_arrived_and_stopped_keeps_both_copies` in
`tests/compute/test_erasing_last.py`, and the simulator's `disks` scenario.
