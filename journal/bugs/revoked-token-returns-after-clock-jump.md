# A wrong date brought revoked tokens back

*Superseded by [counted time](../design/counted-time.md), which also fixes what this entry left open.*

Found by a model, testing the core on real processes.

**How it showed.** The clocks at the site of a region's leader were two days ahead for 3 s, and a user logged out there.
That user's earlier revoked token then worked at every site.

**Cause.** A new revocation deleted the user's lapsed ones, judged by the leader's wall clock alone.

**Fix.** The leader must also have held a revocation for 13 hours of its own term, by its monotonic clock.

A token that was signed while a clock was ahead also lasted longer by that much, and a second jump 13 hours later could delete its revocation.
Every node now knows the time on which most witnesses agree, and counts on from it by its monotonic clock, also in a cut. A signer that is ahead of that
time dates the token by it, and says how far ahead it was. A node that is about as far ahead allows for its own lead, up to the signer's, so a site with a wrong date still serves.

The first form of that had two bugs, found by a model, testing it on real processes. With most witnesses slow, right clocks seemed ahead, and the allowance
came on top of the end of a token's credential or parent, so the token outlived them. Now the signer cuts the allowance, so that end and allowance together never pass theirs.
And only a node within 300 s of the signer's lead allowed anything, so a site whose clocks were fast by different amounts refused its own fresh tokens. The margin is now a token's life: of two clocks that are further apart, the faster refuses the slower's fresh tokens anyway.

**Still open.** The signer must know better. It does not if most witnesses have had the wrong date for a minute or two, or if it has not
learned their time, as when all of a cut site's nodes restart. Such a token still lasts longer, and a second jump can still take its revocation.
`rotate token-keys` ends it for good. To the signer, the first case is the same as clocks that were slow and have been set right.
A token from a signer that was truly ahead also lasts longer if most witnesses later turn slow by a like amount (within 12 hours) or more, by the smaller of the two errors.
It then has the dates of a fresh token that a right clock signs under those witnesses, so a checker cannot refuse one and accept the other. It never outlasts the end that 0.5.0 gave it.
Tried: letting the fleet's time never go back within a process. That ended the old token only at nodes that had not restarted, and those refused the fresh tokens of one that had.
Its revocation was also deleted too soon, which brought it back. A revocation now lasts to the token's end with all of its allowance.

**An admin's login got 401** if the signing region's clock was over four hours behind the site's, as the token had expired when it arrived. A model saw it in the simulator.
The site now tries its next region, and otherwise answers 503 and names both clocks. A token for that site alone would only be refused later, as the fleet is in reach.

**Not taken.** Refusing a token whose date of issue lies ahead. It would come alive on that date, and nobody could log out of it before.
Checking every token by the fleet's time. Slow witnesses would then prolong all tokens everywhere.
No margin at all. A token that was signed two days ahead then worked at a node that was one day ahead, where all others of its age had ended.

**Cost.** A region whose leaders never last 13 hours deletes no lapsed revocations. They do not count against the limit.
If most witnesses are slow, tokens that are signed meanwhile end that much sooner once those are set right, and at once at a node of 0.5.0 if it is over 12 hours.
Each of a region's nodes asks four index nodes for the time every minute.

**Test.** `tests/directory/test_wrong_dates.py`, with an expected failure for each open case.
