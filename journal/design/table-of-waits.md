# A table of who may wait for whom

**Decision.** `tests/waits/table.toml` says whom each route and background job may wait for, and for how many WAN round trips in turn.
A test freezes everybody else in the simulator, and counts round trips by simulated time.

**Result.** On 0.4.0, with one site cut and two unbuilt, 14 rows fail. On the code that had already mended those, it found the breaches below. Changes to the
directory still take 2 to 4 round trips where the design allows one, and the table says so.

## The problem

In 0.4.0 a keyed launch waited for its region, a poll for every site, and the forgetting of keys for a roll call. Each came from a reasonable fix, and each had passing
tests. No test said what a request must *not* need.

## Options

| option | verdict |
|---|---|
| Record the calls that a request's task makes | Not built. Quota's notes, shared reads and batches belong to no one request, and a call that is made is not always waited for. It would also change with each mechanism. |
| Follow the chain of callbacks back from the reply | Not built. It shows one branch of a fan-out, and ends at any timer. |
| Freeze all that the request may not wait for, and put every two groups 200 ms apart | Chosen. It needs only the public API, and a wait of any kind shows as time. |

Each trial runs in a fork of one prepared fleet, so a frozen node or a deleted server cannot disturb the next row. A fleet of 10 sites takes about 35 s, and one of 100 about 230 s, on a busy machine.

## What it found

| breach | round trips | now |
|---|---|---|
| A site that was only imported turned a full fleet's 409 into 503, and a restored region never trusted its affinity groups again (the second by reading the code beside it) | | mended |
| Adding a tag, changing the security group, and a rebuild with user data read the server as well | 2 | 1 |
| An admin's detailed listing asked each site on the page for `host_status` | 2 | 1, from the index |
| A launch with no hint asked a hub that was cut | 4 in place of 2 | only until the leader has found the hub silent |
| An admin's read of a server, and a rebuild that keeps its user data, read its site twice | 2 | left |
| A change to the directory reads the record, writes it, and then brings the entry site level | 2 to 4 | left |

The directory's read could be saved by starting from the local copy, as its home checks the version anyway. That was not built: the read is also what makes a newly cut region give 503, where a write would
give 504 after 8 s. Saving the last trip needs the write's reply to carry the log.

## Wrong guesses

- The holders of a project's rights are not its sites and hubs. Idle rights are also placed at neighbours, so the test reads who has a record of them.
- A site's first call of each kind to its own region goes to a follower and is redirected, which made changes to the directory count 5. The entry site is now warmed first.
- A restore leaves far sites with idle links that are dead. The first call finds that out and shakes hands, so a launch in an affinity group counted 1, 4 or 5 by which region held the group. That row now calls the region first.
- Counts that involve quota vary with where ids and hubs fall, so any change of the random streams can move them. Those rows hold the worst of 16 seeds, two of them at 100 sites.

## What it does not show

Round trips inside a group are free, so a region's commit is not counted. Neither are handshakes, as the links are open. It shows whom a request waits for, and not whom it asks without waiting.
