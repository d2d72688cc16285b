# A restored site did not wait for a home that its backup lacked

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** A cut site was restored from a backup that was older than a `skerry region balance`. It let in a deleted user, an old password and a revoked token.
It was enough that the new region was silent during the command, or had 12 MB of records.

**Cause.** The site awaited the homes in its backup's table of slots. The old home's log says only that a move has begun, so that table never named the heir.
A site that reads for itself followed the move to its heir, but one whose logs the operator's machine carried did not.
It also took a region that was not on its list for one that it had heard, so the command stopped carrying that log half-way.

**Fix.** A region counts only once it has been heard. While any slot is moving, the site awaits every region, since the slot may have moved on again.
Until then it refuses logins in the moving slots (`awaited_for` in `directory/standing.py`). Both ways of reading now share that rule.
The command carries the log of every region, and not only of those that the register takes for homes.

**Cost.** After a restore across a move, a silent region with no slots may keep older tokens refused at that site until the heir has been heard.
Users who stayed with the old home no longer wait for its heir.

**Tests.** `tests/operations/test_restores_across_moves.py`.
