# A leader's clock that was ahead for a second goes on failing writes

**Open.** Nothing is lost or done twice. `tests/store/test_mended_clock.py` is expected to fail.

**Found by** a model, testing the core.

**How it shows.** A site's leader takes one write while its clock is six hours ahead, and the clock is then set right. A minute later, with every clock right:

| | Without the jump | After it |
|---|---|---|
| A change through another site, after 4 s of quiet | 39 ms | 74 ms |
| A change at a follower, just as the leader freezes | 200 in 0.5 s | 504 after 8 s, "the two clocks disagree" |

That breaks "Losing a minority gives no client error at the other nodes".

**Cause,** by reading. `Outcomes` in `store/outcomes.py` raises its floor to the highest stamp, and snapshots keep that, so stamps stay ahead until the true time has caught up.
Meanwhile a stamp may be only 3 s past the highest. Each writer's stamps move on with its clock, so every write after 3 s of quiet is refused once.
If an earlier attempt may have landed, `_write_here` in `store/routing.py` turns that refusal into an unknown outcome, and the write gets no new stamp.
Audit receipts are dated by these stamps too, so they should be as far ahead. That was not run.

**A possible fix.** Let the upper limit move on from the highest stamp by the monotonic clock, and date receipts by the leader's wall clock.
