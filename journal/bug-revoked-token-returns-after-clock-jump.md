# A wrong date brought revoked tokens back

Found by a model, testing the core on real processes.

**How it showed.** The clocks at the site of a region's leader were two days ahead for 3 s, and a user logged out there.
That user's earlier revoked token then worked at every site.

**Cause.** A new revocation deleted the user's lapsed ones, judged by the leader's wall clock alone.

**Fix.** The leader must also have held a revocation for 13 hours of its own term, by its monotonic clock.

A token that was signed while a clock was ahead also lasted longer by that much, and a second jump 13 hours later could delete its revocation.
Every node now knows the time on which most witnesses agree, and counts on from it by its monotonic clock, also in a cut. A signer that is ahead of that
time dates the token by it, and says how far ahead it was. A node that is as far ahead allows for that, so a site with a wrong date still serves.

**Still open.** The signer must know better. It does not if most witnesses have had the wrong date for a minute or two, or if it has not
learned their time, as when all of a cut site's nodes restart. Such a token still lasts longer, and a second jump can still take its revocation.
`rotate token-keys` ends it for good. To the signer, the first case is the same as clocks that were slow and have been set right.

**Not taken.** Refusing a token whose date of issue lies ahead. It would come alive on that date, and nobody could log out of it before.
Checking every token by the fleet's time. Slow witnesses would then prolong all tokens everywhere.

**Cost.** A region whose leaders never last 13 hours deletes no lapsed revocations. They do not count against the limit.
If most witnesses are slow, tokens that are signed meanwhile end that much sooner once those are set right, and at once at a node of 0.5.0 if it is over 12 hours.
Each of a region's nodes asks four index nodes for the time every minute.

**Test.** `tests/directory/test_wrong_dates.py`, with an expected failure for the open case.
