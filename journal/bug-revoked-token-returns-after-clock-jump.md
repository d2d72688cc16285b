# A wrong date brought revoked tokens back

Found by a model, testing the core on real processes.

**How it showed.** The clocks at the site of a region's leader were two days ahead for 3 s, and a user logged out there.
That user's earlier revoked token then worked at every site.

**Cause.** A new revocation deleted the user's lapsed ones, judged by the leader's wall clock alone.

**Fix.** The leader must also have held a revocation for 13 hours of its own term, by its monotonic clock.

**Still open.** A token that is signed while a clock is ahead lasts longer by that much. No fix was tried: an upper bound
would make a node with a slow clock refuse good tokens. A second jump, 13 hours or more later, can still delete such a
token's revocation early.

**Cost.** A region whose leaders never last 13 hours deletes no lapsed revocations. They do not count against the limit.

**Test.** `tests/directory/test_wrong_dates.py`, with an expected failure for the long-lived token.
