# Polling for changes

*Superseded by [polls from the index](polls-from-the-index.md).*

**Decision.** A `changes-since` poll asks every site, and each site keeps its latest 10,000 deletions.

**Result.** A poller misses nothing or is refused. It pays about 508 ms for the median page at 300 sites, by an earlier
measurement, so this suits a few pollers and not thousands.

## The problem

`changes-since` was one more filter on the index. A poller moves its time forward after each answer, so it lost whatever an answer left out: all that a
cut site did, changes on their way to the index, and every deletion. Our tests checked the filter against a fixed set of rows, and no check ever polled.

## Options

| option | verdict |
|---|---|
| Index nodes keep the last row of each server that goes | They never see a server that came and went between two pushes, or during a cut, and a restart forgets the rest. |
| Deleted rows travel in the index's stream | Every launch in the fleet would cost every index one more row, whether or not anybody polls: 1.2 million rows for 10 minutes of the peak, beside 400,000 living ones. Deleted rows would need shelves of their own, and an index of 0.3.0 would list them as ordinary servers during an upgrade. |
| Ask every site | Chosen. |

Only the last was built. Besides their cost, the first two share a flaw. A change is stamped when its transaction runs, and can commit more than 5 s later
if disks stall. An index knows what has been committed, not what has been stamped, so an overlap of the bound would not cover it.

A site can know. It commits an empty transaction, which follows every stamped one, at most once a second for each node however many poll. That also tells it the
time by the clock that stamps, so a site whose clock is slow widens the range by itself.

The price falls on the poller. [The comparison of designs](listing-index.md) measured asking 300 sites at 508 ms for the median page and 1,098 ms at p99, and
about 40 ms of CPU. This code was not measured at that size. It suits a few pollers, and not thousands. Everybody else pays one more record for each deletion.

## Retention

A site keeps its latest 10,000 deletions, numbered, and each new one removes the oldest. That needs no timer and no clock, and the oldest one's time is the
horizon. It is about 25 minutes at the mean site of the stated peak, 150 s at the hottest, and far longer at a quiet one. A horizon for each project would spare
quiet tenants a refusal, for another write in each deletion.

A restore and a retirement change servers and leave no record. A site notes the time at which a poll first meets either, and refuses ranges that begin before it.
I had planned to leave retirement as a caveat. The simulator's new poller failed on it in 7 of its first 120 seeds, and the fix was the one that restores had.

## A clock that was slow and is mended

Widening the range by how slow a site's clock is now did not cover a clock that was slow when it stamped a
change and was stepped, or lost the leadership, before the next poll. In the simulator that change was lost for
good. Stamps that never go back would have let one fast clock spoil an hour of them. So each poll leaves a mark,
and the next one reaches back to the earliest stamp among the revisions that follow it. A client's first poll
has no mark to start from unless somebody else has polled, and rests on the clocks alone.
