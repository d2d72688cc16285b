# An image could be confirmed, or left, with its data at one site

**Fixed.** Only a fleet of one site keeps an image at one site, unless the operator gives `--give-up-data`.

A model found two exceptions by reading the documented limits. In a fleet of two, an upload got 204 while the other site was silent. And `skerry site retire` went on with
one copy if no third site took the file, or the image's region was down. The loss of one more site then lost a confirmed image.

**Cause.** Both were choices for availability. But an upload is no part of what a cut site must go on serving, and a retirement can wait.

The upload now gets 504, and the image becomes active at the heal. That took a branch out of `images/spares.py`. The retirement refuses, and names the images.

**Cost.** In a fleet of two, no upload or snapshot becomes active while either site is silent. A retirement that a restoring region awaits needs `--give-up-data` if the site kept one of that region's images.

**Tests.** `test_in_a_fleet_of_two_an_upload_waits_for_the_cut_site` in `tests/images/test_second_site.py` replaces a test that required the 204.
`test_a_keeper_that_has_yet_to_get_its_copy_does_not_count` in `tests/operations/test_last_copies.py` now requires the refusal first.
