# A staged copy is not asked while both keepers are cut

**Open.** No fix has been tried yet.

**Found by** a model, testing images and real guests.

**How it shows.** With both keepers cut, a neighbouring site answers a download with 503 and fails a boot, though it reaches a further site that stages the image.

**Cause,** from reading the code. `sites_for` in `images/sources.py` counts the keepers among the two staged sites that it tries.

**Test.** `test_a_far_staged_copy_is_read_while_both_keepers_are_cut` in `tests/images/test_open_holders.py` is expected to fail.
