# A poll could lack both a server and its deletion

**Found by** a model, testing the core.

**How it shows.** In a lab, 900 servers of one site are deleted one by one, while a client lists that zone there, and the site's nodes are killed and started one at a time.
Another site polls from before the launch, so each poll must have all 900, living or as `DELETED`. In three runs of nine, one to four polls lacked a server.
With the site's own region's index nodes dead too, so that a far one pulled, 276 polls of 1,516 did.
One such poll named no site and stated an age of 293 ms, and the launch had been acknowledged 13 s before. With no listing at the home site, no poll lacked any.
A poller that has not yet seen such a server has nothing of it, which `lab/chaos/checks/polls.py` counts as a violation.

**Cause.** A plain listing calls `Mirror.catch_up` in `listing/endpoint/mirror.py` for its own project. That takes deleted rows out of the site's copy, but adds no graves, and leaves the revision.
An index that pulls just then, as it does after the replica that fed it has died, finds that the digest does not fit. It pulls the whole copy, and drops those rows with no graves.
The graves come with the next push. If the site is cut first, they should be missing until the heal.

**Fix.** A replica shelves every project's changes and graves just before it serves a pull, as it already did before a push.
A push that is made from a half-shelved copy has the wrong digest, and so leads to such a pull. The cost is that a pull does this work up to a round early.

**Test.** `tests/listing/test_poll_between_row_and_grave.py`.
