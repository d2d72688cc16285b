# A restored region undid what other groups still held

**Found by** a model, trying on real processes the losses that the manual admitted.

**How it showed.** Of three regions, one was restored while the only other that held a new password and a lowered limit
was down. After 30 s it went on, and then told that region to drop them. The old password and the ended token worked at
every site. With one region, every deleted user and revoked token came back, though each site had the later directory.

**Cause.** A timer took the place of the operator's word, and sites were never asked.

**Fix.** `directory/taking_back.py`. The region waits for every enrolled region until `--give-up` names it. It also asks
every site. A site keeps no log, but its records are a log whose deletions have all been trimmed, and the directory already
knew how to catch up from such a source. Two regions that were restored at once had been parted only by the timer, so a
region now answers this call while it is itself restoring.

Sites were left out because a stolen site's key could then write any record. So a site is believed only if a region's node
stands there, whose key allows the same, or on `--trust`. If any other claims more, the region waits and says so.

| not taken | why |
|---|---|
| Wait for every site | One of 300 is always cut, so every restore would need a list of them. |
| Believe two sites that agree | The site that is furthest ahead is alone by definition, so the operator is needed anyway. |
| Believe a site's deletions only | A new password or project would still be lost. |

Once half of the sites have answered, and half of those where its nodes stand, the region goes on without the rest. What only
those hold is [taken back when they return](restore-undoes-what-a-silent-site-holds.md).

**Cost.** A dead region keeps a restored one's directory at 503 until the operator gives it up. A cut site adds about 3 s
to a region's restore, or 8 to 12 s with one region. To undo a change in a fleet of one region, a restore now needs
`--give-up-sites`.

**Tests.** `tests/operations/test_going_back.py`. The simulator used to let every limit since the backup count again, in
every region. It now allows that only for one that no group within the region's reach held.
