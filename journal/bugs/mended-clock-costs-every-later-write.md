# A leader's clock that was ahead for a second went on failing writes

Nothing was lost or done twice.

**Found by** a model, testing the core.

**How it shows.** A site's leader takes one write while its clock is six hours ahead, and the clock is then set right. A minute later, with every clock right:

| | Without the jump | After it |
|---|---|---|
| A change through another site, after 4 s of quiet | 39 ms | 74 ms |
| A change at a follower, just as the leader freezes | 200 in 0.5 s | 504 after 8 s, "the two clocks disagree" |

That breaks "Losing a minority gives no client error at the other nodes".

**Cause.** `Outcomes` in `store/outcomes.py` raises its floor to the highest stamp, and snapshots keep that, so stamps stay ahead until the true time has caught up.
Meanwhile a stamp may be only 3 s past the highest. Each writer's stamps move on with its clock, so every write after 3 s of quiet is refused once.
If an earlier attempt may have landed, `_write_here` in `store/routing.py` turns that refusal into an unknown outcome, and the write gets no new stamp.
Audit receipts are dated by these stamps too, so they were as far ahead.

**Fix.** Stamps that are ahead of the clock move on at a tenth of the pace, alike at the home and at each writer, so they stay timely and the true time catches up.
A replica takes that stamp from its own log, and needs no refusal. A receipt carries the leader's time if its stamp is over 3 s from that.

| Option | Why not |
|---|---|
| Let the limit move on at the full pace | Stamps would stay ahead for ever. |
| Remember the forgotten stamps as ranges, so that true ones pass again | It changes snapshots, and the rule by which a request runs once. |
| Run a request with a low stamp if it is within its deadline | That rule would then rest on clocks. |

**The first fix made one case worse.** A model that tested it on real processes kept one site writing three times a second. That writer had learnt the fast clock, was
never refused, and so pulled the stamps on at the full pace. A second site was told the slow pace, and fell below the floor within 35 s. Its write got 504 when the leader froze, where 0.7.0 gave 200.
A replica's own flood pulled them too, as each stamp was 1 ms past the last. That millisecond is gone, and while stamps are being pulled, a writer that is below the floor is told the full pace.
To refuse the busy writer instead would also refuse every right clock under a leader whose clock is slow.

**What remains.** Until the true time has caught up, a process with no replica of the group is refused once for each pace, which costs a round trip. If the leader fails during that very write, it gets 504, as with any wrong clock.

**Test.** `tests/store/test_mended_clock.py`, where that last case is expected to fail.
