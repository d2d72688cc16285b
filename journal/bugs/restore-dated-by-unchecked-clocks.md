# A cut site dated its restore by its own clocks

**Found by** a model, checking a record of clients' requests under faults on real processes.

| How it showed | Cause |
|---|---|
| A site was restored while its clocks were ten minutes slow. In a cut, a poll from before the restore got 200, and its client kept a server that was gone. | Each node saved when it had seen the restore, by a wall clock that nobody had checked. |
| A cut site was off for a minute and then restored. A client that started over got 400 again for nearly two minutes, and by reading for as long as the site had been off. | Its `Date` counted on from the saved time, and the restore was dated by the wall clock, which was later. |

**Fix.** A loss is dated by the fleet's time, from which polls take theirs (`listing/polling/dates.py`).

- While a node knows that time, it saves the latest that it can be.
- After all have restarted in a cut, it saves the site's own `Date`. That may have fallen back, so a poll must also be past every time that an earlier process can have given.
  The time is now saved every 5 s, which makes that about 15 s of refusals.
- New machines in a cut know no time. A restore's revision is now at least the operator's clock, and stands in for it.
- A node dates the loss again once it knows more.

A poll for a time that the site's `Date` has not reached must also be past the restore by the wall clock. That covers disks that had long failed to save the time.

**Still open.** A poll can still miss a restore in a cut if the new machines' clocks and the operator's are all slow. It can also if no node could save the time for over 5 s before it stopped,
and the client waits until the `Date` has passed its time. The first has a test that is expected to fail, and the second is by reading. With no right clock and no saved time,
an old poll cannot be told from a new one, so the only other answer is to refuse every poll until the heal.

**Cost.** A site's node writes a small file every 5 s, where it did once a minute. A site that is restored in a cut with slow clocks refuses polls until they have caught up.
One that restarts again in that cut makes its pollers start over once more.

**Tests.** `tests/listing/test_restores_in_a_cut.py`.
