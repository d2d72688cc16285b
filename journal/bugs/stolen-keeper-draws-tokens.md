# A stolen keeper could draw users' tokens by refusing

**Fixed before any release.** Found by a model, reading [the fix for stolen sites' reads](stolen-site-reads-images.md). It was shown in the simulator only, as it takes a keeper that lies.

**How it showed.** A keeper refused every read that came with no token. The site that asked then sent it the live token of whoever was downloading, an admin's too.
That happened with the region and the other keeper both up, and for a public image. Those users had never used the keeper's site.

**Cause.** A refusal after the region's admission was taken to mean that the keeper was behind, and the token was the next thing tried.

**Fix.** A site that knows it may read the image tries every other copy first (`Sources._search`). It shows a token only to a site that refused, once no other gives the block.
Never showing one was rejected: a keeper with full disks hears of no admission, and must still serve when the other is lost.

**What that left, until 0.9.0.** A keeper was still shown a token if no other copy served, or for a site's first use of a private image while its region did not answer.

**The pass.** A login now signs a second message, which names only its user or credential, and a keeper is shown that alone (`identity/image_passes.py`). The login's own signature would not do, as any site can make a token from it.
The pass cannot name a project, since an exchange changes that with no secret at hand. So it opens the images of all of its user's projects, and a site still tries every other copy first. An admin's opens no more than a member's.
Having another region check the token needs no pass, but fails in a fleet of one region. It costs 88 characters a token and one signature a login. An admin's first read of another project's image at a site now needs its region.

**Cost.** If the only keeper in reach is behind, the first block waits up to 4 s more for the silent one.

**Tests.** `test_a_stolen_keeper_gets_no_token_by_refusing` and the next in `tests/images/test_stolen_site.py`.
