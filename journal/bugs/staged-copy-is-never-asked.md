# A staged copy is not asked while both keepers are cut

**Found by** a model, testing images and real guests.

**How it showed.** With both keepers cut, a neighbouring site answers a download with 503 and fails a boot, though it reaches a further site that stages the image.

**Cause.** `sites_for` in `images/sources.py` counts the keepers among the two staged sites that it tries.

**Fix.** Every site that should have the file is asked: first the two nearest and the keepers, and then all the rest. A keeper that refills uses the same list.

**Cost.** For an image at over four sites, a search that finds nothing takes up to 8 s in place of 4, and calls every one of their nodes.

**Test.** `test_a_far_staged_copy_is_read_while_both_keepers_are_cut` in `tests/images/test_holders.py`.
