# An endpoint did not show its own writes

**Found by** models, testing listings on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After 1,500 forwarded launches a node listed 1,000. | It keeps 1,000 notes of a project. | A listing waits until its rows are newer than the last note that was dropped, or their site is named. |
| A poll showed a server as `ACTIVE` after its 404. | Polls ignored notes of absence, which replace the note of the write. | Such a note keeps the last row, and a poll shows it as `DELETED`. It never displaces an index's own deleted row. |
| For 30 s after one poll was refused, no poll had the site's latest changes. | That refusal sent every project's polls to the index alone. | Only the poll concerned goes that way, and the replica's later changes are added to it. |

My first fix dropped the index's row when the note had none, as after a 404 for a server that this node never changed. The upgrade's load found a poller that had nothing of such a server until its
next poll. The deleted row is now made from the index's.

**Cost.** After over 1,000 forwarded writes of a project in a second or so, its listing waits about as long. A poll at a site that deletes more than it keeps asks the index twice.

**Test.** `tests/listing/test_own_writes.py`.
