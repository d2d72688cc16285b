# A page's ages left out the time that it took to render

**Found by** a recorded run under grey faults, on seed 830212, on cores with no idle time.

**How it showed.** One row of a poll's 1,000 had an age that was about 0.3 s too small.

**Cause.** The ages were taken as the merge began. Merging and rendering await nothing, but a process can lose its core meanwhile.
That node's clients got no answer for half a second just then. The cause is inferred from the record, and the test shows that it is enough.

**Fix.** Every age carries the moment at which it was true, and `dated_reply` in `api/compute/ages.py` makes the replies that state one.
It chooses a moment about a millisecond ahead, and has the ages stated as they will be then. If rendering ends later, it is done again.
An answer that has passed its bound by then is read once more.

At first only lists of servers were mended. The same fault was in ports, floating addresses, server groups, server sets, usage, quota use, sites' room,
a server's last known row and the overview's `report_age_ms`. Those that read the index also left out the time of its merge.

The overview's `listing_age_ms` is not counted on, as it gives an index's lag at the time of measuring. Compressing and sending a finished reply count as its way to the client.

**Tried first.** A sentence in the guarantees, which only weakened the promise.

**Test.** `tests/listing/test_ages_while_rendering.py`.
