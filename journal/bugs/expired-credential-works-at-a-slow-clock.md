# An expired credential logs in at a node whose date is behind

**Found by** a model, testing wrong clocks on real processes.

**How it showed.** An application credential had expired 330 s before, and got 401. Then the leader of a connected site was set back by a day.
The credential logged in there, and its token deleted a server. Other sites refused that token. In the simulator a trust does the same.

**Cause.** `SignIn._delegate` judges a credential's or a trust's end by the node's wall clock alone. [Counted time](../design/counted-time.md) bounds a token from its login, so each new login starts afresh.
A wrong date thus prolongs such access for as long as it is wrong, and not by five minutes at most.

**Fix.** A site's node judges the end by the later of its wall clock and the fleet's time, which it keeps for polls. It counts that time on by its monotonic clock, so this also holds in a cut.

**Cost.** If most sites' clocks are ahead, credentials end early at the other sites too. A node that has never learnt the fleet's time still goes by its own date.

**Test.** `tests/directory/test_expiry_and_clocks.py`.
