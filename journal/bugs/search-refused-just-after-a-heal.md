# A test expected a search to work at the instant of a heal

**Found by** CI, in `compatibility/clients/test_ansible.py`.

**How it showed.** A search by name at a site whose cut had just ended got 503.

**Cause.** A site learns of a heal when it next dials. The test had passed because its cut ended before the site found its links dead. A cut site's first listing
[now waits for that](large-page-hides-sites.md), so the cut became longer. In a lab of three sites, with four cuts of 8 to 11 s each:

| | heals followed by a refusal | longest until fresh |
|---|---|---|
| 0.5.0 | 3 of 4 | 0.82 s |
| 0.6.0 | 4 of 4 | 0.48 s |

**Fix.** In the test, as the promise is 10 s. It allows that one refusal within that time, where it had waited 30 s for the right status, and no page may lack the server.
To answer at once, a cut site would have to wait for a fresh dial before each refusal.
