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

**Still open.** A cut site cannot check its clocks, so a `Date` from there that is ahead makes a later poll *elsewhere* miss that much, as does one there once its node has restarted. So does moving to one that is over 12 s behind.
A region's node that has enrolled and not started is still a witness. Its test in `tests/listing/test_poll_clocks.py` is expected to fail.

**Cost.** A site whose clocks are all wrong answers no poll while it is in touch. A poll of its own zone makes one more call, inside its node. At a cut site it repeats 12 s more of changes.

**Tests.** `tests/listing/test_poll_clocks.py`.
