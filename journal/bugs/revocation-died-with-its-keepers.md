# A connected site honoured a revoked token while the home and its keepers were down

**Found by** a model, reading the guarantees' limits against the code.

**How it showed.** The guarantees counted a site as cut in two histories, though it reached sites that had the revocation. In one, the site stalls for 2 s, or copies for over 4 s, and the home then dies.
In the other, the home and the region that copied the change die just after the 204. In the simulator, the keepers already covered both. But they house the home's nodes, and a power cut takes them together.
With the keepers dead too, the token went on working: at the stalled site in the first history, and at eight of nine running sites in the second.

**Cause.** Only the keepers were sent a region's signature, so no other site could prove a change.

**Fix.** Regions sign their batches for every site, which stores the last 256 KiB of each log. When a home and half of its keepers are silent, each group asks a few other sites (`directory/passing_on.py`).
They are at fixed distances on a ring of all sites, so a change spreads from any one in a few hops. A keeper always asks, and at random, as a region may have confirmed a change while it was away.
The [rules that make the keepers safe](../design/keepers-pass-changes-on.md#what-makes-it-safe) are the same. Ordinary edits spread in this way too.

| Option | Verdict |
|---|---|
| The answer waits for every site | One cut site would stop every revocation. |
| Each site asks all others, or some at random | Not built. A fleet of 300 would open 90,000 links in an outage. |
| Neighbours are asked whenever the home is silent | Not built. Every slow election would open thousands of links. |
| **Neighbours are asked once the keepers are silent too, and ever less often** | A silent home makes no new changes, so only the first seconds matter. |

**A fault that it brought out.** A site stored up to a hundred such batches in one transaction, and each could confirm 1,500 rows. A test of the bound on a transaction failed. Each now has its own.

**Cost.** Each batch to a site carries a signature and a certificate, and adds one row to the transaction that stores it. No format changed.
During such an outage a site of 300 makes 26 more calls a second for each home at first, and 1.3 after 40 s. Those two figures are computed.

**What remains.** A site cannot learn a change that only silent groups hold, or know to be confirmed. The [other cases that no site can prove](../design/keepers-pass-changes-on.md#what-remains) are still open.

**Tests.** `test_a_site_that_the_home_gave_up_on_learns_from_other_sites` and the next in `tests/directory/test_endings_outlive_their_home.py`, and `tests/directory/test_passing_on.py`.
