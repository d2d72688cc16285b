# A stolen keeper could draw users' tokens by refusing

**Fixed before any release.** Found by a model, reading [the fix for stolen sites' reads](stolen-site-reads-images.md). It was shown in the simulator only, as it takes a keeper that lies.

**How it showed.** A keeper refused every read that came with no token. The site that asked then sent it the live token of whoever was downloading, an admin's too.
That happened with the region and the other keeper both up, and for a public image. Those users had never used the keeper's site.

**Cause.** A refusal after the region's admission was taken to mean that the keeper was behind, and the token was the next thing tried.

**Fix.** A site that knows it may read the image tries every other copy first (`Sources._search`). It shows a token only to a site that refused, once no other gives the block.
Never showing one was rejected: a keeper with full disks hears of no admission, and must still serve when the other is lost.

**What is left.** A keeper is still shown a token if no other copy serves, or for a site's first use of a private image while its region does not answer.

**Cost.** If the only keeper in reach is behind, the first block waits up to 4 s more for the silent one.

**Tests.** `test_a_stolen_keeper_gets_no_token_by_refusing` and the next in `tests/images/test_stolen_site.py`.
