# A revert that had failed still cost the server its newer disk

**Found by** the simulator, in the `guests` scenario's seed 342010.

**How it showed.** A server awaited confirmation on a host that died and was fenced. Its evacuation returned it to its former host,
where the guest failed to start, so it went to ERROR. The dead host came back, and within 10 s its copy was erased, with nobody acting.
That was the only disk with what had been written since the move.

**Cause.** The leader erases a copy that was left behind once the server has a guest elsewhere, as an evacuation may have built one
and never reported it. But a revert's guest is there from the start, so finding it proves nothing.

**Fix.** A stopped guest replaces only copies that were left by an evacuation which builds afresh (`left_copies.are_replaced`). One that a
revert left waits until the server's guest is found started, or a step of it succeeds.

**Not taken.** Keeping the copy while the server is in ERROR. An admin can reset that state without starting anything.

**Cost.** The host that came back takes no new guests until that server is rebooted, rebuilt or deleted.

**Test.** `test_a_revert_from_a_fenced_host_keeps_that_copy_if_the_other_never_starts` in `tests/compute/test_erasing_last.py`.
