# A retirement said that a keeper of 0.7.0 lacked its copy

**Fixed.** The command names the sites to upgrade, and lists no image as given up that one of them has (`node/repair/last_copies.py`). No release had the bug.

A model retired a site with the new command while the other keeper ran 0.7.0. The refusal said that no site had the data, and advised `--give-up-data`. With that, it listed the image as given up,
though it could be downloaded. An operator might have deleted it.

**Cause.** A node that does not know the call to read a file back counted as one without the file.

**Test.** `test_a_keeper_that_is_too_old_to_read_its_copy_back_is_not_said_to_lack_it` in `tests/operations/test_last_copies.py`.
