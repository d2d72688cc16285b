# A restored region forgets which sites may read an image

**Partly open.** Found by a model, testing [the fix for stolen sites' reads](stolen-site-reads-images.md) on real processes. That fix caused it.

**How it showed.** A tenant launched a private image at a site with no copy. The region was then restored with `--give-up-sites`, from a backup that had the image but not the launch.
The server's evacuation ended in ERROR, with "may not read this private image". A re-homing kept the site's admission.

**Cause.** The admission is a change of the directory, so that restore undoes it. The site drops the launch's token two minutes after the region has answered.

**Fix, in part.** An evacuation through the API stores its admin's token as a launch does, if the site is not admitted. That also serves a server whose launch's token the region refused.
Such a token then rests at the site, sealed, until two minutes after the region's answer.

**What is left.** `skerry host evacuate` and automatic evacuations have no token. They fail with that message, unless a host has the image. A download at the site admits it again.

| Design that was weighed | Why it was not taken |
|---|---|
| The site keeps the launch's token for good | A stolen disk and key would give every first launch's token for its whole life. It also proves nothing after a new password or `rotate token-keys`. |
| Such a restore opens every image | It would give a stolen site all private images, just when the operator has chosen not to believe the sites. |
| The region signs a receipt that the site keeps | It should work, but needs a new record and a key that outlasts rotations. It was not tried. |

The first fix stays, as a stolen site that reads every image is worse.

**Tests.** `tests/images/test_forgotten_readers.py`. Its last is expected to fail.
