# A revert that had failed still cost the server its newer disk

**Found by** the simulator, in the `guests` scenario's seed 342010.

**How it showed.** A server awaited confirmation on a host that died and was fenced. Its evacuation returned it to its former host,
where the guest failed to start, so it went to ERROR. The dead host came back, and within 10 s its copy was erased, with nobody acting.
That was the only disk with what had been written since the move.

A first fix kept that copy until a step of the server had succeeded. A model, reading the code, then found that the hard reboot which
clears an ERROR, or even a stop, was such a step. It took the older disk and erased the newer, with its host back in service.

**Cause.** A revert from a fenced host gave up the newer copy's claim before the older had started, so a failure had nothing to go back to.
The leader erases a copy that was left behind once the server has a guest elsewhere, as an evacuation may have built one
and never reported it. But a revert's guest is there from the start, so finding it proves nothing.

**Fix.** It is now a revert like any other. A fenced host at either end keeps its claim, and is told to stop the guest if it ever returns. The newer
copy is erased once the older has started. After any failure the server awaits confirmation on the newer, with both copies. The former host's
copy is stopped whenever it is found running then.

**Failed try.** At first only the newer copy kept its claim. Seed 342 of `disks` fenced both hosts and brought back the older, whose disk an
evacuation would then have replaced with a blank one.

`test_storm.py` fences a host without switching its guests off, and excused such a guest only by its tombstone. It now also excuses one that
has obeyed nothing since that fence, and whose claim tells it to stop or be removed. The two copies ran together there before this change too.

**Not taken.** Keeping the copy while the server is in ERROR. An admin can reset that state without starting anything.

**Cost.** After such a failure, the older disk is started by another evacuation, where a hard reboot did it. A revert whose former host is fenced
ends in VERIFY_RESIZE, where it ended ACTIVE. A fenced host cannot be removed while it holds one end of such a move.

**Test.** `test_a_revert_from_a_fenced_host_keeps_that_copy_if_the_other_never_starts` in `tests/compute/test_erasing_last.py`,
and the two after it.
