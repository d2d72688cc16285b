# An accepted loss skipped a restore's steps

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A region's replica was down while a site was added and a project spent its 10 cores there. After
`group vouch --accept-loss` with that replica, the project launched 10 more. In a second case the lost change was a
`revoke`, and the revoked node's token got 200 again at a site that restarted.

**Cause.** The store treats an accepted loss as a restore, but the command did not. Only `group restore` sent the fleet map
to the region's nodes before, and published it after. So the recount did not know the new site, and the region published
the old map as its latest. A site had the same gap for hosts that enrolled in the lost time, by either command.

**Fix.** Both commands now go through `node/repair/going_back.py`. Before the group goes back, each node stores the map
and a briefing on its disk: the site's enrolled hosts, or the operator's word for a region. The first leader stores the
briefing before any other transaction. A region logs the map's groups in the step in which it logs its other records.

**Not taken.** Adding the hosts to the backup file works for a restore, but an accepted loss has no file.

**Cost.** `vouch --accept-loss` now refuses an old copy of the operator's directory, and for a region waits until its
directory serves. A site waits for a host that enrolled and never started, until that is fenced.

**Tests.** `tests/operations/test_going_back.py` runs each case by both commands.
