# A poll lost a change for good

*The fix is superseded by [polls without witnesses](../design/polls-without-witnesses.md).*

**Found by** the simulator (`fleet` seeds 95918182 and 77101788), and by models that tested listings on real processes.

**How it showed.** A poll named a site. The next went to another index node, named nothing, and lacked that site's changes or left its rows `UNKNOWN`. One frozen, cut
or dead index node was enough. So was an endpoint with a wrong clock.

**Cause.** Only the node that answered knew what it had left out. It told its peers at their next subscription, and they answered meanwhile as if nothing were owed.
[Three earlier fixes](../design/polls-from-the-index.md) protected that message better, and none made anybody wait for it. The poll's time was also read on the endpoint's clock alone.

**Fix.** Tell a majority before answering, and ask a majority before answering, in one exchange (`listing/witness.py`, `hearings.py`). The endpoint names no site that the
witnesses were not told of. Each poll is recorded under its endpoint's wall time, which is what the client's next time comes from, beside the moment up to which it was
whole. So the next poll finds that moment whatever the two clocks say. The file of untold outages, the rules for joining them and the cap of 4,096 are gone.

| option | verdict |
|---|---|
| Every node of every region with an index is a witness | Up to 75 calls an exchange, and two maps of the fleet may have majorities that do not meet. |
| Require clocks within 2 s, and reach 4 s further back | Every poll repeats more rows, and clocks that are set back together still hide changes. |
| List a cut site whole in every poll | One site is always cut. It is listed from the revision that was owed, and whole once it is back. |
| Witnesses on disk | A disk can go back. They catch up from each other, so a rolling restart costs a poller nothing. |
| Site nodes as witnesses | Sites are retired, unbuilt and less trusted. |

**Cost.** A poll takes two round trips, not one: at 30 simulated sites its median and p99 were 158 and 280 ms, against 27 and 74 for a page
(`python -m experiments.listing.page_wire --sites 30 --polls`, one run). It gets 503 without most witnesses, as when the first of two regions is lost, and at an endpoint whose clock is far off. When
the witnesses have forgotten, one poll lists everything or gets 400; that includes the upgrade from 0.5.0. The chaos check now excuses a poll's 503 while most witnesses are out.

A first time is checked less than later ones. A listing's `Date` is the earlier of its endpoint's and one other: its index's, its zone's, or a neighbour's
(`tests/listing/test_starting_points.py`). The last is asked every 10 s at most, which takes up to 0.5 s if no neighbour answers. No other reply's is checked.

**Tests.** `tests/listing/test_lost_changes.py`. Its restored region is the first seed's case, and its index that was just cut off the second's. The simulator's poller now takes its time
from the last endpoint's clock, compares names too, and no longer excuses a server that a restore changed.
