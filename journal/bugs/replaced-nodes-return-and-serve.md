# Two replaced nodes came back and served as their site

**Superseded in part.** What this calls impossible is mostly fixed: see [accepted sites](../design/accepted-sites.md).

**Found by** a model, testing the operator's tools on real processes.

**How it showed.** Two of a site's three nodes were replaced at new addresses, and the site was restored. The old machines returned
without a reboot, elected a leader, and acknowledged three launches and a delete that nobody else ever saw. They also logged in a user
who had been deleted 40 s earlier. The doctor found nothing.

**Cause.** Everybody closed their connections without a word, which looks like a cut, and a cut site goes on serving.

**Fix.** A node that refuses a revoked or retired node's certificate first says so (`net/revocation.py`). The hearer believes a
region's node or a member of its own group, as a stolen site must not be able to stop another. It withdraws its replica, and writes
the revocation into its own map, so that it does not start again until it rejoins (`node/care/revoked.py`). The message names the
certificate, since one that was just rotated is revoked too.

**What cannot be fixed.** An old majority that reaches none of those cannot be told from a cut site, which must serve. Nodes of 0.5.0
neither tell nor listen.

**Cost.** One message. A refused connection stays open, unread, for a second.

**Tests.** `tests/operations/test_revoked_nodes.py`. Its case with nobody to tell them is expected to fail.
