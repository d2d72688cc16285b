# A site with no server kept a project's whole quota

Found by models, testing quotas on real processes. Cutting such a site off made launches everywhere else get 503.

**Cause.** Only a centre moves idle rights, and there were three ways for it not to.

- A reserve was deleted before any launch had asked for rights, so the project had no centre.
- A site's servers were deleted during a cut. Its report was lost, and it never sent another.
- The site was the centre itself. It tried to pay the rights away during the cut, and not again.

**Fix.** A reserve that shrinks appoints a centre if there is none. A site that has emptied reports again every 4 s until
its centre is in reach. A centre with no server and over half of the spare tries again every 5 s.

**Cost.** One more report when a project's last server at a site goes, and the first of the two is sent with a receipt.

**Test.** The two tests of cutting a site in `tests/quota/test_false_refusals.py`, and the last of `tests/quota/test_forgotten_holders.py`.
