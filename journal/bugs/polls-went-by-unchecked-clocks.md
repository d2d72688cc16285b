# Some polls went by a clock that nobody had checked

**Found by** a model, testing polls on real processes with shifted clocks. The third case was found while fixing the first.

| How it showed | Cause | Fix |
|---|---|---|
| A site whose clocks were all a minute off answered polls of its zone, and its client lost changes. | It took the witnesses' refusal of its clock for a cut. | That refusal reaches the client, as a 503. |
| A clock that jumped during a poll gave a `Date` a minute ahead. | The clock was read again for the reply. | A poll reads it once, and counts on by the monotonic one. |
| Clocks that were ahead in a cut and were then mended hid changes. | The index answered the next poll, and knew nothing of the last one's time. | A node whose clock has gone back also applies its own dates. |
| A client that moved to a cut site lost changes, if that was 10 s behind. | Witnesses allow 12 s, and make up for it. The site alone did not. | It reaches 12 s further back. |
| Polls got 503 after one node was lost, while its group was being enlarged. | Nodes that had yet to start counted towards the majority. | A witness must have enrolled, and a site counts its voters. |
| An admin's listing stated an age of 5,001 ms. | The wait for hosts' statuses was added even when there was no time for one. | No wait is made then, and one that passes the bound gives 503. |
| A client that moved to a cut site whose clocks were all a minute behind lost changes, as did one that left a site whose clocks were ahead. | A cut site had only its own clocks. | Every node learns the time on which most witnesses agree, and counts on by its monotonic clock (`listing/polling/fleet_time.py`). That bounds its `Date`, and how far back a poll reaches. |
| With one index node an hour behind, a poller that was told to start over got 400 again until that hour had passed. Found by reading the code. | A listing's `Date` was the earlier of two clocks, however wrong. | It goes by the witnesses' time. The second clock serves only a node that does not know that. |
| A cut site booted with its clocks ten minutes slow, and a poller that kept to one node lost changes. | A restart forgot every time that had been given out. | A node saves the earliest that the time can be, and the latest that it will give before its next save. A `Date` counts on from the first, and a poll from before the second lists the whole zone. |

**A node that had enrolled and never started** was a witness, so with two such in a region of three, the loss of one more refused every poll. Two majorities must meet, so the witnesses
cannot be chosen by who answers. `group add` now marks a region's new node in the map, and `promote` clears the mark and publishes that. The witnesses are thus the regions' voters.

| option | verdict |
|---|---|
| Count only a region's first three nodes | It would weaken every region of five. |
| Have each witness name its region's voters | One witness with an old view could make two majorities that do not meet. |
| Always set the mark | A region on 0.5.0 drops it, and witnesses with different maps refuse every poll. So it is set only if no region's node answers as 0.5.0. Beside one, a node counts from its enrolment. |

`group add` for a region now waits for silent region nodes to time out, and `promote` for the regions to take the change.

**Cost.** A site whose clocks are all wrong answers no poll while it is in touch. A poll of its own zone makes one more call, inside its node. At a cut site it repeats 12 s more of changes, and 0.4% of the cut's length, so it gets 400 for up to 20 s after a restore.
After a cut site's nodes have all restarted, polls repeat as much as they were off, and list the whole zone for up to two minutes, or until slow clocks have caught up.
A site's node makes one more call and saves one small file a minute, and an index node calls each witness.

**Tests.** `tests/listing/test_poll_clocks.py` and `test_added_witnesses.py`.
